# undelete-1: writes reached a topic that was restored under another name

**State:** fixed.
**Test:** `UndeleteTest.keepsTransactionsAndPositionsApartFromANewTopicOfTheSameName`, `DeletionTransitionsTest.aRenamedTopicGivesUpItsId`

**Found by** the final independent check, before any release. After `undelete orders --as orders-old`, an idle Java producer still knew the old topic id, and its acknowledged writes
to the new `orders` were stored in `orders-old`.

**Fix.** A renamed topic gets a new id, so the old one is unknown and the client refreshes its metadata. A fetch session that still has the old id ends. Consumer offsets
move to the new id. Share groups know a topic only by its id, so they start anew.
