# adoption-4: `status` named neither the blocked WAL nor the remedy

**State:** fixed.
**Test:** `ReplicatedWalTest.recoversFromRestartedServicesOnceTheThirdIsDeclaredLost`

45 s after the loss of a broker and its volume service, `status` still said that a takeover ends within seconds. The leader now reports each
WAL's volumes whose service does not answer, and the problem `WAL_UNREACHABLE` names the WAL, the volume, `declare-lost` and `abandon-wal`.
