# J38: a WAL's fields change under a valid checksum

**Found by** the WAL recovery fuzzer: 26 of its 312 cases with a recomputed frame checksum served wrong content.

**Cause.** Only a flush verified each batch's own checksum and offsets. Reads from a WAL, timestamp searches and the
recovery's scan trusted the frame.

**Fix.** They verify the magic byte and the checksum of each batch, and a read also that its offsets are consecutive.
None of those 312 cases now serves wrong content. The cost is one CRC32C over each batch that is not located through the hot
cache's index; it was not measured. An invalid batch in the scanned frames now keeps the WAL's partitions offline, as an invalid frame does.

**Tests.** `WalRecoveryFuzzTest.servesNoChangedBatchUnderAValidFrameChecksum` and `recoversEverythingOrReportsSeveralDamagedBlocks`.

## Still open

| Damage | Why it is undetected | Expected failure in `WalRecoveryFuzzTest` |
|---|---|---|
| A field of a state frame changes under a valid checksum (4 of 62 cases), or the partition id or offset of a batch that no state record describes yet | The result is a WAL that a broker could have written | `servesNoWrongContentUnderAValidChecksum` |
| The markers that cover the last frame are damaged together with it. The recovery then ends before acknowledged records | A crash that tears a marker and the next frame leaves the same blocks. Two invalid markers could be reported; that was not tried | `losesNoWriteWhenTheMarkersAndTheLastFrameAreDamaged` |

**Review.** The expected failure now changes only state frames. Contrary to the above, no test therefore shows a changed batch that no state record describes yet.
