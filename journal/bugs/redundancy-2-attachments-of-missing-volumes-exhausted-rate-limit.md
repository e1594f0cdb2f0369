# redundancy-2: attachments of missing volumes exhausted the rate limit

**State:** fixed.
**Test:** `WalRedundancyTest.attachmentsOfMissingVolumesDoNotExhaustTheRateLimit`

After a service had returned empty in the simulation, nine attachments of its spare volumes failed with `NOT_FOUND`, and each was retried every second against
a limit of five calls a second. A throttled call ends the tick, so `VolumeDriver` never reached calls of lower priority: released volumes stayed, and the mirror's
attachments were throttled too.

The delay after `NOT_FOUND` is now the operation's age, between 1 and 60 s. Ending the attachment instead would be wrong, since a cloud may
answer `NOT_FOUND` for some seconds after a creation.

`VolumeAuditor` should have released those spares, and the trace does not show why it did not. The seed no longer fails on later commits, and in nine directed runs
redundancy returned within 16 s even without this fix. The test therefore uses missing volumes of WALs, which nothing releases.
