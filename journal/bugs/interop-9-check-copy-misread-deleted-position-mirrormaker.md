# interop-9: `check-copy` misread a deleted position of MirrorMaker

**Found by** the independent test of clients and connectors. After the guide's repair of a re-created topic, `check-copy` refused a complete copy with an empty partition.

**Cause.** It took the repair's tombstone for a copied record at offset 0. It therefore also accepted a partition whose only record was not copied.

**Fix.** A tombstone means that no record was copied.

**Cost.** None.

**Tests.** `MigrationGuideTest.refusesTheCopyOfATopicThatWasRecreatedOnKafka` and `findings/interop/check-copy-after-tombstone.py`.

The [link](../decisions/link-control.md) has since replaced the MirrorMaker procedure. Its scripts and these tests are deleted; `MigrationTest` runs the new steps.
