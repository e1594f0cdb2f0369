# overload-5: an election resets the desired broker count to the fleet's size

**State:** open.
**Expected-to-fail test:** `AutoscalerTest.keepsTheDesiredCountOfAGrowingFleetAcrossAnElection`

**Found by** an independent tester. Three brokers had a load that needs eight. After the leader's kill, `tidelog_controller_desired_brokers` fell to 3 for 4 s, in 2 of 2 runs.
In a third run, on saturated cores, the provisioner was called with 2 instead of 5. A scaler may so remove brokers that are starting.

**Cause.** The count is not stored, and a new leader's `Autoscaler` starts at the number of active brokers.

No fix has been tried. The leader could store the count, or publish none until every broker has reported.
