# operator-22: another cluster's controller directory stopped the quorum

**Found by** the independent test of the operator's tools. That controller had the highest term, won the election and never served.

**Cause.** The recovery gate took any peer's last entry as its floor.

**Fix.** A data directory stores its cluster id, and the gate's reports carry it (`ForeignPeers`). A majority of one cluster takes a foreign peer for an empty one.
The foreign controller's gate never opens, so it neither votes nor accepts entries, and its files stay intact.

**Cost.** A new file, `cluster-id`, which the previous release ignores. A directory of that release has an id only if it has a snapshot, as after a clean stop.

**Test.** `RaftMemberTest.electsALeaderBesideTheDiskOfAnotherCluster`.
