# upgrade-1: different racks stall Java consumers during an upgrade

**State:** fixed.
**Test:** `RackOmissionTest.keepsRacksUntilTheUpgradeIsFinished`

**Found by** the final independent check. With `node.zone`, one upgraded broker beside two of 0.3.0, and a move every 2 s, default Java 4.4 consumers received nothing
for 38.6 s and logged 108,907 invalid fetch responses. Without zones, the longest delay was 0.3 s. Nothing was lost.

**Cause.** An upgraded broker omitted the racks from Metadata, and an earlier one sent them in its leader hints. The consumer then had two unequal nodes for one id, and sent two
fetches in one session, each of which invalidated the other.

**Fix.** Racks are omitted only from feature level 2, when no earlier broker runs. A Java consumer's cached Metadata still has racks for a while after `finish-upgrade`, so it
gets no leader hints in Fetch at all. It had them only for the few topics that [keep their epochs](../decisions/leader-epochs-of-consumers.md).
