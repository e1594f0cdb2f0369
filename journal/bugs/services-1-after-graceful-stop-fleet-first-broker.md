# services-1: after a graceful stop of the fleet, the first broker took every partition

- **Found by** the independent check of the volume fixes (`findings/services/restart_after_graceful_stop.py`). A regression from [fleet-6](fleet-6-broker-died-during-scale-out-stayed.md).
- **Symptom:** one of seven brokers led all 3,500 partitions until the balancer moved them again.
- **Cause:** `RestartedWriters` recognized a restart by the number of writers without a WAL. The drains of a graceful stop leave one writer.
- **Fix:** it is also a restart if every partition has been in a revoked WAL at one time. The limit then applies until those takeovers end.
  In a scale-out, a surviving broker keeps its WAL.
- **Cost:** if every broker that has partitions dies during a scale-out, that counts as a restart. Partitions above the limit then wait up to 60 s
  for the new brokers, as in `8f42828f`.
- **Test:** `TakeoverSchedulingTest.limitsARestartedFleetWhosePartitionsWereInFewWals`.
