# Recorded clients, and the Fetch with min_bytes of 0 (commit 45bfb16f)

No run lost, duplicated or reordered an acknowledged record, or lost a committed offset. No run showed a defect of `2b01a7b4`.

## closing-1: a librdkafka pipeline stalled after all brokers were killed (seen once, probably J5)

- **Promise:** W10.
- **Trigger:** two of three brokers are killed, and the third 1.4 s later. By the client's log, the third had the pipeline's transaction and group coordinators.
- **Effect:** a librdkafka 2.14 member stopped polling at the first kill. It reported neither progress nor an error until the run ended, 90 s after the last restart,
  although its transactional calls have a timeout of 30 s. All other clients resumed, and no partition was unavailable.
- **Cause:** not established, because the run has no stack or debug log. The trigger and the missing timeout match the open part of J5.
  librdkafka fetched with a `min_bytes` of 1, for which `2b01a7b4` changes nothing.
- **Script:** none. It was the run with seed 90704 below, which was not repeated.

## What held

| Run | Options | Faults | Sends | Result |
|---|---|---|---|---|
| `acceptance/run` | `--seed 90701 --duration 300 --brokers 3`; 4 resizes | 33 | 209,050 | No violation |
| `acceptance/run`* | `--seed 90704 --duration 300 --brokers 3 --partitions 200`; 4 resizes | 36 | 251,191 | Only closing-1 |
| `record/run`* | `--seed 90702 --duration 240 --profile fast --max-faults 5` | 34 | 120,285 | No violation |
| `record/run` | `--seed 90703 --duration 300 --profile aged`; reservations not enforced | 48 | 146,938 | No violation |

\* A copy whose Java consumers set `fetch.min.bytes=0`. Both `record/run` runs had `memory.bytes=1536MiB` and `cache.cold.bytes=128MiB`.

`closing/zero-min-bytes.py` reads plain, transactional and compacted topics with 15 Java and 15 brod clients, all with a `min_bytes` of 0.
It adds moves, quotas, three object store faults of 14 s, kills, pauses and a cut. It needs the environment of `markers/build-brod.sh`.

| Run | Result |
|---|---|
| `SEED=3` | HOLDS: 0 violations in 1330223 deliveries of 48100 records, with 153 reassignments |
| `SEED=4` | HOLDS: 0 violations in 1301473 deliveries of 47480 records, with 136 reassignments |
| `--control` | HOLDS: 0 violations in 1371194 deliveries of 50520 records, with 0 reassignments |
| `SEED=3` on the parent of `2b01a7b4` | Fails as expected: 90 violations, one for each of brod's partition readers, and none for Java |

The checked promises are those of [acceptance.md](acceptance-resizes-and-faults.md#what-held). Scale, latency, lost volumes, restores, upgrades, security, wrong clocks and operator commands were not checked.

## Untried leads

- closing-1 with a stack and `debug=eos`: kill the other brokers first, then the one with both coordinators.
- By reading, a brod that sends a Fetch version other than 10 gets the wait but not `REQUEST_TIMED_OUT`, so it may still skip offsets in an outage.
- Other clients with brod's request shape, such as kafka-go's `Conn.ReadBatch` with a `minBytes` of 0; brod at a lost range or behind retention.
