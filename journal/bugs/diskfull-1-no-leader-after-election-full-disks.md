# No leader after an election on full disks

**Found by** the independent test of full disks, with `findings/diskfull/election_on_full_disks.py`.

**How it showed.** After an election while the controllers' disks were full, there was no leader until a controller was restarted, although
the disks had space again. The only controller of a cluster did the same after a start on a full disk.

**Cause.** A candidate stores its vote before it requests others. If that write fails, `LeaderElection.runImpl` of Ratis 3.3.0 logs the error and
ends its thread. The member stays alive as a candidate, which has no timer, so `RestartingController` saw no failure.

**Fix.** `RaftMonitor` detects a candidate whose election thread has ended, and makes it a follower in the same term. The follower's timer starts the
next election. A restart of the node was rejected: it closes the recovery gate, so two controllers would elect no leader while the third is down.

**Ratis's other threads**, by its source:

| Thread | After an I/O error |
|---|---|
| Follower's timer | Does no I/O, and continues after an exception |
| Leader's event processor | Writes only the term, after it has become a follower |
| Log worker | Reports a failed append or roll. After a failed creation, truncation or purge of a segment, it continues, or fails the next append or closes the server. The node restarts in both cases |
| State machine updater | Repeats a failed snapshot. Any other error closes the server, and the node restarts |
| Log appender | `RaftFollowerAppender` retries, and Ratis replaces it after an unchecked exception |

**Test.** `FailedElectionTest`.

**Cost.** One more use of Ratis's private members. Each failed election logs an error and raises the term.
