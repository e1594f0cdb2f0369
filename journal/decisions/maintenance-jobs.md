# Maintenance jobs as recorded state

## Problem

Jobs were planned by a query and recorded nowhere.

- One valid 352 KB batch with 10 million headers exhausted the heap in Kafka's `filterTo`. The job passed to the next
  broker, and all three had exited within 40 s.
- Key compaction shared a commit with retention, and stopped it for 1/32 of all partitions.
- At 1,000 simulated brokers, 69 of 77 index jobs were refused, because a merge had replaced staged extents that they
  folded for key compaction.

## Decisions

**Reserve after planning.** Planning inside the replicated command would save a round trip, but every threshold of the
planner would become part of the log's format. The plan stays a query, and `StartJob` checks that its inputs still hold.

**Key compaction writes its own root page.** Root pages share one object per shard. Rewriting that object for each pass
would bring the conflict back, and storing the pass's extents in the controller has no bound. The pass writes a small
object instead, which the next index update absorbs. An index update that runs meanwhile copies the reserved page.

**Key compaction does not reserve staged objects.** With thousands of compacted partitions, some pass would always hold
one, and merges would starve. A merge's result is ignored for the reserved extents instead. Index updates, which are
short, do reserve. 

**Two jobs per broker.** With one, a lone broker's retention would still wait for a pass. The commit boundary assumed
commits in sequence order, so the orphan scan now also spares every sequence above a running attempt's.

**A skip expires.** The controller cannot tell a fatal job from two unrelated kills, and an index update that is skipped
forever would fill the controller. The skip first lasted an hour, which stopped a healthy shard's retention after two unrelated
kills. It now lasts one index interval from the attempt's start, which such a job waits anyway, and doubles up to 90 minutes.
The price is that a fatal job ends five brokers in its first hour instead of two. A drain, and a fenced worker that still reports,
do not count as crashes.

**Not built: a worker role.** It would isolate the brokers' heaps, but adds a role to deploy and scale.

## Results

The streaming filter allocates less than 128 MiB in total for the fatal batch, and keeps one bit for each record.
18 million records over 3 million keys are fully compacted in 5 passes, within 60 simulated seconds plus about 30 CPU
seconds on a busy machine. Before, 14.3 million were left after 16 minutes on a real cluster. The gain comes from
running the next pass at once when the map was full, instead of after 5 minutes.

## What failed

The check before an upload first halted any broker. The WAL fuzzers then showed a damaged WAL with valid frame checksums
halting its recoverer, which would repeat on each standby. Only a WAL's writer halts now.

## 1,000 brokers

`FleetJobsTest` with `-Dhistory.broker.count=1000` ran 35 simulated minutes: 6 updates of the shard, 3,000 passes of key
compaction, 5,591 merges and no failed job. The first attempt was stopped after 150 s, with over half of the stack samples in `planMerge`, which
evaluated the assignment once for each staged object. It now does so once for each writer, and the run takes 126 s.

## Key compaction against Kafka

With a map of 64 MiB, 3 million keys in rotation needed a pass for every 2.2 million records, and 70 to 90 s against 30 to 40 s
for Kafka with 16 MiB segments. The map now has Kafka's 128 MiB, and one pass suffices. That was measured only on a slower
host (70 s against 40 to 50 s), so its gain by itself is unknown. A pass still waits for the upload and the next poll, up to 45 s.
