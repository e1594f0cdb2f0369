# Independent test of the fixes to access changes, operator commands and links

A check at `c3779102`, with unchanged processes, librdkafka, Kafka 4.4 and its tools, and a protocol-level client. No acknowledged record was lost.
One find makes a consumer skip records. Up to three clusters shared five cores, so the timings are not benchmarks.

## revocations-4: the copy of a compacted topic's lost range is too wide

New with `7a1f04f7`.

- **Promises:** N6 and N7, a group that moves continues at its last commit.
- **Trigger:** a Tidelog source has a lost range, and has compacted away the first records after it. A link then copies the topic (`compacted-lost-range.py`).
- **Effect:** the copy's range extends to the next surviving record. A group that had committed in between reads 30 records on the source, and none on the copy with
  `auto.offset.reset=latest`. A seek to the range's true end gets `OFFSET_OUT_OF_RANGE`. The link reports no problem.
- **Cause:** compaction removes the range's empty batch, and `LostRangeProbe.truncateAfterRange` then takes the next batch's base offset as the end.
- **Runs:** 2 of 2. In the control, without overwritten keys, all 21 comparisons are equal.

## revocations-5: a cluster whose only traffic is a link's copy fences its healthy brokers

It also shows under a leader of 0.4.0.

- **Promise:** M26, `CLIENT_NETWORK` means that clients cannot reach the broker.
- **Trigger:** no client produces or fetches, as at a second site. A broker is restarted or added (`link-traffic-evacuates-broker.py`).
- **Effect:** after one graceful restart, two brokers were fenced alternately, five times in 72 s, and `status --check` failed throughout. An added broker was fenced once, and then stayed at 13% of its share.
- **Cause:** `MissingTrafficDetector` counts a link's appends as clients' traffic, but only Produce and Fetch requests as its arrival.
- **Runs:** 4 of 4: two additions, one restart and the upgrade. The control, an addition while one consumer reads, has no evacuation.

## revocations-2: "The change is committed" for ACLs that were not changed

New with `00eb0be5`.

- **Promise:** the security guide, a change whose confirmation times out stays committed.
- **Trigger:** a WAL awaits its recovery. One CreateAcls has a DENY and an ALLOW ACL, or one DeleteAcls matches over 3 MiB (`uncommitted-acls.py`).
- **Effect:** every item gets that message. The ALLOW ACL is not stored, also after a repetition, and 3,901 of the 16,000 matched ACLs remain.
- **Cause:** `AclHandlers` submits such a request in parts, and each waits for all views before the next is submitted.
- **Runs:** 2 of 2. The control, without the lost WAL, passes.

## revocations-1: a revocation is confirmed while a reader without controllers still serves the user

- **Promises:** S6, F23 and the security guide, a change is confirmed once every reader has applied it or stopped serving.
- **Trigger:** a reader has been cut from the controllers for over 3 s. A user or an ACL is deleted (`revocation-at-cut-reader.py`).
- **Effect:** requests that are sent after the confirmation succeed for up to 229 ms. Fetch returns records, and a deleted user can produce and delete a topic.
- **Cause:** `ViewVersions` does not wait for such a reader, and `FenceCheck` accepts a comparison with a broker's view that is 500 ms old.
- **Runs:** 3 of 3. The control, without the cut, passes.

## revocations-3: no list of the root is checked for a client that omits its intermediate

- **Promise:** the security guide and `f0555c5c`, a forged or expired list admits no revoked client.
- **Trigger:** the trust file has a root and its intermediate, and the root's list is expired or wrongly signed (`revocation-lists.py`).
- **Effect:** a client that sends only its own certificate is admitted, although the authentic list may revoke the intermediate. One that sends its chain is refused.
  `status --check` passes while an expired list refuses the other clients.
- **Cause:** `RevocationLists.verifyChain` visits only the presented chain.
- **Runs:** 2 of 2. With an authentic list that revokes the intermediate, both clients are refused.

## revocations-6: a deletion just after a restart with a shorter erase deadline keeps the former grace period

New with `6b312b8d`.

- **Promise:** H9, deleted records leave the bucket within the deadline.
- **Trigger:** the cluster restarts with a deadline of 60 s, and a topic is deleted as soon as the port opens (`short-erase-deadline.py`).
- **Effect:** the topic stays restorable for six hours, and `status --check` passes.
- **Cause:** the leader learns the deadline from a broker's first FindJob, and earlier deletions now keep their period.
- **Runs:** 2 of 4, and never for a deletion 0.5 s or more later.

## The remainder of links-1

A `delete.retention.ms` that the source lowers and restores within one pause leaves a deleted key in the copy, and the promotion succeeds (`restored-retention.py`, 2 of 2).
The bug's file names this case, so it still belongs in the known issues. If the lower value stays, the topic fails, as intended.

## What held

| Promises | Check | Runs |
|---|---|---|
| N1, N2, N14 | Two lost ranges in plain, compacted, transactional and empty topics, before and after a takeover and the promotion: 16 equal comparisons. A copy that was ahead of the source failed | 1 |
| N1, N11 | Two adjacent ranges, with a transaction that is open in the copy. The copy keeps the first range's records | 1 |
| N14 | A batch of 85 MB fails only its topic, beside one under load | 1 |
| N6 | DeleteGroups and OffsetDelete are refused while the source has the positions. None of four confirmed deletions was undone | 1 |
| N2, C10 | A rolling upgrade from 0.4.0 with SCRAM, a reader and a loaded link, then a pause, a kill, a restore and the promotion: 12,597 records and 429 keys equal. Of 276 ACL changes, one failed at a broker's restart and one during the restore | 1 |
| S6, S10 | A cut-off broker serves nothing after the confirmation, which took 10 s | 2 |
| F23 | From 4 s after the confirmation, a cut-off reader executes no request of a deleted user, on idle or new connections | 1 |
| S6 | Revoked clients and intermediates are refused on new, resumed and existing connections | 1 |
| Undelete | A pending deletion survives a restart with a shorter deadline | 6 |
| History | `history repair` works on the original bucket, also on a cluster of 0.4.0 | 2 |

## Not tried

- `55a33bc3`, `0924bb14` and `c840f842` were only read. So were the refusals of `aa460ac5` and `a35d02a4`, credentials without a secret, and the console's changes.
- The chart and the systemd unit no longer set `volume.emulation.enabled=false`. By reading, a volume service of 0.4.0 that starts with them, as in a rollback, runs the emulator.
- By reading, a fenced broker has the 500 ms of revocations-1 after its WAL's recovery.
- A link from a source after a lossy restore, and the guide's `link update --exclude acls` before removing the source's ACLs.
