# Findings of `coordinators` at 8f42828f

These are the parts of the report whose scripts are here. `index.tsv` has their states. The suggested fixes are untested.

## coordinators-13: groups exhaust the heap far below their limit, and a takeover then ends the survivor

- **Kind:** crash or hang. **Promises:** G5, M17 ("too few survivors serve what fits"), L2, L5, W10.
- **Trigger:** plain use with `memory.bytes=1536MiB` (heap 512 MiB); by reading, the counts grow in proportion to the heap. Two brokers accept 560,000
  groups with one offset each, and `status` reports no problem. One is killed.
- **Expected:** commits are refused at the limit, or the survivor takes only what fits. **Got:** the survivor ends with
  `OutOfMemoryError`. Without any fault, one broker stalls and has its connections reset from 357,000 groups, with no commit refused.
  KIP-848 groups do it much sooner: 384 groups with one member that subscribes to 5,000 partitions ended a broker with
  `OutOfMemoryError`, and 404 got one of three fenced (`KIND=members`).
- **Repeats:** 3 of 3 takeovers, one of them with `KIND=members`. After one, both brokers were started again and one of them ended
  with `OutOfMemoryError` again, without a further fault. **Control** (as many offsets in 5,600 groups): the survivor serves them.
- **Cause:** `GroupStateLimit.java:50-60` and `CoordinatorStateSampler.java:37-42` count stored bytes and allow an eighth or a quarter of the
  heap. Estimated from the counts above, a group of one offset stores about 80 bytes and takes about 1.4 KiB of heap; an assigned partition stores about 12 bytes and takes about 250.
- **Suggested fix:** charge an estimate of the heap for each group, member and assigned partition, in the limit and in the placement.
- **Script:** `groups-exhaust-heap.py`

## coordinators-14: one large group locks the other groups of its partition out

- **Kind:** other broken promise. **Promises:** G6 ("one large group ... locks out no other group"), G5 ("existing ones can always be committed").
- **Trigger:** default settings. One group stores 51 MiB of offsets (13,165 with 4,000 bytes of metadata), the last of them in commits below
  16 KiB, and then has a classic member with 12 MiB of metadata. Every request is within the documented limits.
- **Expected:** a small group continues. **Got:** its new offset gets `INVALID_COMMIT_OFFSET_SIZE`, and its join `COORDINATOR_NOT_AVAILABLE`. Its
  **existing** offset is refused too if the metadata grows from 100 to 101 bytes.
- **Repeats:** 2 of 2 runs. **Control** (only large commits, no member): all three succeed.
- **Cause:** the reserves depend on the request's size and not on the group's (`GroupStateLimit.java:51-57`), so the large group uses them up.
  A JoinGroup is charged only its group id's length and a SyncGroup nothing (`ClassicMembership.java:51-54,81-82`), although their
  record counts for everyone else. `PendingCommit.java:47-49` refuses longer metadata.
- **Suggested fix:** give the reserves only to groups whose own stored size is small, and charge a classic group's record at its SyncGroup.
- **Script:** `large-group-locks-out-others.py`
