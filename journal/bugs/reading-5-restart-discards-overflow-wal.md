# reading-5: a service's restart discards an almost empty overflow WAL

**State:** fixed.
**Test:** `WalRedundancyTest.keepsAnOverflowWalThatLacksAReplicaUnlessAnotherFits`

**Found by** the design review of `d57fd0fe`, and reproduced by the independent test of replication.

**How it showed.** An overflow WAL of 576 MiB was replaced to regain its third replica. No second one fitted, so the producer stopped at about 95 MiB.

**Cause.** `WalReplacer` replaced any WAL for which a better placement existed, whatever space remained.

**Fix.** The rule of replication-1: while uploads are behind, a WAL is replaced for its placement only if one of the same size fits. See [the decision](../decisions/disk-space-in-outages.md).

**Check.** The test fails without the fix. The report's script `replication/restarted-service-discards-overflow.py` held in 3 of 3 runs: 300 MiB without a stall.
