# Findings of `fleet` at 8f42828f

These are the parts of the report whose scripts are here. `index.tsv` has their states. The suggested fixes are untested.

## fleet-1: a writer that Ceph rejects once keeps its partitions offline, and is never taken over

- **Kind, promise:** hang. M8 ("a broker whose write fails hands off and gets a new volume"), W10, M18.
- **Trigger:** Ceph 16.2, otherwise default settings. A writer's connection is on the OSD blocklist for 5 s (`ceph osd blocklist add`, then `rm`), as
  when an operator or another tool fences a host.
- **Expected:** a takeover or a new WAL. **Got:** 10 of 30 partitions accept no write 150 s after the fault's end. The broker stays their
  leader, `status` has 0 unavailable partitions (it does show `BROKER_NOT_READY`), and `drain` of that broker times out too.
- **Control:** an unused address is blocklisted; all partitions accept writes.
- **Cause:** `L/WriterWal.java:222-224` takes any `RESERVATION_CONFLICT` as proof that the controller has revoked the WAL. It discards the tails and
  tells no one. Heartbeats continue, so the WAL stays OPEN, and `L/BrokerLog.java:276-293` keeps the closed entry. By reading, a foreign reservation on
  `device` or `ec2` has the same effect.
- **Fix:** if the view still shows this broker as the holder of a WAL that it has closed as fenced, register again, which revokes the WAL.
- **Script:** `blocklisted-writer-stays-offline`

## fleet-2: a controller killed inside `rbd_create2` leaves a broker without a WAL indefinitely

- **Kind, promise:** hang. W10, V3, M20.
- **Trigger:** Ceph 16.2, otherwise default settings. SIGKILL of the controller leader while it creates a volume. The script kills it as soon as the pool lists the
  image, which hit the window at the first attempt in both runs.
