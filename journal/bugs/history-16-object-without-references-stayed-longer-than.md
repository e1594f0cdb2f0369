# history-16: an object without references stayed longer than 2 minutes

**Found by** the independent test of the history. A deleted topic's object was still stored after 160 s.

**Cause.** Only an index update of the object's own shard finds it dead, and that update waited up to 5 minutes. The deletion then waited
2 minutes and one poll.

**Fix.** A release makes that update due 15 s after the shard's previous one, and a deletion is due after 75 s. With both polls, that is
2 minutes. The minimum of 1 minute is unchanged. The early update applies no retention, whose releases would keep all shards due.
Retention runs in fixed intervals, so that the shards release together.

**Cost.** More index updates and deletions: in the two runs of `HistorySizingTest`, 858 instead of 658 and 1,972 instead of 928 requests an hour.
At 1 GB/s, the larger difference is 0.3 requests per GB. The runs of a whole fleet in `docs/reference/history-figures.md` were not repeated.

**Tests.** `MaintenanceTest.deletesAnObjectOneToTwoMinutesAfterItsLastReference` measured 75 to 436 s for 1,000 objects before the fix, and
63 to 117 s after it. `KeyCompactionTest.keepsTheCleanerStateThroughUpdatesThatOnlyMergeReleases` covers compacted partitions.
