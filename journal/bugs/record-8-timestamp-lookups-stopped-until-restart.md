# record-8: timestamp lookups stopped until a restart

The independent test of the clients' record found this in an aged cluster, on all three brokers. It is the same bug as
[history-2](history-2-timestamp-lookups-stopped-until-restart.md), which has the cause, the fix and the test.
