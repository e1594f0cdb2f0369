# The operator's procedures under load

Tested at `30a5a83b`. No run lost a confirmed record beyond the ranges that `abandon-wal` reported. The scripts are in `procedures/`.

## procedures-1: `status --check` passes while a WAL with only sealed tails cannot be recovered

- **Promise:** "Faults cost time, never a right answer". O8's list has no kind for this condition, as it had none for operator-11.
- **Trigger:** a partition moves off a broker, which is killed before its upload. Its volume is lost, or fails every read (`FAULT=read-error`).
  The broker is started again. The second variant is within the failure model.
- **Got:** 45 s later, a consumer from the start receives 0 of 2,000 acknowledged records. `status --check` exits with 0, and shows
  "0 unavailable" and 0 B not uploaded. `history verify` passes too. `abandon-wal` without arguments lists the WAL.
- **Cause:** `ProblemFinder` counts only partitions without an owner, and `FleetWarnings` has no warning for a WAL that awaits its recovery.
- **Fix:** report a revoked WAL that has tails and still awaits its recovery after some seconds.
- **Repeated:** 2 of 2 runs with each fault. The control, which kills only the broker, passed.
- **Script:** `status_misses_lost_wal.py`

## procedures-2: tools-3 returns for brokers with a mounted boot id

- **Promise:** H11. The fix of evidence-4 causes it. Its journal file calls it a cost, but neither the known issues nor `index.tsv` have it,
  and `docs/internals/history.md` does not mention the exception.
- **Trigger:** as in tools-3, with the brokers' boot ids in mounted files, as under LXC or systemd-nspawn.
- **Got:** `LogAppendTime` is 691,200 s ahead on the broker with the right clock, and 0 of 100 records expire.
- **Cause:** `BootId` returns `UNKNOWN`, so the two right clocks share one vote.
- **Repeated:** 2 of 2 runs. The control passed, and so does `8f42828f`.
- **Script:** `containers_on_three_hosts_stop_retention.py`, which is the second version of the script of tools-3.

## The changed script of tools-3

Its checks, limits, timing, settings and workload are those of its first version. Its trigger is narrower.

| Version | Boot ids | Product | Result |
|---|---|---|---|
| First | One for all nodes | `30a5a83b` | Fails |
| Second | Mounted regular files | `30a5a83b` | Fails (procedures-2) |
| Current | Mounted files of the kernel | `30a5a83b` | Passes |
| Current | Mounted files of the kernel | Before the fix, `53e0a567^` | Fails |

For three hosts that show their kernels' boot ids, it is as strict as the first version. That version ran on one kernel, so replacing it was right.
A broker reads the id once, so the changing content of `random/uuid` has no effect. Hosts whose boot id is unknown are no longer covered.

## What held

| Script | Result |
|---|---|
| `tools/operate_under_load.py --profile fast --seed 812` | No violation in 178,000 sends, through 7 restores and 6 controller replacements |
| The same with `MIXED=1` and seed 811 | 184,000 sends, through 3 restores, 2 replacements, 3 drain commands, 6 repairs and 22 other faults. Only the violation below |
| `losses_under_transactions.py`, seeds 1 and 2 with 4 rounds | 45,000 records and 3,400 transactions through 10 abandoned WALs and 2 restores. No aborted record was visible and no offset reused; compaction and timestamp lookups were right |
| `replace_volume_service.py` | A service returned with an empty disk beside live brokers: the only one after 5 s and after 45 s, and one of two after 60 s. No record was lost |

In the run with both releases, reads lacked a tombstone 17 times. The two that were traced had gone about 27 s after their send, under
`delete.retention.ms=30000`. Both were sent at the end of a restore, while brokers and controllers of `8f42828f` ran. That fits
coordinators-1 and history-10 of that release, but the cause was not confirmed. The run without that release did not show it.

The fixes of evidence-1, evidence-2, services-3 and services-4 were read, and their own scripts were not run. Those of evidence-3, services-1
and services-5 were neither read nor run.

Three earlier leads were only read:

- A draining writer no longer requests a takeover for a missing volume (`WriterWal.needsOtherReader`), so it keeps its cache.
- `history repair` confirms damage with two equal reads of the whole object, so corrupt responses should not make it replace an intact page.
- A lossy restore still skips no topic numbers. No wrong answer was derived from that.

## Untried leads

- A live broker's lost volume with a backlog beyond the hot cache. By reading, `status --check` passes there too.
- `abandon-wal --force` with readable tails, and a topic that is created again after a lossy restore.
- `history repair` or deletion jobs in a copy of the bucket; a restore through a former copy of the volumes beside a live cluster; copied controllers.
- Appending a volume service, or replacing a controller at a new address, under load.
- The leads of `control.md` and `recheck.md`, and those of `services.md` on volume placement.
