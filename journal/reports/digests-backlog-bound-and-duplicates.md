# Check of the backlog's bound, the digests of duplicates and the followup fixes

Tests of `de497a52`. They cover `fc16b1ba`, `a6187b33`, `dcac9870` and `de497a52`. "Before" is the parent of `fc16b1ba`. No test lost or duplicated a record.
Call the scripts of `findings/digests` as `PYTHON=.tools/python/bin/python SCRIPT ./tidelog PORT DIRECTORY [--control]`.
digests-1 to digests-3 use `wal.capacity.bytes=64MiB`. Causes are by reading, and the suggested fixes are untested.

## digests-1: a backlog again blocks a takeover

| | |
|---|---|
| Promise | H20, B11 |
| Trigger | Two brokers have 30,000 partitions each, and one also has 1.3 MB of offsets. In an object store outage, the other receives tiny batches, and the first is killed |
| Effect | 4,917 partitions stay offline until the outage ends, with the WAL at 63%. `status` has no warning about state before the outage |
| Cause | `Checkpointer.exceedsBacklogLimit` reserves only twice the survivor's own state |
| Caused by a fix | Yes, by `fc16b1ba`, which brings back survivors-1 for unequal brokers. `journal/bugs/rotation-2-run-lists-fixed-size-stops-producers.md` and the README record this cost |
| Fix | Reserve the own state plus that of the largest other broker |
| Runs | 2 of 2. The control passes, and so does the script before |
| Script | `backlog-blocks-uneven-takeover` |

## digests-2: a backlog makes commits of new offsets fail with a permanent error

| | |
|---|---|
| Promise | H20, W11 |
| Trigger | As for digests-1, with equal brokers that have 0.5 MB of offsets each. The takeover succeeds, and a new group commits 2,000 offsets |
| Effect | The commit fails with `INVALID_COMMIT_OFFSET_SIZE`, which clients do not retry. The WAL is at 57% |
| Cause | `TailTable.measureStateUsage` adds the backlog beyond 9/64 of the ring to `totalBytes`. A full backlog and the reserved takeover make that 11/24 - 9/64 = 61/192, but `computeOffsetLimitBytes` stops at 60/192 |
| Caused by a fix | Yes, by `fc16b1ba`. The journal says that the limit counts the backlog, but its costs and the README omit refused commits |
| Fix | Answer `COORDINATOR_NOT_AVAILABLE` if only the backlog exceeds the limit, or stop the backlog's excess below the limits of offsets and producers |
| Runs | 2 of 2. The control passes, and so does the script before |
| Script | `backlog-refuses-offsets` |

## digests-3: moves in an outage stop all producers at 10% of the WAL

| | |
|---|---|
| Promise | H20, W11 |
| Trigger | In an object store outage, two brokers exchange 30,000 written partitions four times. No broker fails |
| Effect | Neither broker answers Produce. Each leads 15,000 partitions |
| Cause | Each sealed tail counts with 96 bytes in `exceedsBacklogLimit` |
| Caused by a fix | Not by `fc16b1ba`: before, they stop at 11%. The previous release passes, so the fix of survivors-1 probably caused it, as it did rotation-2. `journal/bugs/rotation-1-sealed-tails-run-lists-together-exhaust.md` records it, but the README's trigger omits moves |
| Runs | 2 of 2. The control passes |
| Script | `moves-stop-producers` |

The script of rotation-1 shows the same while it passes: its verified producer stalls on all ten partitions for the last 100 s of the outage.

## digests-4: running brokers lose the quorum if the remaining controller was not controller 0

| | |
|---|---|
| Promise | C10, B11, and docs/guides/controllers.md: "keep the addresses of the controllers that remain. Running brokers learn the added addresses from those" |
| Trigger | As for followup-2, but the second of three addresses remains. The lists are A,B,C, then B, then B,D,E |
| Effect | After the first restore, DescribeQuorum names three voters and leader 1, although only controller 0 exists. After the second, no heartbeat reaches an added leader, and `status` reports all partitions as unavailable. A killed broker's partitions stay offline for the 60 s of the check |
| Cause | `SuccessorAddresses.recordList` and `selectCurrentAddresses` compare addresses by index, and B's index must change |
| Caused by a fix | No, the heartbeats stop before too. It is a remainder of followup-2 |
| Fix | Accept a list that contains the answering address at any index, from a controller of the same cluster |
| To avoid it | Restart the brokers with the new list between the restores |
| Runs | 4 of 4 without heartbeats; one run completed the check after the kill. The control passes |
| Script | `second_controller_remains.py` |

## digests-5: DescribeQuorum fails once the configured controllers are down

| | |
|---|---|
| Promise | C10, and docs/reference/compatibility.md: "Names the controllers and their leader" |
| Trigger | A restore grows one controller to three while the broker runs. The first controller is then killed |
| Effect | `kafka-metadata-quorum describe --status` fails, although the quorum has a leader and CreateTopics succeeds |
| Cause | `DescribeQuorumHandler` starts each request from the configured addresses, and not from those that the broker has learned |
| Caused by a fix | No, it shows before too |
| Fix | Start from the list of the broker's controller client |
| Runs | 3 of 3. The control, which kills an added controller, passes |
| Script | `describe_grown_quorum.py` |

## What held

Each check ran once.

| Check | Result |
|---|---|
| `default-wal-backlog`: the default WAL, 60,000 partitions and batches of 69 bytes in an outage | 38.4 million records reached 94% of the WAL, without an exhausted ring. After a kill, every partition continued after its acknowledged offsets. The records were not read |
| The scripts of rotation-1, rotation-2 (`run-lists-stop-appends-early`) and survivors-1 | Pass |
| The scripts of comparison-2 to comparison-4 | Pass. Reading `a6187b33` showed no defect; it got no new test |
| The scripts of followup-2, followup-5, followup-6 and followup-8 | Pass. The last three got no new test |

## Untried leads

- digests-2 should also refuse new producers and transactional ids, whose limit is 56/192 of the ring.
- A repeated `abandon-wal` prints "loses only expired offsets". By reading, the expiry of the uploaded records suffices, so newer lost records and the lost producer state go unmentioned.
- `hasExpiredLoss` lacks `getLostEndOffset`'s case of a loss that an earlier release did not record.
- A takeover by another broker beside a full default WAL.
- followup-6 with state stores, or with continuous output during the loss.
