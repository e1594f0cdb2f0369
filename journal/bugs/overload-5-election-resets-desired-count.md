# overload-5: an election resets the desired broker count to the fleet's size

**State:** fixed.
**Test:** `AutoscalerTest.keepsTheDesiredCountOfAGrowingFleetAcrossAnElection`, `publishesARiseOnlyOnceTheNextLeaderWouldKnowIt`

**Found by** an independent tester. Three brokers had a load that needs eight. After the leader's kill, `tidelog_controller_desired_brokers` fell to 3 for 4 s, in 2 of 2 runs.
In a third run, on saturated cores, the provisioner was called with 2 instead of 5. A scaler may so remove brokers that are starting.

**Cause.** The count was not stored, and a new leader's `Autoscaler` started at the number of active brokers.

**Fix.** The leader stores the count in the entry `desired-brokers.v1`, and publishes a rise only once it is stored. A new leader starts at that count or at the fleet's size, whichever is larger.
Publishing no count until every broker has reported was rejected: the first reports lack the forecast and the demand of a killed broker, and the status has no value for an unknown count.

**Cost.** One decision for each change of the count, which resends the entries to the brokers. The provisioner gets a rise up to a second later. A cluster that restarts resumes at its former count, which then falls in the usual steps.

`DegradationTest` required that an overload of all brokers causes no update for the brokers. It now allows those that store this count, and no others.
