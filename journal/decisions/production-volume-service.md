# The volume service in production

## Problem

The only back end for plain disks was the emulator: 1.5 s to create a volume, attachments that hang, five calls a second, and an RPC that destroys volumes.
Its nodes were a list in every process's settings, so adding one restarted the cluster, and none could leave.

## Separating it from the emulator

| Option | Assessment |
|---|---|
| Zero all delay settings | The fault injection stays reachable, and a dozen settings must be right |
| `tidelog volume-service` without delays by default | Scripts that follow 0.3.0's docs would lose their faults, and their benchmarks would get faster for no reason |
| A second command | Two roles in status, metrics and the chart, for the same files and protocol |
| One core in `volume-service`, which the emulator wraps; `volume.emulation.enabled=false` starts it alone | Chosen. The simulation still runs the production classes. The units and the chart set it |

## A full disk

A WAL's replicas fill their disks at the same rate. With sparse files, all three fail the same write. The broker then needs a new WAL, which needs space, and the old WAL
frees its space only after its partitions have left. A recovery would also have to copy the last frames to a full disk.

| Option | Assessment |
|---|---|
| Refuse writes below a threshold | The same deadlock, earlier |
| Admit volumes by their summed capacities | Needs each file's allocated blocks, which Java does not report, and another program can still take the space |
| `fallocate` at creation | Chosen. A full disk then only refuses new volumes. It runs on a thread of its own, since all three services create at the same moment |

A takeover still replaces state files, for reservations and attachments. Creations leave 16 MiB free, and a reserve file of 4 MiB is deleted if such a write fails.

In one run on three ext4 loop devices, another program filled all three under load, and a broker was then killed and started again. The takeover and its new WAL succeeded,
`status` named each disk, and all 331,670 records were verified. That run did not need the reserve file, which only a unit test covers. No run had a disk that returns EIO.

## The list of services

| Option | Assessment |
|---|---|
| Reload the settings file | Every machine must be edited, and nothing records that a service is drained |
| Services register themselves | A controller needs the mirror's services before it can apply a registration, and a wrongly started service would join |
| The settings name the first services, and the state has the list once it was changed | Chosen. The mirror moves to a service only after the entry that adds it has taken effect, so a restart or a restore always knows the services of the set that it opens |

- The settings decide an address, or a cluster whose disks have moved could never start. An address that the state knows under another index is ignored: deleting a removed service from the
  settings is the obvious mistake, and would shift all later indexes.
- A restore at another site would have waited for the former site's added services, or used them. It is refused if its settings share no address with the list and omit an index.
  Discarding the list instead made a lossless restore differ from the state that it restores, which the simulation reported.
- A removed service answers NOT_FOUND inside the client. The existing cleanup then forgets the volumes of one that never returns, and no forced removal exists.
- `replace` adds and drains in one command. In two, a cluster of two services would switch to three replicas in between, and then refuse the drain.
- A WAL lasts as long as its broker, so an added service stayed empty. One WAL at a time now moves to it. This runs only after an operator has changed the list, so that a failure alone moves nothing back.

## Following the guide

Its three blocks ran as written, as root in four network and mount namespaces, against SeaweedFS 4.18. Only the endpoint, `cluster.allow.unencrypted` and a smaller WAL differed.
systemd did not run: `systemd-analyze verify` checked the units, and a script started their `ExecStart` as their user. One machine was then killed and rebuilt with empty disks, and a service was
replaced under load. All records were verified.
