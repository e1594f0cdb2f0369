# Delete horizons, the mirror's polls, deleted users, client workarounds and `status`

Tests of `de509ba0`. The scripts are in `findings/tombstones`, and need the Python of `.tools/python`. `OLD_LAUNCHER` is the launcher of `8f42828f`.

## tombstones-1: a new controller leader forgets a cut, and a scan keeps a deleted key

| | |
|---|---|
| Promise | H12 |
| Trigger | Two of three brokers lose the controller for 98 s, and serve a cached extent. 16 s after that cut, the controller restarts twice. `delete.retention.ms=60000` |
| Effect | A scan of 53 s receives a deleted key's value and no tombstone, in 3 of 12 partitions |
| Cause | By reading: `SynchronizedClock.findLastOutage` reports one outage, so the restart's short one replaces the cut. The next leader lets the third broker expire the horizons. Brokers could report all of `outageDurationsMs` |
| Change | `dbe944d9` did not cause it, but leaves it. Its journal names the limit by reading |
| Runs | 2 of 2. It held without the restarts (1 run) and with one immediate restart (3 runs), probably because a request that waits for the next leader still has the cut. It also held with one restart after 18 s of downtime (2 runs) |
| Script | `scan_misses_tombstone.py` |

## tombstones-2: a failed key compaction stays in `status` after DeleteRecords

| | |
|---|---|
| Promise | O8 |
| Trigger | Key compaction fails five times at a corrupt extent. The operator deletes the records up to its end, as docs/internals/history.md advises, and the partition stays idle |
| Effect | 80 s later, `history verify --read-data` passes, and `status --check` still fails with that job. By reading, it does so for 48 hours or until a pass is due. `history jobs --retry` clears it |
| Cause | `JobTable.isObsolete` checks only that the topic exists and is compacted. No pass is due, so none clears the record |
| Change | `6e5c06f3` did not cause it, but misses this case. It also shows on the parent of `f67324b4`, which precedes that change |
| Runs | 2 of 2. It held when the object was restored instead |
| Script | `compaction_failure_stays_reported.py` |

## A cost of `f67324b4`

With `volume.latency.us=400000`, three restarted controllers serve after 65 and 68 s, against 17 s before the change. A restore takes 103 and 107 s, against 63 s. The parent commit ran once.
By reading, the write and the read of one poll together exceed the 1 s that restarts the observation, so that threshold is now about 375 ms per operation instead of 750 ms.
No promise broke. The script is `mirror_with_slow_volumes.py`.

## What held

| Change | Test | Result |
|---|---|---|
| `dbe944d9` | `scan_misses_tombstone.py` with `TRIGGER=isolated` | A broker that was taken over served no deleted value, in 2 runs |
| `dbe944d9` | `tombstones_expire.py`: an old leader, old brokers, a killed broker and a drained broker | All 24 tombstones were removed. With only new nodes, they outlived their values by 20 to 27 s, for a retention of 15 s. Beside old brokers, 6 of 12 did so by only 11 s, which fits the limit in the journal, so the script no longer fails for that |
| `f67324b4` | `mirror_with_slow_volumes.py`: full restarts, rollback, upgrade and restores | Controllers served after 4 to 11 s at the default latency. A restore beside the previous release was refused. No record was lost |
| `eb6e1826` | `user_changes.py`: 108 sequences of changes through all brokers, one of the previous release; 30 deletions with a concurrent upsertion; rollback | Password changes kept connections, deletions closed them, and all users authenticated. Users that the old broker created again were not checked |
| `8db71aad`, `38c0cc8c` | `adapters/admin-answers.py` with `offset_poller.py`, through resizes, a kill and a rolling restart | 24,448 lookups and scans of kafka-python had one `AttributeError` and no wrong answer. @platformatic/kafka had 2,269 complete listings, 538 failed ones and no wrong one. KafkaJS had no wrong answer |
| `98d9e421` | `failed_lookup_clears.py` | A failed lookup was reported, and cleared by each of four remedies |

kafka-python's admin client listed 78 or 84 of 100 groups in 69 calls, and then kept raising `KafkaConnectionError`. Those match membership-1 and the open part of adapters-5.

## Untried

- A cut whose brokers end before they report it, with a controller restart during the cut.
- An `OBJECT_MERGE` failure whose damaged input has gone while its writer has other staged objects. Of `6e5c06f3`, only key compaction was run.
- A restore that is repeated beside old controllers: `MirrorCheck` now writes heartbeats without reading the fence first.
- Sarama without ApiVersions, which the kafka-python check may match if it sends ListOffsets 5.
