# redundancy-1: the mirror was replaced onto one of three services

**State:** fixed.
**Test:** `MirrorReplicationTest.aReplacementDuringAnOutageOfTwoServicesSurvivesTheLossOfTheThird`, `aReplacementWaitsForAThirdServiceThatReturnsSoon`

The simulation found this once its disk faults also hit the mirror. It was never released.

A restart of a service starts a replacement, and after a power loss the services return one by one. `SetCreation` placed the new volumes by a single
listing. With one answer it put two volumes on that service, and the loss of its disk stopped the controllers. With two answers it created two volumes,
and one empty disk then made a restore fail.

With three failure domains, a replacement now repeats the listing: for 10 s until all three answer, and then until two do. It also ignores a volume in a domain
that the new set already has, which a fallback or a racing volume could cause. The current set stays in use meanwhile, so a mirror that fills while two of
three services are down stops decisions until one returns.

A generation's first set is placed as before. It has no predecessor, and a restore must work with one service.
