# Independent test of the fixes to links and the operator's commands

The tester was a model. Its scripts are not in the project; the bugs' files name the tests that replace them, and each bug's present state.


## promotion-1: A plain promotion succeeds while Kafka acknowledges direct writes (N11, N12, N13)

- **Trigger:** a source partition has fewer in-sync replicas than `min.insync.replicas` (two replicas, minimum 2, one broker stopped), and a producer writes to Kafka with `acks=1`. Kafka 4 acknowledges those writes, but holds its high watermark.
- **Effect:** the link shows lag 0 and no alert. `link promote` succeeds during 10 writes a second, and **the copy lacks all 63 and 70 records that were acknowledged before the command**. `strandedRecords` stays 0 until the follower returns, so an operator who deletes the link never learns of them.
- **Runs:** 2/2. **Control:** with the follower running, the promotion is refused.
- **Cause:** `Promoter` and `OffsetMonitor` read only `OffsetKind.HIGH_WATERMARK`.
- **Fix:** compare the leader's log end too (ListOffsets with replica id -2), or refuse while the ISR is below `min.insync.replicas`.
- **Script:** `promotion-below-min-isr.py`.

## promotion-2: A relayed write is acknowledged at an offset that has another record in the copy (B1, N20)

- **Trigger:** the source loses its tail (a killed broker whose segment is truncated, as after a power loss), while a producer on Tidelog keeps sending.
- **Effect:** Kafka stores 10 records at offsets 100 to 109, and **Tidelog acknowledges them, although its copy has other records there**. The topic then fails. After the advised `promote --force`, all 10 are absent, and the report counts 0 uncopied offsets. `link-internals.md` promises that an acknowledged batch is in both clusters.
- **Runs:** 2/2. **Control:** without the truncation, they are stored at 200 to 209.
- **Cause:** `RelayTracker.confirmBatch` takes `copiedEndOffset >= requiredEndOffset` as proof of the copy. `assessBacklog` returns `NONE` while the task has not verified the new leader, because a retriable error does not set `lagging`.
- **Fix:** confirm only once the task has verified the leader epoch that stored the batch. An offset below the copy's end at the time of the relay needs `hasCopiedSequences()`.
- **Script:** `relay-after-truncation.py`.

## promotion-3: An upgraded link keeps a wildcard ACL that the source revokes (S9, S10, N3)

- **Trigger:** release 0.4.0 creates the link while the source allows a user Read on `*`. After the upgrade and `finish-upgrade`, the source deletes that ACL.
- **Effect:** after the promotion, **the user still reads the linked topic, and one that exists only on Tidelog**. Before the revocation, `link status` claims that the wildcard applies "only to the linked topics". The changelog names no upgrade step.
- **Runs:** 2/2. **Control:** if the new release creates the link, the user reads neither.
- **Cause:** `CopiedAccessRules.planAcls` removes only the ACLs whose hashes it has stored. It never adopts what 0.4.0 copied and it now narrows or omits: wildcards, prefixes, and by reading Alter on the cluster.
- **Fix:** for a link without an entry of hashes, treat each local ACL that equals a source's ACL as copied.
- **Script:** `upgraded-link-keeps-acl.py`.

## promotion-4: A plain promotion succeeds although the copy starts after the source (N1, N11)

- **Trigger:** release 0.4.0 has applied `retention.ms` to the copy before Kafka has (public-1). The cluster is upgraded node by node, and the link is promoted.
- **Effect:** the source has offsets 0 to 99, and **the copy has none of them**. `link status` has no alert, and the promotion succeeds. A group with position 10 would lose 90 records that it can still read on Kafka.
- **Runs:** 2/2. **Control:** with the default retention, both logs have offsets 0 to 99.
- **Cause:** `Promoter.awaitDrain` only raises the copy's log start to the source's, and never checks for a higher one. By reading, `undelete` on a Tidelog source leads to the same state without an upgrade.
- **Fix:** alert and refuse if the copy's start exceeds both the source's start and that of `--start-at-end`.
- **Script:** `upgraded-link-under-load.py`.

## promotion-5: A new link continues a diverged copy from another cluster, and promotes it (N1, N11, N14, N15)

- **Trigger:** a primary and a standby site both copy Kafka. The primary is promoted, and a forgotten producer writes 40 more records to Kafka, which the standby copies. The operator deletes the standby's link, and creates one to the primary. The topic ids are equal.
- **Effect:** the topic is `MIRRORING` with lag 0 and no alert, and a plain promotion succeeds. **40 of the primary's 100 acknowledged records are missing, and their offsets have Kafka's records.** With 50 such records the topic failed, but only because a batch straddled the copy's end.
- **Runs:** 2/2. **Control:** without those 40 records, both logs are equal.
- **Cause:** `TopicSynchronizer.canCopyInto` adopts a `DETACHED` topic by its id alone, although N15 covers only the same source. `SourceReader.validateEnd` then compares the leader epochs of two clusters.
- **Fix:** store the source's cluster id with the topic, and refuse a link to another cluster.
- **Script:** `relink-to-other-source.py`.

