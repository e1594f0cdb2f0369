# connectors-3: a record above 1 MiB stops the migration unnoticed

**Found by** the second independent test of the connectors. A record of 2 MB ended MirrorMaker's task with `RecordTooLargeException`.

**Cause.** The guide left the producer's `max.request.size` at 1 MiB.

**Fix.** The guide raises it to 64 MiB, the WAL's largest batch. It also turns on compression, because a record may fit its topic's limit only when compressed.
That costs CPU in MirrorMaker, and consumers must support zstd. The check of [connectors-2](connectors-2-future-timestamp-stops-migration-unnoticed.md) reveals a stopped task.

**Test.** The tester's run now copies every record, and that of [clients-4](clients-4-migration-guide-drops-some-groups-positions.md) copies two records of 5 MiB. Neither is part of CI.
