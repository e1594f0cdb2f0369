# record-10: the last broker halted on SIGTERM

**Found by** the independent test that recorded clients' requests. A transaction timed out during the stop, and the process ended with exit code 70.

**Cause.** `BrokerLog.close` released the WAL's buffers but left the partitions active, so the coordinator's timer appended to one.

**Fix.** It closes the partitions in the same task. That covers the group coordinator and markers from other brokers too, and costs nothing.

**Test.** `GroupCoordinatorTest.closesItsPartitionsWithTheLog`.
