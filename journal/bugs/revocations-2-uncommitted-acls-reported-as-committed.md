# revocations-2: "The change is committed" for ACLs that were not changed

**State:** fixed.
**Test:** `AccessChangeTest.storesDenialsAndGrantsAlthoughABrokerDelaysTheConfirmation`, `AccessChangeTest.commitsEveryPartOfALargeDeletionAlthoughABrokerDelaysTheConfirmation`

**Found by** the independent test of the fix of [J44](J44-deleted-user-kept-open-connections-five.md), which had caused it. No release has it.
While a WAL awaited its recovery, a CreateAcls with a DENY and an ALLOW ACL stored only the first, and a DeleteAcls left 3,901 of 16,000 ACLs. Both errors said that the change was committed.

**Cause.** These requests take several commands, and each command waited for all views. The first timeout skipped the other commands, and became their error.

**Fix.** A request commits all its commands, and then waits once, for the last version. The method that combined both steps is deleted.
Grants that do not fit keep their own error, and the denials beside them still wait.

**Cost.** The wait has its own 20 s after the last commit.
