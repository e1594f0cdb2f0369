# lifecycle-4: a controller of the previous release ran and led after `finish-upgrade`

**Found by** the independent test of restores and rollbacks. A controller was killed before its next snapshot, and started with `8f42828f`. Once it led, the cluster was at level 0 again.

**Cause.** The activation was an ordinary command. It threw in a release without that level, and `CommandApplier` rolled it back like any defective command.
Only a snapshot with the level stopped a controller. This release would have skipped level 2 in the same way.

**Fix.** The leader appends an activation as the log action `ActivateFeatureLevel`. The previous release cannot decode it, so its controller halts when the entry is committed,
and its `quorum restore` cannot replay the mirror. This release compares the action's level with its own before it adds the entry, and halts likewise.
The leader refuses a level above its own before the append, since that entry would halt every controller. A stored `ApplyCommand` keeps its effect.

**Rejected.** A snapshot at the activation leaves out a controller that is killed before it has stored one, or that replays the log on an empty disk.

**Cost.** A new action in the controller log. The previous release reports it as an unknown variant, without the level's number.

**Tests.** `FeatureLevelEntryTest`, `ControllerNodeTest.aNewClusterHasTheSupportedFeatureLevelAndRefusesAHigherOne` and `findings/lifecycle/controller_returns_after_finish_upgrade.py`.
