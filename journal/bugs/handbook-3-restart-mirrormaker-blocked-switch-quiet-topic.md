# handbook-3: a restart of MirrorMaker blocked the switch of a quiet topic

**Found by** the independent test of the operator's procedures. 278 of 500 positions were never translated, although the group had read to the end.

**Cause.** MirrorMaker drops its pending offset translations when it stops, and `add-missing-offsets` had no other source of positions.

**Fix.** That of [handbook-1](handbook-1-after-second-copy-re-created-topic.md): a group at the end gets the end that `check-copy` recorded, without a checkpoint.

**Cost.** One more query of the end offsets in `check-copy`.

**Tests.** `MigrationGuideTest.comparesTheClustersInsteadOfTrustingMirrorMaker` and `findings/handbook/restart_loses_translations.py`,
which had omitted the guide's `check-copy` and now runs it. Its checks are unchanged.

The [link](../decisions/link-control.md) has since replaced the MirrorMaker procedure. Its scripts and these tests are deleted; `MigrationTest` runs the new steps.
