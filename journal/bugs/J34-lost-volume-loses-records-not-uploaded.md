# J34: a lost volume loses the records that were not uploaded

**State:** open.
**Expected-to-fail test:** `StorageLossTest.aPartitionSurvivesTheLossOfItsBrokerAndVolume`

## Finding

A documented limit: the loss of a volume with its broker, or a corrupt WAL, is outside the failure model.

## Cause

An acknowledged record has one durable copy until its upload. No recovery can return it once that copy and the broker's
memory are gone. A second copy would be a new feature: replication of the WAL.

## Fix

**The loss stays open.** It is never automatic, and `abandon-wal` lists the offsets first. One part was silent: the command
also hides uploaded records, by aborting the transactions whose markers may be lost. It now lists them. `admin-6.md` covers a
loss that is only apparent.

## Test

`StorageLossTest.aPartitionSurvivesTheLossOfItsBrokerAndVolume` is expected to fail. `AbandonWalCommandTest` checks the report.
