# Feature levels of new and upgraded clusters

A check of `24eb4677`, which fixes lifecycle-3 and lifecycle-4, and a reading of `743f207c`. Tested at `743f207c`, with `8f42828f` as the previous release.
No run lost a record. The scripts are in `findings/levels`, and the suggested fixes are untested.

## levels-1: J27 returns in a cluster that is upgraded from 0.1.0

- **Promise.** `docs/reference/guarantees.md`: after a coordinator's first move, later ones add about 1 s each to the wait for a departed member. The fix introduced this bug.
- **Trigger.** The documented upgrade from 0.1.0, a failed member, and moves of its coordinator that are less than a session timeout apart.
- **Effect.** With a session timeout of 15 s, a new member has no partition after 60 s. `status --check` passes.
- **Cause.** The cluster keeps its id, so it gets no `CreateCluster` and stays at level 0, where `LoadedTimers` stores nothing. `docs/guides/operations.md` replaces all three steps
  with a full stop, and the changelog's steps for that stop lack `finish-upgrade`. The changelog also says that the fixes apply fully once every node has the release.
- **Fix.** Add `finish-upgrade` to those steps, and let `status` report a level below the supported one. Or activate the level when the controllers migrate the state of 0.1.0, which cannot roll back.
- **Runs** of `first_upgrade_stays_at_level_0.py`. 2 of 2. The member has its partition after 27 s with `--control`, which runs `finish-upgrade`, and after 24 s at the parent of `24eb4677`.

## levels-2: an admin client that sets only its software version still crashes

- **Promise.** K5. This is the remainder of positions-3; its fix did not introduce it.
- **Trigger.** A confluent-kafka-python 2.14.1 admin client has `client.software.version=3.1.0` and the default name. It lists all of a group's offsets after the coordinator has moved.
- **Effect.** The process ends with SIGSEGV.
- **Cause.** `OffsetFetchHandler.CORRECTED_LIBRDKAFKA_VERSION` trusts a plain version after the names `librdkafka` and `confluent-kafka-*`, which remain when an application replaces only the version.
- **Fix.** Trust a plain version only from 2.17 to 2.99, which leaves fewer cases, or remove that exemption.
- **Runs** of `admin_crashes_with_default_name.py`. 2 of 2. With `--control`, version 1.1.0, the call returns an error and the process survives.

## What held

| Script | Result |
|---|---|
| `previous_release_after_activation.py`, also with `NEW_CLUSTER=1` | A killed, an empty and a restored controller, a broker, and a plain and a lossy restore of `8f42828f` each stopped. This release then served every record |
| `activation_only_in_log.py`, also with `RESTORE=1` and with `--control` | With the activation in no snapshot, all three controllers and both restores of `8f42828f` stopped at `tag=7`. A restart or a restore with this release kept the records and the level |
| `lifecycle/rollback_breaks_lag.py`, `tools/finish_upgrade_misses_nodes.py`, `owners/previous-release-keeps-checksum` | Passed |

The first script's `--control` was cut off before its verdict. Reading the other product changes of `743f207c` found no mistake; they were not run.

## Changed tests

No assertion, limit or seed is weaker. The Java tests were read, not run, and are as strict as before. Two scripts outside `index.tsv` lost something:

- With `OLD_LAUNCHER`, `tombstones/mirror_with_slow_volumes.py` now keeps its broker and object service on the previous release, and its first restart is an upgrade. Only the controllers need to start with that release.
- `owners/previous-release-keeps-checksum` now needs an absolute launcher path, because it assigns `launcher` instead of the saved `cluster.launcher`. With `./tidelog` it is inconclusive.

## Untried leads

- A first start with controllers of both releases: if a new one leads, the old ones stop, and may take the majority with them.
- `UpdateEntries` can lower the level, as `AbandonWalTest` does. No command sends that.
- A lossy restore by `8f42828f` from a backup before the activation, with the mirror lost.
- Kills during `finish-upgrade`, and the changed load scripts `reconfigure_under_load.py` and `operate_under_load.py`.
