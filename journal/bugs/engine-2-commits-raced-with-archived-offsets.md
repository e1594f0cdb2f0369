# engine-2, engine-3, undo-2, connectors-3: commits raced with the move of a deleted topic's offsets

**State:** fixed.
**Test:** `OffsetArchiveTest.keepsATransactionThatSpansTheMoveBack`, `keepsATransactionThatEndsAfterItsTopicsNameIsReused`, `keepsAnOffsetThatIsNotArchivedWhenItsNameIsReused`, `theMoveBackWaitsForATransactionOfTheNamesOtherTopic`

**Found by** three independent testers, before any release. One report calls undo-2 undelete-2, an id that the journal already had.

| Trigger | Effect |
|---|---|
| A topic is restored while its groups' coordinator is down. A transaction sends offset 200 at once and commits 3 s later | 20 of 20 groups stayed at 100 |
| A transaction commits offset 50 after its topic's deletion, and the group then commits for a new topic of that name | The restored topic had position 10 |
| The name is reused within 2 s of a coordinator's load. Found by reading, and listed as a known issue without an id | The restored topic had no position |

**Cause.** A key of `__consumer_offsets` has the topic's name, holds one offset, and its last record wins, also over a pending offset. The passes that move offsets to and from
`deleted:NUMBER` ran at their own time, so a pass could supersede a commit, and a commit could replace an offset that no pass had moved yet.

| Option | Outcome |
|---|---|
| Archive an offset when its marker is replayed | Rejected: a replay cannot write, and a new topic's commit may precede the marker |
| Add the move's records to the commit's batch | Rejected: in a transaction they would be pending too, and a pending offset of another producer cannot be moved at all |
| **Refuse the commit until the move is done** | Chosen. One check covers plain, transactional and internal commits, and OffsetDelete |

**Fix.** A change of a key that an offset has yet to leave or enter gets `COORDINATOR_LOAD_IN_PROGRESS`, and starts a pass at once. A move waits for the pending offsets of both keys, and the pass repeats every 500 ms until then.

**Cost.** While a transaction with a group's position in a deleted topic is open, that group cannot commit the same partition of a new topic of that name. If the same transaction tries, it ends by its timeout.

**Scripts.** `restoration-overrides-transactional-offset.py --restart` had 20 of 20 groups at 200, and `undelete-2-transactional-position.py` position 50.
