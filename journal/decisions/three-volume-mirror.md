# The mirror on three volumes, and what a restore trusts

With two volumes of which either confirms, the survivor of a loss may lack decisions (J35). Four smaller bugs shared a cause:
a restart or a restore had no evidence beyond the bytes that it read.

## Quorums

All volumes but one confirm, and a restore reads any two, so two and three volumes share the code and the stored record.

| Option | Result |
|---|---|
| Both of two | One slow volume delays every takeover |
| Three volumes on two services | The service with two is needed for every decision. Two services keep two volumes |
| Three volumes in a fixed pool | An upgraded pool of the documented size could never replace its mirror |
| Trust a restarted service | `WITHOUT_RESTORE_RESTART_CHECK` fails after 8.1 million states, and `WITHOUT_WRITER_RESTART_CHECK` after 8.2 million: an old disk also loses the fence |
| Drop a restarted volume, as a WAL does | After a power loss all three have restarted, and the switch must still be written to them |
| **Count it only together with all others, and replace the set at once** | Chosen. 22.3 million states, no violation |

The mirror has several writers, so it uses no commit stream. A batch takes five successive requests instead of four; that was not measured.
The first run of the model failed wrongly: once confirming and applying are separate steps, a former leader may apply an entry that a restore already has.

On a real cluster, one service restarted and another was killed 0.5 s later, which stopped all decisions permanently. A leader with a verified log now
starts a new generation after 7 s in that state: the conditional PUT excludes a restore without any fence.

A restarted majority still waits for every service to answer, because a silent volume may have an unconfirmed frame of another log.
The model has three quorums only with two volumes, and no missing volume apart from an empty one.

## Sets of two volumes

At first, either volume of every pair confirmed. A cluster with three services got such a pair after one had been down for 30 s, and so J35 again.

| Option for that cluster | Result |
|---|---|
| Keep the set of three with its dead volume | Not built: a full set and a new generation would still create a pair |
| **Both volumes confirm, and a restore needs either** | Chosen. 954,598 states, no violation; it fails if one confirms |

The set now stores its write quorum. The cost is a pause of about 10 s if a second service fails, during which no WAL can be written either. The leader then starts a new generation.
If only one service works, its two volumes are one copy, whatever confirms. Two configured services and a pool of devices keep "either confirms": their WALs have one replica,
so the loss of any volume is outside the failure model, whereas a stalled one is inside it.

Two tests found more. A new generation was created again on a service that could not read, since its first set is not probed. And a set that had waited long for its second volume
never waited for the third, so it was a pair although all services were back.

## Delayed writes (J13)

A new generation after each restart needs the bucket, and the claims would remain for its outages. One claim for each position had been
rejected because earlier releases fill the whole volume. They never see a set of feature level 2, so its second half now has a copy of each frame,
written together with the claim. A restore also uses a copy if no volume has the frame. The first version then reported old volumes
whenever the log ended on a copy, which `MirrorTest` found.

## Copied directories (tools-4)

| Identity | Result |
|---|---|
| Instance or machine id | Changes whenever a pod moves with its disk |
| Inode and creation time | A block-level copy keeps them |
| **The controllers' addresses, in the replicated state** | Chosen. A paused process keeps its address. A lone controller calls itself to see who has it |

A file in the directory would not do, since an empty follower of the copy could lead later. A clone of the whole network with access to the same volumes
has the same addresses. There, only the heartbeats and the claims apply: one of the two stops, and no decision is lost.

## Old volumes (evidence-1)

The leader stores its index in the bucket at most once a second: a PUT, a listing and a deletion. Volume ids would add nothing, as a copied
service keeps them. `mayHaveReverted` is also true after every ordinary full stop. Closing the last second, or an outage of the bucket,
would make decisions wait for the object store, which takeovers must not.

## Offsets (bucket-5)

Skipping 2^40 offsets was proposed. A batch spans at most 2^31, so each partition would need 512 empty batches, 20 million at 40,000 partitions.
Four lost tails of 2^30 use existing code, and cover three abandoned WALs that no backup has. The fourth waits for a backup. The first count was that of the
partition's lost ranges, which was too low if retention had removed them; the bug's file has its replacement.

## Credentials

Encrypting the whole backup would lose the cluster with its secret, and the permanent generations would need every former secret.
A separate key would be off by default. Only the SCRAM entries are therefore encrypted, with `cluster.secret`.