- **Expected:** the next leader completes the creation. **Got:** the new broker has no WAL 100 s after the controller's restart. The leader logs `CREATE ...
  Opening the image ... failed: No such file or directory` every second. `status` shows only `NODE_NOT_READY`.
- **Control:** the kill comes 2 s later; three new brokers become ready.
- **Cause:** librbd creates the directory entry, the id object and the header in three steps. `cloud-rbd/.../RbdManager.java:112-123` takes `EEXIST` for a complete
  image, so every retry fails in `rbd_open`. `S/VolumePlanner.java:103-106` requests a second spare only for an overdue attachment, never for a failing creation.
  By reading, the same kill during the creation of a spare stays hidden until that broker next needs a WAL, and during `MirrorContext.createPair` it
  blocks the mirror's replacement.
- **Fix:** if the state object has no capacity attribute and the image does not open, call `rbd_remove` and create it again. Also race an overdue creation (see fleet-5).
- **Script:** `interrupted-rbd-create`

## fleet-3: capacity ignores the WAL's state ring, so a drain never ends and partitions stay offline

- **Kind, promise:** hang. M17 (`drain` is refused if the rest cannot hold all partitions), M5, B11, O2.
- **Trigger A, default settings:** two brokers with 1,333 partitions each, and 2,400 idempotent producers with one record on every partition. That is 195 MiB of
  producer state per broker, within its limit of 256 MiB. **Got:** `drain 1` is accepted and stops with 341 partitions left, while it prints "moving to other
  brokers". After a kill of that broker, 341 partitions still have no leader 60 s later, although the survivor has 1% of its partition capacity. Control: 1,200 producers; the drain ends.
- **Trigger B, no fault:** one broker with `wal.capacity.bytes=64MiB` accepts and serves 100,000 partitions. **Got:** after `down` and `up`, about 12,800 are still
  offline after 100 s, so the cluster cannot recover what it served. Control: 256 MiB; all are online.
- **Cause:** a target refuses handoffs beyond a third of its state ring (`L/Checkpointer.java:102`: 341 MiB by default), but each broker lets producers alone grow
  to a quarter (`:137`), and topic creation checks nothing. `metadata/.../state/Placement.java:69-80` and `BrokerTransitions.java:117-132` count only heap and
  coordinator state. No warning in `status` names the cause.
- **Fix:** report each WAL's state size and limit in the heartbeat, and use them in the checks of drains and topic creation, in the takeover's placement, the autoscaler and
  `FleetWarnings`. A broker should accept in a handoff whatever one broker may accumulate.
- **Scripts:** `producer-state-blocks-drain` (A), `small-wal-restart-leaves-partitions-offline` (B)

## fleet-4: one takeover that waits for its volume blocks the moves and drains of all healthy brokers

- **Kind, promise:** hang. M10 ("any number of takeovers and drains run at once"), B8, M23.
- **Trigger:** default settings; four brokers with 1,333 partitions each. One is killed while its own volume stalls.
- **Expected:** only its partitions wait. **Got:** `move` of one partition between two healthy brokers times out after 20 s, and `drain` of a healthy broker moves 256 of
  1,333 partitions in 60 s. Only one round passes at each replacement of the recoverer, whose interval doubles up to 120 s.
- **Control:** the same kill without the stall; the move takes 2.5 s and the drain 7.8 s.
- **Cause:** `S/TakeoverPlanner.java:119-127` begins attempts before the WAL is recovered, and `S/HandoffAttemptMonitor.java:212` keeps them without a timeout.
  `S/MoveQueue.java:174-177` counts them against each target's `balancer.moves.per.broker` (256). It needs 256 waiting partitions per target.
- **Fix:** leave attempts whose source `awaitsRecovery()` out of that count, as `HandoffAttemptMonitor.isIdle` does.
- **Script:** `stalled-takeover-blocks-drain`

## fleet-5: with one of two volume services down, brokers never get a WAL on the healthy one

- **Kind, promise:** hang while the fault lasts. M8 ("gets a new volume").
- **Trigger:** `up --volume-services 2`, default settings, three brokers started one after another. SIGKILL of the service that has their WALs.
- **Expected:** each broker gets a WAL on the other service. **Got, in 3 of 3 runs:** after 120 s, some broker still has no WAL. In two runs that was two of three
  brokers, and the third had all partitions. In one run **no partition accepted a write for the whole 120 s**: one broker's new volume was bound to the dead service, and
  the other two kept their dead WALs and passed `/health`. They reported a stall, not a failure (`wal/.../WalVolume.java:180` retries a failed fence read), so M9 kept them.
- **Control:** no kill; all three are ready.
- **Cause:** `cloud-service/.../NodeSelector.java:60-64` binds a token to one node, and without zones ignores `avoidedServiceIds`. `S/VolumePlanner.java:103-106` never
  replaces a spare whose creation fails. `S/Supervisor.java:163` records only slow WALs, not failed ones, so the dead service's spares are used first, for 15 s each. Brokers
  that start in turn use four epochs each, which put all WALs and all spares on the same service.
- **Fix:** record a service as avoided after a failed write or creation, honor that without zones, and release a spare whose creation is overdue.
- **Script:** `volume-service-outage-leaves-no-wal`

## fleet-6: a broker that dies during a scale-out stays offline until the new brokers have volumes

- **Kind, promise:** other broken promise. B15 ("recovery has to stay within seconds"). M11 and X33 allow this wait only after a restart of the whole fleet; docs/internals/failover.md
  describes the rule in wider terms.
- **Trigger:** two brokers with 1,333 partitions each grow to five, and one of the two is killed. `volume.create.ms=40000` models a slow volume API; docs/guides/scaling.md
  has 26 s for the growth from 30 to 120 with default settings.
- **Expected:** the healthy broker takes the partitions. **Got:** they have no leader for 39 and 42 s. The limit is 60 s.
- **Control:** no growth; 1.2 s.
- **Cause:** `S/TakeoverPlanner.java:129-139` applies the start-up limit whenever most ACTIVE brokers have no WAL. The limit is twice the share in the grown fleet, which
  the old brokers already exceed (`:105`). For the target workload's growth it is 666, against 1,333 owned.
- **Fix:** count only brokers whose previous WAL is being recovered, or apply the limit only to what a target gains.
- **Script:** `kill-during-scale-out`

## fleet-9: the autoscaler shrinks the fleet during an object store outage

- **Kind, promise:** wrong answer. M24 ("does not fall during a fault"; docs/guides/scaling.md: "an upload fails").
- **Trigger:** default settings, five lightly loaded brokers, `fault object-service --unavailable true`. A paused store was not noticed either.
- **Expected:** `tidelog_controller_desired_brokers` stays 5. **Got:** 4 after 60 s and 3 after 120 s, while `status` shows `UPLOADS_FAILING`. A provisioner would drain brokers that cannot
  finish, and the other WALs would fill sooner.
- **Control:** a stall of the volumes instead; the count stays 5.
- **Cause:** `S/Autoscaler.java:133-140` watches the event `flush_failed` (`broker/.../membership/CounterSample.java:64`). `history/.../upload/FlushUploader.java:85-86` retries a PUT
  for as long as the broker holds the WAL, so that counter stayed 0 through outages of over 150 s.
- **Fix:** report failed PUTs, which `UPLOADS_FAILING` already uses.
- **Script:** `autoscaler-shrinks-in-store-outage`

## fleet-10: with a large WAL, a recoverer ends with `OutOfMemoryError`

- **Kind, promise:** crash. L5, W10, M10.
- **Trigger:** `memory.bytes=1536MiB` and `wal.capacity.bytes=32GiB`. Four brokers have 250 MB each that is not uploaded, in an object store outage. Three are killed, and a
  consumer reads the backlog.
- **Expected:** the survivor serves it. **Got:** the takeovers succeed, and then the last broker ends with `OutOfMemoryError: Java heap space`.
- **Control:** the default WAL size; all 20,120 records are read.
- **Cause:** such a WAL has segments of 64 MiB (`wal/.../WalLayout.java:27-29`). `L/LogContext.java:90-93` gives each held WAL at least two segments whatever the budget,
  and `L/Flusher.java:122-127` prefetches one more. That is 192 MiB of heap per recovered WAL. `S/RecoveryManager.java:140-157` limits recoveries only by partition count.
- **Fix:** one byte budget for the segment loads of all held WALs, or smaller segments.
- **Script:** `large-wal-exhausts-recoverer-heap`

## fleet-11: takeovers stop after about 20 in one object store outage

- **Kind, promise:** hang while the faults last. H20 ("in an outage, ... takeovers continue until a WAL is full"), M2, M10, M20.
- **Trigger:** default settings, three brokers, the object store unavailable. One broker at a time is paused until it has been taken over.
- **Expected:** every takeover completes. **Got:** takeover 21 gets no recoverer, and 10 partitions accept no write after 40 s. Two healthy brokers have almost empty WALs.
- **Control:** the store is available; 28 takeovers complete.
- **Cause:** every WAL that waits for its upload keeps a holder and two standbys. At 20 attachments, `S/VolumePlanner.java:250-251` excludes a host even for a volume that needs a
  recoverer, and `S/WalManager.java:82-87` opens a WAL without any standby.
- **Fix:** let a recovery and a first standby exceed the limit or displace the standby of a WAL without partitions.
- **Script:** `takeovers-stop-at-attachment-limit`

## fleet-12: too few survivors do not serve the coordinators first

- **Kind, promise:** other broken promise. M17.
- **Trigger:** `memory.bytes=1536MiB`; four brokers hold 120,000 partitions, and three are killed.
- **Expected:** the survivor serves all of `__consumer_offsets`. **Got:** 12 or 13 of its 50 partitions have no leader after 100 s, while about 41,000 other partitions are served.
- **Control:** 60,000 partitions, which also exceed the survivor's capacity; all 50 have a leader.
- **Cause:** `S/RecoveryManager.java:140-157` gives the last WAL no recoverer while the survivor holds the unplaced remainder of the others, which never shrinks.
- **Fix:** release a recovered WAL whose remaining partitions cannot be placed, so that one with internal partitions gets its turn.
- **Script:** `coordinators-offline-beyond-capacity`

## fleet-13: a healthy broker is fenced and evacuated because a producer has finished

- **Kind, promise:** wrong answer, of low severity. M26, O8. The effect is that of J16, but J16 had no producer and no known cause. docs/internals/degraded-brokers.md lists the rule.
- **Trigger:** default settings and no fault. The producer of a topic without consumers ends while a broker joins, and another topic keeps its traffic.
- **Expected:** no change. **Got:** the new broker is fenced, fails `/health`, and `status` reports `CLIENT_NETWORK`.
- **Control:** the producer continues; no evacuation.
- **Cause:** `S/DegradationDetector.java:117-120` and `:263-276` expect traffic from the smoothed estimate, which stays above 5 batches a second for tens of seconds after the last batch.
- **Fix:** expect traffic only if the previous owner's last unsmoothed report had some.
- **Script:** `healthy-broker-evacuated-after-burst`
