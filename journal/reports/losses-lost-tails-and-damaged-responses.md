# Lost tails, outage lists, failing mirror writes and damaged responses

Tests of `96392b3d`, with `8f42828f` as the previous release. They cover `65143823`, `ceb7e361`, `9da006d9`, `ac51f04f`, and the readers in `858581bf` and `ff0578f3`.
The scripts are in `findings/losses`, and need the Python of `.tools/python`. Causes are by reading, and the suggested fixes are untested.

## losses-1: a coordinator that is not fenced yet commits after `abandon-wal`

| | |
|---|---|
| Promise | P9, W15, and docs/internals/failover.md: "The command first waits until every broker knows of the loss or is fenced" |
| Trigger | A WAL is lost. A network partition separates another broker, which coordinates an open transaction, and its volume service from all other nodes. The producer commits 5 s after `abandon-wal` has succeeded |
| Effect | The commit succeeds. After the cut, consumers receive the first partition's record, and never the second |
| Cause | `LossPropagation` waits only for running brokers. The isolated one stops counting once its WAL is revoked, but writes until a recoverer reaches its volume |
| Introduced by a fix | No, it is a remainder of outages-2. journal/bugs/outages-2-coordinator-cut-off-controllers-committed-after.md names it by reading, and the known issues do not |
| Fix | Also wait for each other WAL that `awaitsRecovery()`, as `TopicDeletionMonitor` does. Exempt WALs that have a loss entry, so that two commands for two lost volumes release each other |
| Runs | 2 of 2. The control, in which the volume service stays reachable, refuses the commit |
| Script | `commit_at_unfenced_coordinator.py` |

## losses-2: a repeated `abandon-wal` names an offset that is 2^30 too high

| | |
|---|---|
| Promise | W14, W15: the report says which offsets are lost and where the partition continues |
| Trigger | `abandon-wal --confirm` times out after the recoverer's upload, because the handoff's writes stall. The operator runs the command again |
| Effect | It prints "loses every record from offset 1073741825 ... it continues at offset 2147483649". The loss starts at 1, and the next record gets 1073741825. No further data is lost, but the docs tell operators to reset groups to the end of the range |
| Cause | `AbandonWalCommand.describeLoss` adds 2^30 to the tail's start, which the upload has raised |
| Introduced by a fix | In part. The previous release names the wrong offset too if its recoverer survives. If that is replaced, it does continue at the printed offset, and since `65143823` it does not |
| Fix | Print the recorded `LostRange` of a tail that has one |
| Runs | 2 of 2, one with `RESTARTS=1`. The previous release fails without that option and passes with it. The control passes |
| Script | `repeated_abandon_names_wrong_offset.py` |

## What held

Each script ran once per case, without `--control`, and not against the code before the fix.

| Change | Script | Result |
|---|---|---|
| `65143823` | `replaced_recoverer.py` | The recoverer was killed between its upload and its handoff. A plain, an empty, an expiring and a compacted partition, and one with an open transaction, continued at the first announced offset. Aborted records stayed hidden, and records and offsets survived a further kill |
| `ceb7e361` | `outage_survives_restarts.py` | After a cut of 98 s, the cut brokers and then the controller restarted, or all nodes together. Every scan received its tombstone, and all were removed 77 and 85 s after the cut |
| `ac51f04f` | `mirror_on_full_service.py` | With the mirror volumes of one of two services full for 130 s, 81 creations took at most 0.1 s each. With both full for 50 s, `quorum status` named the error, and creations resumed afterwards. A restore kept all 94 topics and their records |
| `858581bf`, `ff0578f3` | `maintenance_with_damaged_responses.py` | With 20 to 80% of responses damaged, erasure and key compaction kept every retained record. `verify` and `repair` passed at 5%. Only one pass of key compaction failed, so this says little about outages-5 |

## Only read

- The fixes of outages-1, outages-3, outages-4, outages-5 and lifecycle-2. No defect was found.

## Untried

- `BrokerOutages` drops its oldest period at 65, whatever its length. Periods now outlive elections, so 64 short ones within `delete.retention.ms` could erase an outage of hours.
- `readFooter` does not retry if a header's magic number is damaged in transit, because the resulting `INVALID_RANGE` counts as missing. Erasure then defers the object.
- `history repair` of a damaged page while responses are damaged. `locateFooter` accepts a damaged size, but that read is retried.
- A pair of mirror volumes that both land on a full service, through a slow creation on the other. It could not be replaced.
- The retried pass of key compaction on a partition without any extent.
