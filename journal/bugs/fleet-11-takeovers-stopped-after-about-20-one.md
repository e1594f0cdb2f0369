# fleet-11: takeovers stopped after about 20 in one object store outage

**State:** fixed.
**Test:** `AttachmentLimitTest.continuesTakeoversBeyondTheAttachmentLimitOfAllHosts`, `OverflowWalTest.keepsTheRecordsOfMoreTakeoversThanTheHostsCanAttach`

- **Found by** the independent test of the fleet (`findings/fleet/takeovers-stop-at-attachment-limit`).
- **Symptom:** with three brokers, takeover 21 got no recoverer, and its partitions stayed offline until the outage ended.
- **Cause:** each WAL that awaited its upload kept a holder and two standbys. At 20 attachments, `VolumePlanner` excluded a host even for a
  volume that had no other recoverer.
- **Fix:** the limit depends on the need. Standbys of WALs without partitions are detached beyond 16 attachments, and a volume without a
  recoverer is attached up to 25. A host that cannot attach its own volume gives up such a standby before that of an open WAL.
- **Cost:** if the holder of a WAL without standbys fails, its old records are unreadable for one attachment, 1 to 4 s.
- **What remains:** each such WAL has acknowledged records that exist nowhere else, so it needs one attachment to serve them, and a host has 27.
  Three simulated brokers now complete 69 takeovers in one outage. More would need either unreadable records or the copying of a backlog
  between WALs, which is a new feature. Another broker on a new host raises the limit.
- **Tests:** `AttachmentLimitTest`. Its `continuesTakeoversBeyondTheAttachmentLimitOfAllHosts` is expected to fail.

## The fix of the rest

When an open WAL can get no standby, `DetachWal` takes the oldest recovered WAL without partitions from its holder, and detaches it. It gets a recoverer again
once a host has fewer than 23 attachments. Its records are unreadable until then, which harms less than offline partitions.
It needs feature level 2. See [the decision](../decisions/overflow-wal.md#attachments).
