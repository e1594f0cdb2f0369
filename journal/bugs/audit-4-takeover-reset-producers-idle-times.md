# audit-4: a takeover reset the producers' idle times

**Found by** the independent audit of clients' requests. DescribeProducers showed a producer that had been idle for 40 s as just active.

**Cause.** Only snapshots had the producer table's time, and they are written by size. Recovery gave every later batch the snapshot's time.

**Fix.** Each record of descriptors has the WAL's age, as an appended component that the previous release skips. One is written every 5 s, and before
a snapshot if the age has changed. Recovery gives a batch the time of its record, and ends at the last record's time. An idle time
is thus up to 10 s too short. It is too long only after a retry of a stored batch, which the WAL does not record.

**Cost.** At most one more write of 4 KiB every 5 s. Recovery scans no data that a record describes, so damage in an idle WAL's
last segment is now found by the upload or a read, as in its earlier segments.

**Test.** `TakeoverTest.keepsTheIdleTimeOfProducers` of the simulation, which fails without the fix.
