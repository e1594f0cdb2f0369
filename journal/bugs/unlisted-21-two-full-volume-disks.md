# unlisted-21: with two of three disks full, starting brokers wait and the controllers later stop

**State:** open.
**Expected-to-fail test:** `MirrorReplicationTest.decisionsContinueBeyondTheMirrorsCapacityWhileTheDisksAreFull`

**Found by** reading. Nothing is lost, and `status` names the disks as soon as they are full.

**Cause.** A new WAL needs space on two disks. The mirror is append-only, so it needs new volumes once its own are full.

None of these was built:

| Design | Assessment |
|---|---|
| A new WAL on the one disk with space | One lost disk would lose confirmed records |
| Reuse the mirror as a ring, behind the last backup | It would keep the controllers running. An old disk could then hold valid frames of an earlier lap, so it needs a new format and a new model of the mirror |
| Allocate the next set in advance | It only postpones the stop by one set, since the space of a deleted set can be taken at once |