## procedures-1: `status --check` passes while a controller is down, if `--controllers` omits it (O8)

- **Trigger:** one of three controllers is down, and `--controllers` lists only one or two of the others.
- **Effect:** `status --check --wait` exits with 0 and no warning. The next step of a rolling restart then **leaves the cluster without a leader**, because the restarted controller waits at its recovery gate. `quorum status` and `finish-upgrade` refuse the same short list.
- **Runs:** 3/3, two of them with the next restart. **Control:** with all three addresses, it exits with 1.
- **Cause:** `ServiceProbes` probes only the listed addresses, and ignores `MemberStatus.memberCount`.
- **Fix:** report a problem if `memberCount` exceeds the distinct members that answer.
- **Script:** `status-with-fewer-controllers.py`.

## procedures-2: `status --check` passes with a full WAL, if the operator reaches only the controllers (O8, U8)

- **Trigger:** a broker loses its route to the object store. `status --check --controllers` runs on a machine that cannot reach the brokers' RPC ports.
- **Effect:** **exit code 0, although producers have been blocked for 31 and 55 s.** The text has a note that the WALs were not checked, but the list of problems is empty. By reading, `WAL_CORRUPT`, `HISTORY_UNREADABLE` and `LINK_ALERT` disappear likewise.
- **Runs:** 2/2, with `wal.overflow.factor=0`. With a factor of 5, the command exited with 1 in one run, because the leader reported the retired WAL. So the bug needs a cluster without overflow WALs, or the time before the first one. **Control:** in each run, the same command with a route to the broker exits with 1.
- **Cause:** `StatusCollector.collectRemoteStatus` adds the unanswered brokers to `warnings`, and `StatusCommand` counts only `problems`.
- **Fix:** make an unchecked broker a problem, or let the leader collect the brokers' metrics.
- **Script:** `status-without-brokers.py`.

## What held

| Test | Result | Script |
|---|---|---|
| A link of 0.4.0 under relayed writes, through upgrades of the brokers, controller and volume service, one broker's rollback, `finish-upgrade` and a promotion | 3 runs, 18,766 acknowledged records: none lost, repeated or different from Kafka's | `upgraded-link-under-load.py` |
| A plain promotion with a visible direct writer, a truncated source, or a batch across the copy's end | All 4 were refused | The scripts above |
| A volume service with another's `node.id`; a broker with swapped service addresses or another bucket; `declare-lost` of a running service; a declared service that returns with its disk; two unmounted disks in an outage, with restarts of all brokers | 1 run, 12,258 records, none lost. The wrong `node.id` had no visible effect, the declaration was refused, and `status --check` failed for the brokers' settings and the unmounted disks | `procedure-mistakes.py`, which exits with 1 for procedures-1 and also lists the harmless `node.id` |
| Swapped `volume.service.addresses` after a kill, on the controller and the brokers, or only on the brokers | 2 runs, 28,688 records, none lost. `status --check` failed until the correction | `swapped-service-addresses.py` |
| An outage with overflow WALs and three full disks, then a restart of a service and a broker, or of all nodes | 2 runs, 16,060 records, none lost. Writes ran 40 s after the store's return, with the other program's files still there | `outage-with-full-disks.py` |
| 4 and 8 restarts of all brokers in an outage, until their WALs filled the disks | 2 runs, 14,734 records, none lost. Writes resumed within 10 s of the store's return | `broker-restarts-in-outage.py` |

## Untried leads

- Seen once: brokers with swapped service addresses report an intact WAL as `WAL_CORRUPT`, whereas a controller names the wrong index. An operator might abandon that WAL.
- Seen once: after the brokers' restarts, `ORPHAN_SCAN` was skipped until `history jobs --retry`, "because 2 brokers failed while they ran it".
- `link delete` drops the hashes of the copied ACLs, so a new link probably keeps an ACL that the source has revoked in between.
- `planAcls` also removes an operator's own ACL, even a denial, if the source had an equal one and deletes it.
- promotion-2 with an unclean election, and promotion-4 with `undelete` on a Tidelog source.
- A source's `cleanup.policy` that is invalid here falls back to the default retention at the promotion.
- `volumes add`, `replace` and `remove`, `quorum restore`, `confirm-time`, a cloned `disk-id`, TLS, systemd, and a secret's replacement with a link's encrypted credentials.
