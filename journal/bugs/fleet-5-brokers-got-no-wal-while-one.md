# fleet-5, operator-10: brokers got no WAL while one of two volume services was down

- **Found by** the independent tests of the fleet and of the operator's tools (`findings/fleet/volume-service-outage-leaves-no-wal`,
  `findings/operator/wal_waits_for_dead_volume_service.py`).
- **Symptom:** after 120 s some brokers still had no WAL. In one run no partition accepted a write.
- **Causes:** `NodeSelector` bound a client token to one node forever, and ignored avoided services without zones. Spares on the dead service
  were used first. If all WALs were there, their stalls counted as an overload of the fleet, so none was retired. One dead node also failed
  every listing, which stopped all audits.
- **Fix:** a listing returns what the answering nodes have, and records which nodes answered. A token leaves a node that did not. The leader
  releases that node's spares, and retires its WALs that are not yet open or whose writers report a stall. The leader's own observation
  retires no open WAL, since only its link may have failed. A failed WAL makes its service avoided, as a slow one does, also without zones.
  A volume that a token has created on two nodes is deleted by the audit once its WAL is removed.
- **Cost:** even a short outage moves a service's WALs to the others, across zones if necessary, and they stay there until they are replaced.
- **Tests:** `VolumeProvisioningTest.replacesEveryWalOfAnUnavailableService` and `replacesAFailedWalOnAnotherService`, and `NodeSelectorTest`.
  Its `leavesTheZoneOnlyIfItHasNoUsableNode` expected half of the volumes on avoided nodes, which was the bug; it now expects none there.

`VolumeServiceNodeTest` required a listing to fail while one node is down. It now requires that the node is reported, and that its volumes are not taken for missing.
