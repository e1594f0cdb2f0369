# J25: three kinds of network fault were not detected

**State:** open. Partly fixed.
**Expected-to-fail test:** `PartialNetworkFaultTest.keepsABrokerEmptyThroughALongCutOfAMinority`

**Found by** reading the documented limits. `peer_cut_stalls_transaction.py` and `minority_client_cut.py` in `findings/limits` show the first two.

| Fault | Cause | Fix |
|---|---|---|
| A cut between two brokers | Each broker probed three peers, and a symptom needed most paths | `PeerPathProber` probes the others in rotation. `PeerCuts` selects one end of each cut, which stays evacuated while the cut lasts |
| A minority of client hosts cannot reach a broker | A symptom needed most hosts, and any request passed a trial | In `ClientPathDetector`, one unreachable host suffices, and trials await the hosts that were cut off |
| Round trips above 90 ms | That fixed time meant a fault of the whole network, which suspends all comparisons | `PeerPathBaselines` compares each path with its own minimum of the last 30 to 60 s |

**Limits on clients.** One host could now evacuate each broker in turn, as a majority of the hosts already could. `EvacuationBudget` allows
one broker an hour for a minority, and a third of the fleet for a majority while other hosts reach the broker. Only a broker that no sampled host
reaches is exempt.

**Cost.** A connection for each pair of brokers, and ten more probes per second and broker. A cut between distant ids is found within a rotation,
which takes 3 s for 30 brokers and 12 s for 120. One faulty client host can keep one broker evacuated.

**What stays open.** A host that cannot connect and a host that needs none of the broker's partitions cause the same reports. Awaiting it
forever would keep a healed broker empty forever, so the wait ends after 15 minutes, and a longer cut strands that host again. A cut between the
brokers of a fleet of two is a fault of all paths, for which nothing moves.

**An idea that was not built.** The wait could last while the host uses most other brokers, if each trial got other partitions, so that a healed broker would soon have one of the host's.
But the balancer never gives a hot or reassigned partition to a broker at 13% of its share. A host that uses only such partitions would keep a healed broker in trials for ever, with a takeover every 90 s.

**Tests.** `PartialNetworkFaultTest`, in which `keepsABrokerEmptyThroughALongCutOfAMinority` is expected to fail.
