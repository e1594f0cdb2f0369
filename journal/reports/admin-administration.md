# Findings of `admin` at 8f42828f

These are the parts of the report whose scripts are here. `index.tsv` has their states. The suggested fixes are untested.

## admin-8: a controller that is replaced at a new address can lead while no broker reaches it

- **Kind:** hang. **Promise:** C4 ("also at a new address, without affecting clients"), W10.
- **Trigger:** default settings and the documented replacement at a new address. After step 3, and before the brokers restart with the new list, the leader pauses for 3 s. The successor won 3 of 4 such elections.
- **Expected:** clients continue. **Got:** CreateTopics still times out 90 s later, while `quorum status` exits with 0. In one run that went on to the procedure's next step, a broker needed 120 s to exit on SIGTERM instead of 4 s. By reading, no takeover or upload can commit either.
- **Repeated:** 2 of 2. **Control** (no pause): the topic is created at once.
- **Cause:** controller-client `RpcControllerClient.java:68,211` uses only the addresses of its settings. A leader steps down for an unreachable mirror (controller `mirror/MirrorLeader.java:121`), but not because no broker reaches it.
- **Suggested fix:** a follower returns the leader's address in its answer to `AWAIT_LEADER_TERM`, and the client polls that address too.
- **Script:** `admin/successor_unreachable_by_brokers.py`.
