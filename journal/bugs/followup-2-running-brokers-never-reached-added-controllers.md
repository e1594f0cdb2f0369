# followup-2: running brokers never reached added controllers after a restore to one

**Found by** the independent check of the fix of [lifecycle-2](lifecycle-2-running-brokers-never-reached-controllers-restore.md). Once an added controller led, a killed broker's partitions stayed offline.

**Cause.** `SuccessorAddresses` compared a new list with the removed controllers' addresses too.

**Fix.** It also adopts a list that mostly matches the last adopted one. DescribeQuorum, which also listed the removed controllers, takes the list on which all responding ones agree.

**Tests.** `SuccessorAddressesTest.followsAQuorumThatShrinksAndGrows` and `findings/followup/quorum_shrinks_then_grows.py`.
