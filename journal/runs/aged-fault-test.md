# The aged fault test

**Problem.** A cluster that was more than a day old lost and reordered acknowledged records at `8e5387d`, although that
commit had passed several runs of 1,000 faults. Every run began with a new cluster, so none reached an expiry or a budget.

**Method.** The `aged` profile shortens these limits and adds clients for them. `--launcher` runs it on the old commit, where
each known fault must show. The runs below took 4 to 5 minutes each on a shared 32-core machine, with librdkafka 2.0.2.

## What each version of the workload found at `8e5387d`

| Known fault | Reported as | Random faults (304) | Only pauses (176) | Aimed (184) | Final (190) |
|---|---|---|---|---|---|
| librdkafka's first batch is lost | `LOST_WRITE` | No | No | Yes | Yes |
| Java's first batches are reordered | `REORDERED_WRITE` | 0 | 0 | 0 | 1 |
| Active producers are evicted | `DUPLICATE` | 0 | 9,600 | 19,200 | 14,400 |
| A deleted topic acknowledges writes | `LOST_WRITE`, `CONFLICTING_OFFSET` | No | No | Yes | Yes |
| librdkafka ends after a re-creation | `CLIENT_ERROR` | Yes | Yes | Yes | Yes |
| librdkafka stalls after `purge()` | `CLIENT_ERROR` or `SLOW_MOVE` | Yes | Yes | Yes | Yes |
| A position survives its topic | `WRONG_COMMITTED_OFFSET` | 25 | 15 | 19 | 16 |
| A deleted key returns | `WRONG_COMPACTION` | 0 | 0 | 2 | 5 |
| `LogAppendTime` decreases | `WRONG_TIMESTAMP` | 643 | 540 | 593 | 409 |

The last two runs used this command. The first two faults showed only about once per run, so a short run can miss them.

```sh
./tidelog fault-test --profile aged --launcher OLD/tidelog --duration 170 --output /tmp/old \
  --types '^pause broker|object THROTTLE|REORDERED' \
  --set producer.id.expiration.ms=10000 --set cache.hot.bytes=33554432
```

Two known faults are outside this test. `abandon-wal` loses records on purpose, so the checks for loss cannot run beside
it. No fault produces a range without an extent; a trace in `LogChecksTest` shows that it would be reported.

## Wrong guesses

- **Short expiries and random faults would be enough.** They found four of nine. A deletion takes milliseconds, and no random
  pause exposed it in 110 re-creations. Pausing the owner just before the deletion needed 10 attempts.
- **A scan of the whole partition would see a deleted key return.** A read that starts in objects is served from them up to
  the uploaded end. Only a read that starts at a recent offset reaches the hot cache, so scans now start at random ones.
- **Longer bursts give more chances to lose a first batch.** The loss appeared only once most bursts had one record.
- **Moves during bursts would reorder Java's batches.** About 170 s of them did not. The reordering appeared once a second record
  followed 3 s later, while the first was still in flight to a paused broker.

## Errors of the test itself

| Seen as | Cause | Change |
|---|---|---|
| `LOST_WRITE` and `OFFSET_GAP` on the topic with 30 s of retention | A retry was acknowledged with offset -1, and expired unread | Such a record must fill an otherwise unused offset in its producer's order |
| A fatal sequence error after `purge()` | librdkafka before 2.3 counts a timed-out batch as acknowledged; Kafka 4.4 gives the same result | Tolerated for that producer and those versions, and only with a timeout or a fault |
| `UNDELIVERED` under the `load` profile on 8 cores | Java consumers lagged by 214 s, and the topics kept 180 s | No retention, and protocol-level clients: the test's process used 1.3 cores instead of 6 |
| The budget of transactional ids was counted 0 or 1 times per run | The probe kept the budget full, and took late evictions for expiries | It fills the budget during 40 of every 200 s |

A review by a model that did not write these changes found three tolerances that were too wide: a short metadata refresh
for every transactional librdkafka producer, a longer timeout for all clients after a full budget, and the exemption after
`purge()` without a fault. All three were narrowed.

**Congested links.** The test machines' kernel has no `netem`, so a token bucket with a 200 ms queue supplies delay and loss.

## Failures of the short run on a busy machine

**`SLOW_MOVE` of the purging producer.** Its send failed after 2.2 s, which I first read as its timeout of 2 s. But 0.5 s of that was
linger. Forty such producers with debug logs failed 8 times in 150 s without a fault, for two reasons:

| Cause | Count | Change |
|---|---|---|
| A drained broker closed a connection with a Produce request in flight | 2 | A fault of the broker. It now closes a connection only when that is idle |
| A WAL write took over 2 s, which a move may too | 6 | An error of the test. That producer's timeout is now 10 s, so that a timeout is itself a violation |

The first cause also explains the only violation of seed 51: a drain ended 0.65 s before the producer did.

**`COPIED_HISTORY`.** Brokers received 5.2 MB during the idle move, against the usual 0.7 MB. Merges and erasures run on their own
schedule and read that much, although that run recorded no counter to prove it. Their reads are now subtracted, and all uncounted traffic
still counts. Stopping the object store for the measurement would have hidden a copy that is made in the background.
Once standbys followed the WALs, the figure rose to between 1.7 and 2.6 MB, about half the limit. The lowest of three rates just before the move
is now subtracted too. A copy that a move triggered through a maintenance job would go unnoticed.

**A full budget without faults.** The budget filled 60 s after the test's start, which a slow start could put inside the period in which
no send may take 5 s. That minute now counts from the start of the clients.

Using librdkafka 2.14 in the short run would avoid the defect after `purge()`, but its transactional producer hung in one of four runs.

## Long runs

One more run against `8e5387d`, with 359 faults in 300 s, reported all nine of its known faults. These runs had a target of 1,000 faults:

| Seed | Commit | Result |
|---|---|---|
| 41 | `3a790bf2` | No violation |
| 51 | `3a790bf2` | One `CLIENT_ERROR`, from the drain above |
| 52, with librdkafka 2.14 | `422cc411` | No offset expired, and a consumer hung |
| 51 | `b44159df` | Ended after 684 faults, because a controller never became ready. Not repeated after the fix |
| 41 | Shortly before `9d1f0aac` | No violation |
| 52 | The same | No violation |

- **No offset expired.** Kafka's coordinator starts its expiry timer when it loads, and moves came more often than that timer's 30 s.
  The interval is now a thousandth of the retention, as by default. Seed 41 then saw 63 expiries instead of 10.
- **The consumer** received offset 151,932 just after a broker's kill, and its thread never returned. The commit of 151,933 took
  effect without entering the trace, which gave 30 false `WRONG_COMMITTED_OFFSET`. No stack was recorded.
- **The controller** had an inverted bit early in its Raft log. Ratis truncated the log there, below the snapshot, and refused every
  later entry as a gap. Such a log is now discarded at the start. `DamagedDiskTest` reproduces the gap without that.
