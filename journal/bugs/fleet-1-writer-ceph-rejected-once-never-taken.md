# fleet-1: a writer that Ceph rejected once was never taken over

- **Found by** the independent test of the fleet (`findings/fleet/blocklisted-writer-stays-offline`). The review of its cause found the other sites.
- **Symptom:** after 5 s on the OSD blocklist, a broker's partitions accepted no write until it was restarted.
- **Cause:** `WriterWal` took a reservation conflict as proof that the controller had revoked the WAL, closed it, and reported nothing.
- **Fix:** while its view still shows it as the holder, it submits `FenceBroker` with the epoch of the registration that got the WAL. An ordinary
  takeover follows, so the fence and the handoff are unchanged, and a delayed command cannot affect a later registration.
- **Cost:** the broker's other WALs are taken over too.
- **Test:** `WriterRejectionTest.takesOverAWriterThatItsVolumeRejects`.

## Other endless retries

- **A retired WAL that its writer could not read** blocked its drain. After 30 consecutive flushes have failed to read the volume, the writer asks
  for the same fence if the error is a reservation conflict, or if it is draining and has handed off all partitions. A deadline at the controller
  was rejected: in an object store outage it would discard a cache that is the only readable copy. If no standby can read the volume either, the
  cached records are unreadable until one can. `WriterRejectionTest` covers the drain, with and without such an outage.
- **`RpcControllerClient` repeated a call that the leader always rejected,** without a log line, so one oversized query stopped `IndexCache` or
  `MaintenanceRunner`. After 10 s of rejections by one leader it logs a warning, and a query fails. A command is still repeated, since its
  effect is unknown. `RpcControllerClientTest.failsAQueryButNoCommandThatTheLeaderKeepsRejecting` shows it.
