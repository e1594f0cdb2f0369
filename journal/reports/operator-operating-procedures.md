# Findings of `operator` at 8f42828f

These are the parts of the report whose scripts are here. `index.tsv` has their states. The suggested fixes are untested.

## operator-5: one `host.id` per machine prevents a restart

- **Kind, promise:** crash or hang; O2, W10. docs/internals/history.md:111 says "Give the nodes of one machine the same `host.id`".
  Only the section on `device` in docs/guides/volumes.md limits a machine to one controller.
- **Trigger:** `up --set host.id=machine-a`, `down`, `up`. Otherwise default; the script also moves the lock file into its directory.
- **Expected:** a ready cluster, or a refused setting. **Got:** the first start and `status --check` pass. After a restart the leader stays
  "elected, but cannot serve ... already open on hostId", and `up` did not end in 100 s.
- **Repeated:** 3 of 3 runs, within the first restarts. **Control:** 5 of 5 restarts.
- **Cause:** followers keep the mirror open (`CurrentPair.java:25-31`), and one process per host may open a volume (`RemoteVolumeHost.java:87-96`).
  The leader steps down only for a peer that is `caughtUp` (`RaftMember.java:230`), which none is after a full restart (`:183`).
- **Fix:** open mirror volumes without the exclusive lock, or let a follower open them only once it has caught up. Otherwise refuse the setting.
- **Script:** `shared_host_id_blocks_restart.py`

## operator-6: `inspect-wal --verify` cannot verify a WAL with a backlog

- **Kind, promise:** other broken promise; O11. `WAL_CORRUPT` tells the operator to run this command.
- **Trigger:** an intact, idle WAL with 2 GB that is not uploaded. Default settings.
- **Expected:** "Every frame is valid". **Got:** exit code 1, "volumeId=... is not attached to hostId=inspector-...".
- **Repeated:** 10 of 10 commands in 2 runs. **Control** (20 MB): 0 of 5 fail.
- **Cause:** `VolumeAuditor.java:151-154` detaches every host that the state does not list, including the one of `InspectWalCommand.java:93-99`.
- **Fix:** attach again and continue the read, or let the audit spare `inspector-` hosts for some minutes.
- **Script:** `inspect_wal_detached.py`

## operator-7: `quorum restore` hangs beside a controller with a `host.id`

- **Kind, promise:** crash or hang; C11 ("only reports without `--into`"), C12.
- **Trigger:** `quorum restore --config controller.properties`, without `--into`, on a running controller's machine. The file has a `host.id`, as
  `device` and `ec2` require. Otherwise default.
- **Expected:** the report, and "a restore would be refused". **Got:** "already open on hostId=...; retrying", and no report in 90 s.
- **Repeated:** 2 of 2. **Control** (no `host.id`): the report, exit code 0.
- **Cause:** `MirrorVolume.java:194-205` retries the lock conflict without a limit, and `RestoreCommand.java:68` looks for running controllers only with `--into`.
- **Fix:** treat "already open" as `IN_USE` in `MirrorReader`.
- **Script:** `restore_hangs_with_host_id.py`

## operator-9: the mirror's replacement waits for the volume service that is down

- **Kind, promise:** crash or hang; C8 ("the pair is replaced ... after 30 s without an answer").
- **Trigger:** `up --volume-services 3 --controllers 1`; service 0 is killed. Otherwise default.
- **Expected:** a new pair on services 1 and 2. **Got:** "Cannot create a mirror volume ... retrying" for as long as the service is down, so the mirror has one copy.
  A controller restart 75 s after the kill has no serving leader, and `open-gate --confirm` answers "No recovery gate is closed".
- **Repeated:** 2 of 2. **Control** (service 1, which has the other volume): replaced, and the restart succeeds.
- **Cause:** the tokens of `MirrorContext.java:30-42` select their nodes by number alone (`NodeSelector.java:38-41`), and `MirrorRotation.java:54-56,106-111`
  retries that pair forever. By reading, with three services one of the pair's two nodes is always in the next pair, and with two services both are.
- **Fix:** avoid the unresponsive service in the placement, also without zones, or take the next pair number after a timeout.
- **Script:** `mirror_not_replaced.py`

## operator-10: a broker's new volume waits for the volume service that is down

