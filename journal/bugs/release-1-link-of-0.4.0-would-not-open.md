# release-1: a link that 0.4.0 stored would not have opened

**State:** fixed.
**Test:** `StoredTypesTest` with `0.4.0.schema`, `UpgradeTest.opensWhatAReleaseStored`

**Found by** a comparison of all record declarations with those of `d57fd0fe`, when that commit became a release. No release had the bug.

**How it showed.** `TopicLink` and `LinkCommand.SourceTopic` had a new component, `createTimeMs`, before `startOffsets`. Fields are numbered by position, so every stored link would have been misread. Share groups, restorable deletions, the audit log and the runtime settings were also part of level 2, which 0.4.0 claims to support.

**Cause.** That work was written while level 2 was unreleased.

**Fix.** The component is appended, and 0 means that the time is unknown. Read as 1970, it would have failed each compacted topic at its first gap after the upgrade. The four additions need level 3. `OMITTED_RACKS` stays at 2, because 0.4.0 omits racks at every level.

**Check.** The fixtures were recorded with a build of `d57fd0fe`. `ReleaseReplayTest` finds no command with another result or effect than in that build. The same comparison showed only appended components in the other stored and RPC types.
