# The chart's defaults

## `SYS_PTRACE` for the watchdog

containerd's default seccomp profile allows `pidfd_getfd` only to a container with `SYS_PTRACE`. In a running pod, the broker had user
10001, `NoNewPrivs`, and empty permitted, effective and ambient sets. The capability was only in the bounding set, so no process can
obtain it, and the pod shares no process namespace. The watchdog did reset the connections of its stopped broker, which is process 1.

The default was still wrong in another way. In a namespace at the `baseline` level, `helm install` succeeded with a warning, and no broker
pod was ever created.

| Option | Outcome |
|---|---|
| On by default | No broker in such a namespace |
| Off by default | Installs everywhere, but some clients of a frozen broker wait 30 to 60 s |
| Follow the namespace's label, with Helm's `lookup` | Chosen, and checked against an API server for each level. It cannot see a cluster-wide policy |

## Zones on EBS

The chart spread every role over the zones, whatever the back end. With `ec2`, that would have left each of three brokers without a
standby, and two controllers without the mirror. All pods now have an affinity for one zone there. This was found by reading.

## Running it

The control plane, Ceph and the clients ran natively in one network namespace, and two nodes in QEMU guests on its bridge. Without
KVM, the pods were ready about four minutes after the nodes, and a rolling upgrade paused writes for up to 14 s on cold JVMs.
For ARM, a user namespace with its own `binfmt_misc` let buildah run the unchanged Dockerfile. `tidelog optimize` took about 15 minutes there.
