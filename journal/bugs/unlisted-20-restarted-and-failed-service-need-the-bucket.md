# unlisted-20: decisions need the bucket after one volume service restarts and another fails

**State:** open; see the proof below.
**Expected-to-fail test:** `MirrorReplicationTest.decisionsResumeWithoutTheBucketAfterOneServiceRestartsAndAnotherIsLost`

**Found by** the comparison of the documented limits with the promises, as a pause of 10 s. A simulation with an outage of the object store as a third fault then had no decision for 600 s.

**Cause.** A restarted service's volume counts only together with all others, since an old disk lacks the fence of a restore. The leader then starts a new generation,
whose conditional PUT [excludes a restore](../decisions/three-volume-mirror.md#quorums). Without the bucket it waits.

The pause is therefore 10 s only while the bucket answers. Otherwise it ends within 20 s of the return of the bucket or of the failed service
(`decisionsResumeWithEitherTheBucketOrTheFailedService`). The documents now say so.

## Why the leader must wait

Let A be the restarted service, B the failed one, and C the intact one. Compare two runs, with any formats and messages:

1. A restarts, B fails, and the bucket is out.
2. The controllers are cut off from everything and presumed lost. A restore runs while C is unreachable, which it must allow, and so writes only to A, B and the bucket. The restored controllers decide.
   A then restarts on a snapshot from before the restore, and the former leader reaches A and C again, but not B or the bucket.

The former leader reads the same bytes in both, and waiting longer changes none. If it decides in the first run, it does in the second, where two leaders can grant one partition to two WALs.
`aFencedLeaderConfirmsNothingOnAVolumeThatHasLostItsFence` is such a run.

| Design | What it gives up |
|---|---|
| A restore writes to all three services | The restore after the loss of a machine with a controller and a service |
| A service proves that its disk is current | Impossible from the disk alone, since a snapshot has the same bytes. Its witnesses would be B or the bucket |
| The restored controllers also fence C as soon as it answers | Nothing, but C may answer only the former leader |

Meanwhile a WAL on these services cannot confirm either, since it drops a restarted replica.