- **Kind, promise:** crash or hang; M8 ("gets a new volume"), M26 ("avoids that service").
- **Trigger:** `up --volume-services 2`; service 0 is killed, and a broker is killed and started until its next volume maps to that service. Otherwise default.
- **Expected:** a WAL on the healthy service. **Got:** the broker was still "starting" without a WAL after 90 s. The other brokers served its partitions.
- **Repeated:** 2 of 2. **Control** (the service returns): every broker got a WAL.
- **Cause:** `NodeSelector.java:49-64` applies `avoidedServiceIds` only if `volume.service.zones` is set, and keeps a token on its node.
  `VolumePlanner.java:103-105` races a second volume only for an overdue attachment, not for a failing creation.
- **Fix:** filter the avoided services without zones too, and race a second volume when a creation is overdue.
- **Script:** `wal_waits_for_dead_volume_service.py`

## operator-17: records that 0.1.0 deleted are not erased after the upgrade

- **Kind, promise:** other broken promise; H9. `ShardHeader.hasUnknownReleases` shows that older deletions are meant to be covered.
- **Trigger:** under 0.1.0, a topic is deleted that shares a staged object with a retained one. The cluster is upgraded and stays quiet. The deadline was 30 s,
  and intervals were shortened.
- **Expected:** erased within the deadline. **Got:** still in the bucket after three deadlines, and `status --check` exits with 0.
- **Repeated:** 2 of 2. **Control** (deleted after the upgrade): erased.
- **Cause:** a version 1 usage entry has `releasedBytes=0`, so `JobPlanner.java:245-250` does not rewrite the staged object. By reading, the same holds
  for an object in a shard without a usage table (`ShardHeader.java:29-31`).
- **Fix:** when a version 1 state is loaded, give each staged object and each pending usage entry one released byte.
- **Script:** `upgrade_never_erases.py`

## operator-18: a renewed certificate is not loaded after one failed read

- **Kind, promise:** other broken promise; S4 (reloaded "at the next connection"), S15. The node fails when the previous certificate expires.
- **Trigger:** the new key is copied, a connection arrives, and only then is the key made readable for the node. RPC with TLS, otherwise default.
- **Expected:** the renewed certificate. **Got:** one warning, and the previous certificate on every later connection.
- **Repeated:** 2 of 2. **Control:** the renewed certificate.
- **Cause:** `ReloadingTlsContext.java:40-46` records the modification time and size before the load, and neither changes with the owner or mode.
- **Fix:** record them only after a successful load, with a rate limit for retries, or compare the content as `ListenerCertificates` does.
- **Script:** `certificate_not_reloaded.py`

## operator-20: topic defaults refuse units and upper case

- **Kind, promise:** other broken promise; O7 ("units and any letter case").
- **Trigger:** `log.retention.ms=30d`, `log.retention.bytes=10GiB`, `message.max.bytes=2MiB` or `log.cleanup.policy=COMPACT`.
- **Expected:** accepted. **Got:** exit code 2 for all four.
- **Repeated:** 3 of 3. **Control** (plain values): accepted.
- **Cause:** `TopicDefaultSettings.java:85-99` passes the text to Kafka's parser, without `Quantities`.
- **Fix:** normalize the text first.
- **Script:** `topic_defaults_refuse_units.py`

## operator-22: one foreign controller directory stops the quorum

- **Kind, promise:** crash or hang; C2 ("names why a leader ... waits"), and C3 if the disk of an earlier cluster counts as old.
- **Trigger:** an operator's mistake. One of three controllers starts with the directory of an earlier cluster that had a higher term, at a restart of all three. Default settings.
- **Expected:** that controller is refused, with the cause. **Got:** it wins the election and never serves. After 95 s all three are "not caught up", without a cause.
  A restore recovered every record. Beside a serving leader, the same directory stayed "not caught up", and the term rose from 1 to 14 within 30 s.
- **Repeated:** 3 of 3. **Control** (an empty directory): a leader serves.
- **Cause:** every cluster has the same Raft group id (`RaftConfiguration.java:21`), and `RecoveryBarrier.java:35-40,111` takes a peer's last entry as the floor
  without a cluster id.
- **Fix:** put the cluster id into `PeerReport` and Raft requests, and refuse a peer with another one.
- **Script:** `foreign_disk_blocks_quorum.py`

## operator-23: a comma in a controller's directory

- **Kind, promise:** crash or hang; O7, O1.
- **Trigger:** `up --dir eu,west`. Default settings.
- **Expected:** a cluster, or a refused argument. **Got:** the controller exits with "Storage directory not found ... If its files are damaged, move them elsewhere".
- **Repeated:** 3 of 3. **Control** (a space): it starts.
- **Cause:** `RaftConfiguration.java:31` passes the path to Ratis, which stores its directories as a comma-separated list.
- **Fix:** refuse a comma in a controller's `data.directory`.
- **Script:** `comma_in_directory.py`
