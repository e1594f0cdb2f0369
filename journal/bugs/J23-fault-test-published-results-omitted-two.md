# J23: the fault test's published results omitted two failures

**Found by** reading. The table in `docs/internals/fault-test.md` had not been updated after the runs at `4a90b39`. It now lists them and the later failures. No test checks that table.
