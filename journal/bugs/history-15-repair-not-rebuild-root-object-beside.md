# history-15: the repair could not rebuild a root object beside a compacted partition

**Found by** the independent test of the history. Only one root object was damaged, and `history repair` ended with "The
references to key=... are ambiguous".

**Cause.** Each pass of key compaction releases the partition's leaf pages, but a neighbor keeps their objects alive. The repair
selected a leaf if it was the only one for its offsets. That holds for extents, but a root can list extents itself, so such a
leaf may be obsolete.

**Fix.** For a compacted partition, the repair first selects the extents from the footers of the data objects alone, and rejects
each leaf that lists another extent. If a problem remains, it tries without this comparison, and then with it for all partitions,
which covers a topic that is no longer compacted. Every result must pass the same checks of offsets, sizes and counts.

**Rejected.** Testing a leaf against its objects' unexplained bytes decides little, because the neighbor's damaged root leaves
unexplained bytes in the same objects.

**Cost.** A repair that fails reads the index six times instead of twice. The selection is still a heuristic, so it can refuse.

**Test.** `CompactedIndexRepairTest` failed for 18 of its 24 seeds before the fix.
