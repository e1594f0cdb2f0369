# unlisted-19: a compacted topic fails once its copy lags beyond `delete.retention.ms`

**State:** open.
**Test:** `LinkFailureTest.aCompactedTopicStopsOnceItMayHaveMissedTombstones` shows the refusal

**Found by:** The review of the project's own files, which already admitted it.

A removed tombstone leaves the same gap as a superseded record, so the link cannot tell whether its copy keeps a deleted key. Continuing would bring back `links-1`.
Only a second pass over the source's keys could decide, which is a new copy. Raise the setting on the source before a long backfill or pause.
