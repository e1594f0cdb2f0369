# Full controller disks, and other recent changes

Tested at `0d369736`. No run lost an acknowledged record. The scripts are in `diskfull/`. The suggested fixes are untested.

## diskfull-1: after an election on full disks, the controllers never elect a leader again

- **Promise:** W10. `bb66d8af` misses this case and did not cause it: `8f42828f` fails too.
- **Trigger:** another writer keeps the three controllers' disks full for 15 s, and the leader pauses for 3 s meanwhile. With `CASE=single`,
  the only controller starts on a full disk. The settings are the defaults, except for the broker's memory.
- **Got:** 90 s after the disks have space, CreateTopics still times out, and `quorum status` shows every controller as not caught up. The processes
  keep running, so no supervisor restarts them. Without a leader, no broker is taken over.
- **Cause:** Ratis's `LeaderElection.run` ends when `initElection` cannot store the term, and logs `Failed, state=RUNNING`. The member stays a candidate
  without an election thread until a leader contacts it. Its log has not failed and its division is alive, so `RaftMonitor.checkMember` reports no
  failure to `RestartingController`.
- **Fix:** treat a candidate whose election has ended as a failure of Ratis.
- **Repeated:** 2 of 2 runs with three controllers, 2 of 2 with one, and 1 of 1 on `8f42828f`. Both controls passed.
  `full_disk_rounds.py` met it once with disks that were filled only once: two members were such candidates, and the third had a shorter log.
- **Script:** `election_on_full_disks.py`

## diskfull-2: a rolling upgrade leaves a node stopped if a setting has the unit `m`

- **Promise:** C15. `36ed33ca` caused it.
- **Trigger:** `8f42828f` runs with `producer.retry.window.ms=20m`, and the new release restarts a node.
- **Got:** `restart` stops the node, which then refuses its settings. It stays down until the setting is changed. The error names the remedy,
  but the changelog, which step 1 of the upgrade refers to, does not mention the change.
- **Cause:** `Quantities.RETENTION_KEY` also matches keys for which the previous release accepted `m`, and `restart` validates nothing before the stop.
- **Fix:** list the change in the changelog, and validate the settings before stopping a node.
- **Repeated:** 2 of 2 runs, one of them from a shell. The control with `20min` passed.
- **Script:** `upgrade_refuses_minutes.py`, with `OLD_LAUNCHER`

## What held

No script in this table ran with `--control`.

| Change | Script | Result |
|---|---|---|
| `8d79d47b` | `runbook/deletion_under_load.py` with `OLD_LAUNCHER` and seed 77 | 64,184 records through kills, a restore and nodes of both releases: nothing missing or unerased |
| `8d79d47b` | `quiet_upgrade_and_resize.py` | An upgrade, a rollback and a second upgrade: no live record of 17,472 was missing, and all 2,046 deleted ones were erased |
| `113d27c1`, `aa87f15b` | The same run, with resizes to 4, 1 and 2 brokers | `status` reported none of the new problems |
| `6513dd2a` | `crashes_on_new_wals.py` | 13 rounds of kills under torn, late, reordered and refused writes: no corruption reported, and none of 23,351 records missing |
| `bb66d8af`, `a857b6fb` | `full_disk_rounds.py` | 51 of 52 rounds recovered, with 40 restarts within the process and no growth in threads. Two runs reached the final check, and lacked no topic or record |
| `64ec8fdf` | `procedures/containers_with_different_uptimes.py`, `evidence/containers_outvote_right_clock.py` | Both passed: retention continued with three hosts, and one machine that was 8 days ahead deleted nothing |
| `a6761b4c` | `copy_in_volume_faults.py` | Three copied controllers refused to serve after each of 6 faults of the volume service |
| `5b39d98a`, `79f2c86d` | `migrated_positions.py` | None of 5 groups skipped a record, two rewound ones included |
| `192d99a8` | `inspect_wals_under_load.py` | 32 inspections beside moves, deletions and kills, on WALs of 64 MiB, reported no damage |

The check for a re-created topic in `5b39d98a`, and the refusal of an untranslated position in `79f2c86d`, were only read.

## Untried leads

- diskfull-1 with one full disk: the candidate has the longer log, and the former leader stays down.
- A controller that waits for space never restarts if its `data.directory` is removed, because the probe does not create it.
- Concurrent runs of `add-missing-offsets` in one directory share `missing-offsets.csv`, so one group could get another's positions.
- The new warnings of `status` with client hosts other than the loopback interface, and the upgrade with data of 0.1.0.
