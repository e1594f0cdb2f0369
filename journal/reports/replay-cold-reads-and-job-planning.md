# Cold reads, expiry and job planning after their fixes

An independent test of `d94e2131`. Both bugs are regressions of the fix of history-19. Neither loses data.

## replay-1: with `fetch.min.bytes`, a partition that waits for an object delays the others

- **Promise.** H17: a partition that waits for an object delays no other in its Fetch.
- **Trigger.** A consumer has `fetch.min.bytes=1048576` and the default `max.partition.fetch.bytes`. In an object store outage,
  one of its partitions waits for an object, and another has 10 MB in its former owner's WAL.
- **Effect.** Each Fetch takes the whole `fetch.wait.max.ms`. With 3 s, 8 MB took 21 s. On `8f42828f` they took 0.2 s.
- **Cause.** `ColdReadScheduler.allowsWaiting` lets any running read override `readBlocked`. A cold result that has reached its
  partition's limit thus waits for the other read, whereas a hot one sets `truncated` and is sent at once.
- **Runs.** One, which has not been repeated. The control took 0.1 s.
- **Script.** `findings/replay/waiting_partition_delays_full_result.py`

## replay-2: `fetch.min.bytes` of 1 MiB makes a replay four times slower

- **Promise.** docs/internals/history.md: for a consumer that reads in sequence, the broker reads up to 96 extents ahead.
- **Trigger.** A consumer replays one partition with `fetch.min.bytes=1048576` and the default `max.partition.fetch.bytes`. No fault.
- **Effect.** 400 MB took 15.4 and 16.6 s, against 3.9 and 4.3 s with `fetch.min.bytes=1`. The broker read 10% more bytes than it sent.
  On `8f42828f` they took 3.7 s, against 4.8 s.
- **Cause,** by reading. `ColdReadScheduler.extendResult` starts a continuation for the few bytes below the partition's limit. Its one batch
  does not fit, so `ColdRead.appendResult` discards it. `ReadAhead.recordRead` has already moved the reader's position past that batch,
  so the next Fetch counts as a new reader, with a window of 0.
- **Runs.** Two of two. The control took 4.4 and 3.5 s. An earlier run with 100 MB showed a factor of only 1.8.
- **Script.** `findings/replay/min_bytes_slows_replay.py`

## The changed tests

Both verdicts are by reading.

- `skipsAndReportsAJobThatEndsItsWorkerTwice` is as strict for the number of crashes: the count is exact, and the workload and other
  assertions are unchanged. It no longer bounds the length of the later skips: a permanent skip after the third crash passes.
  It should run another 45 minutes and expect a fourth attempt.
- `ReadBackoffTest` is as strict: the tolerance is still 10%, and 7 s is the time for doubling at 10% a second.
  It checks the new maximum, but not the slower increase: `UNDELAYED_FACTOR=1.05` would pass.

## What held

| Script | Result |
|---|---|
| `findings/replay/check_cold_reads.py` | Two runs of 1.5 GB of cold records, with 64 and 2 MiB of response memory. No aborted, wrong or skipped record, no leak report, and no memory charged at the end |
| `findings/replay/check_expiry.py` | 32 merges and 490 passes of key compaction removed no record early, and timestamp lookups agreed with scans |
| `findings/replay/shared_quota_starves_replay.py` | A replay that shares a quota with three consumers of hot records progressed, at 42% of their mean rate |

## Leads

- A shared quota with more consumers, or with throttle times above 10 s, after which cold results are discarded.
- `JobPlanner.limitResultSize` omits earlier outputs first, so above 15,000 quiet partitions they may never be merged again.
- The size of the controller's state with 17 extents for each quiet partition.
