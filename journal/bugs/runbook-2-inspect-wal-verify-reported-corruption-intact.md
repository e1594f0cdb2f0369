# runbook-2: `inspect-wal --verify` reported corruption in an intact WAL

**Found by** the independent test of the operator's tools, after 4.5 GB of plain writes.

**Cause.** A tail's last snapshot lists batches that were uploaded later. The command verified their segments, which the ring had overwritten.

**Fix.** It applies the controller's bounds to each tail, as a recoverer does.

**Test.** `InspectWalTest.verifiesAWalWhoseDataRingHasWrapped`, which failed before the fix.
