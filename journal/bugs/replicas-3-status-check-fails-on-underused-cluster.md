# replicas-3: `status --check` failed on a healthy cluster with spare brokers

**State:** fixed.
**Test:** `HomePlannerTest.keepsHomeWithClientInTheFleetAndReportsIt`

**Found by** the [independent test of the replicated WAL](../reports/replicated-wal.md), on `f332fc11`.

**Trigger.** Six brokers have a light load, no fault and no `autoscale.*` setting. The recorder's own protocol client is connected to each of them.

**Effect.** `status --check --wait 60` exits with 1: "The load needs 3 brokers, but autoscaling keeps 6, because broker 5 is the home of connected clients."
The documented rolling restart of the volume services waits for that command.

**Script.** `findings/replicas/run LAUNCHER PORT DIRECTORY none --brokers 6`. The control has three brokers.

**Fix.** The sentence is a notice, which `--check` ignores.
