# review-6: a restore took a timeout for a stopped controller

**State:** fixed.
**Test:** `RestoreCommandTest`

**Found by** the independent review of the tests of [tools-4](tools-4-restore-fenced-live-cluster-after-pause.md), by reading. A paused or slow controller passed the guard, and the guard's system test needed a new JVM to get an answer within 3 s.

**Cause.** Every failed call counted as a stopped controller.

**Fix.** Only an address that accepts no connection counts as stopped. After any other failure the restore calls again, ten times in all, and then refuses unless `--force` is given.
Each attempt has a new connection, because the handshake's timeout would be reported as an unreachable address.

Accepting only a refused connection was rejected: a lost machine refuses nothing, and that is the case that a restore exists for.

**Cost.** A restore beside a paused controller fails after 30 s, where it fenced that controller before.
