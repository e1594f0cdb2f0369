# Real volume back ends

`BlockVolume` had five NVMe commands and a report with host ids. Ceph has no such commands and SCSI reports no hosts, so the
interface is now `reserveVolume(epoch)`. Both native back ends make blocking calls on threads. Asynchronous submission was not
built, since a WAL issues only about 1,000 operations a second.

## Ceph

| Way to fence | Result |
|---|---|
| RBD's exclusive lock | Rejected. It has no epoch, so a stale recoverer can break its successor's lock |
| Epochs in image metadata | Rejected without a trial. An update notifies all watchers, and the paused writer is one |
| Epochs as attributes of a separate object, and the blocklist | Chosen |

The fence block alone has a gap on Ceph. An image can be removed under a paused client, and a read of a missing object
returns zeros instead of an error. Once the blocklist entry has expired, that writer would confirm again. The fence read
therefore includes a label in the same object.

Start-up first only listed the pool. A read-only user therefore started, and a user without the monitors' `profile rbd` would have
failed only at the first takeover. Start-up now also removes an object that does not exist, and blocklists an address that cannot be
parsed. Ceph checks the permission first in both cases, so the error code tells whether the user has it, and nothing changes.

## Reusing a fixed pool

A device may be reused only when no former writer can still write to it, and only one controller may allocate it. The devices
offer no compare-and-swap.

| Option | Result |
|---|---|
| The controller writes an owner label on each device | A deposed leader's late write replaces the label of a live WAL. A reservation also blocks that write |
| Each host reports on the device itself | A fenced host cannot write there |
| Raft allocates, and brokers report by RPC | Needs a tombstone on each host against late opens, and does not serve volumes that exist before the quorum does |
| A catalog device with one slot per host | Chosen. A host writes its slot and then reads the others, and `O_EXCL` admits one process per host |

My first slot design wrote two copies alternately. A slow reader could then see the older copy intact and the newer one torn by
a later write, and miss a completed update. Each update now writes both. `DevicePoolTest` pauses an allocator and an opener
before each of their transfers.

Three guests are not needed to test three hosts. One guest with three iSCSI sessions, or three NVMe host ids, has the same
reservation behavior and is ready in 7 to 13 s without KVM.

## EC2

The mock is ours. It checks the encoding of requests and our own logic, not AWS. All waiting calls
share one DescribeVolumes per second; a poll for each would send 270 a second while 90 brokers join.

The first mock was written from memory, and agreed with the manager because both had the same author. I then compared it with the API
reference's list of error codes and its pages on CreateVolume's sizes and DetachVolume, the user guide on Multi-Attach and device names, and
the source of AWS's EBS CSI driver. The reference does not say which action returns which code, nor which error wins if several apply.

| Behavior | Source | Our manager before |
|---|---|---|
| An io2 volume has at least 4 GiB | Reference | Requested 3 GiB for a smaller WAL |
| A creation can fail after CreateVolume has succeeded. The token then gets `IdempotentParameterMismatch` for about 12 hours | CSI driver | Repeated that token forever, and accepted a volume in the state `error` |
| `InvalidInstanceID.NotFound` for an unknown instance | Reference | Failed such a detachment forever. `hasVolume` detached a fictitious instance, so `abandon-wal` could have failed |
| `IncorrectInstanceState`, `InvalidVolumeID.ZoneMismatch`, `MaxIOPSLimitExceeded` | Reference | Treated them as an outage, and kept such a standby |
| `IncorrectState` for attaching a volume that is being created | Reference | Correct |
| `IncorrectState` and `InvalidAttachment.NotFound` for a repeated detachment | Reference, CSI driver | Correct |
| `VolumeInUse`, `InvalidVolume.NotFound`, `InvalidVolume.ZoneMismatch`, `AttachmentLimitExceeded`, `AuthFailure`; `RequestLimitExceeded` as a server error | Reference | Correct |
| The names `/dev/xvd[b-c][a-z]`; `InvalidParameterValue` for a name in use; at most 1,000 IOPS per GiB | User guide, CSI driver | Correct |

The mock's codes for a volume that is too small, a token that is too long and a repeated attachment are my inference.
