# bucket-1: a rollback after a lossy restore lost an added partition's records

## Finding

The independent test of the bucket and restore fixes added a partition after `--accept-data-loss`, and restarted the nodes with
`8f42828f`. All 1,000 acknowledged records were lost. The fix of `recovery-6.md` caused it.

## Cause

The restore set `Topic.firstOffset` without a feature level. The earlier release ignores it, and replayed the partition's
creation with offset 0.

## Fix

This release supports feature level 1, and a lossy restore activates it. The level is in the generation's first snapshot, which
an earlier controller refuses to load. A command would not do: that controller only rolls it back and continues. An earlier
broker refuses its first view.

## Cost

A lossy restore with this release ends the possibility of a rollback, as `finish-upgrade` does. `finish-upgrade` now has a level to activate.

## Test

`RestoreTransitionTest`. `findings/bucket/rollback_after_lossy_restore.py` counted a refused start as a loss. It now accepts one
that names the feature level and serves nothing, and still requires every record after the next upgrade.
