# undelete-3, connectors-2, connectors-3: a restoration under another name loses records and positions

**State:** fixed, by removing `undelete --as`.
**Test:** `UndeleteTest.keepsTransactionsAndPositionsApartFromANewTopicOfTheSameName` restores a topic whose name was reused, without that option.

**Found by** three independent testers, before any release had the option.

| Trigger | Effect | Cause |
|---|---|---|
| A default Java producer wrote to the topic, and then to its new name | Its first records there were acknowledged and dropped | The client starts a new name at sequence 0, and the partition still had its sequences |
| The group's coordinator failed just before the deletion | The position was deleted | The renamed topic has a new id, so an offset that was not yet archived belonged to no topic |
| A transaction with a position committed after the deletion | The position was the previous one | The same |

**Options.** Forgetting the old sequences needs the offset of the restoration in each partition's durable state, or a retry after a takeover is stored twice. Refusing all earlier producers is safe,
but they would need a restart. The positions need the topic's former ids. Each extends a feature that had already needed [two](undelete-1-renamed-topic-kept-its-id.md) [fixes](undelete-2-sequence-gap-after-restoration.md).

**Fix.** A topic is restored only under its own name and id. If another topic has taken the name, the operator copies its records and deletes it first.
The simulation's operator no longer draws a name, which changes the random sequence of the seeds that undo deletions.
