# Recorded clients under faults of the replicated WAL

No completed scan lacked an acknowledged record, and no run showed a duplicate, a changed offset, a merged write of a fenced broker or a lost commit.
Two finds kept a cluster offline after damage to one disk. The tester, a model, wrote none of the product's code.

## Method

The scripts are in `findings/replicas`. `run LAUNCHER PORT DIRECTORY FAULT...` starts three zones, each with a broker,
a controller and a volume service, as separate processes with their own network namespaces. WALs have 256 MiB, and disks are on tmpfs.
The clients and the checker are those of `findings/record`: Java and librdkafka producers with idempotence and transactions,
four groups with commits, and single requests to former owners, at about 400 records a second and with a move every 3 s.
After each fault, every client must resume within 90 s, and `status --check --wait 60` must pass. A scan of all partitions and `history verify` end each run.

## Promises

| Promise | Source | Result |
|---|---|---|
| Acknowledged records keep their offsets, which are dense, ordered and without duplicates | B1, B2 | Held |
| A fenced broker's writes are never merged, also without reservations or commit streams | B3, W3, `formats.md` | Held |
| Consumers see only committed data, and positions and transactions survive | B4, W7, W8 | Held |
| A zone may lose its nodes and disks, and redundancy returns within 60 s of the replacement's start | `failover.md`, design goal | Held in all 9 losses |
| Every partition is writable within 3 s of that loss | Design goal | Not shown: see the times |
| One service may be paused, lost, empty, old or damaged, also with a broker, and no operator acts | `volumes.md` | Held, except replicas-1 |
| No acknowledgement takes over 100 ms while one service is paused or killed | Design goal | Not shown: see the times |
| All nodes may restart while one disk is empty, old or damaged | `formats.md` | Held, except replicas-1 and replicas-2 |
| Two faulty replicas cause no silent loss | Design goal | Held in 5 cases, of which two had an incomplete final scan. `formats.md` documents an exception, which was not run |
| A restore needs any two mirror volumes, and keeps everything | C10, `controllers.md` | Held in 3 restores |
| A rolling restart fails no send, and an upgrade from 0.3.0 rolls in any order | O10, C15 | Held, each in one random order |

## Runs

| Commit | Settings | Faults, in order | Result |
|---|---|---|---|
| `ca06ffe4` | | Each of the three zones lost with the leader, in turn. Crashes of all nodes with an old and an empty disk. A restore without one service | Held |
| `ca06ffe4` | No reservations | A paused service. An old, a damaged and an empty disk, each with a killed broker. A paused and an isolated broker. An old disk beside a paused and a lagging service. A service and a broker paused | Held |
| `ca06ffe4` | From 0.3.0 | Upgrade of all ten nodes, `finish-upgrade`, a zone's loss, a crash with an old disk | Held |
| `ca06ffe4` | No reservations, no streams | A paused and an isolated broker. Every block of a disk damaged. A crash with a damaged disk. A restore with an old disk. An empty disk beside a paused and a lagging service. Two empty disks | Nothing lost. The last needed `open-gate`, as documented |
| `ca06ffe4` | No reservations, `--bulk-clients`, 128 MiB, short attachment delays | Two running services damaged. Six rounds of `overlap`: disk faults beside kills, pauses, cuts and drains | Held |
| `ca06ffe4` | | A zone that drops all packets, with two further kills. A crash without one service, then `open-gate` and `declare-lost`. A killed and a paused service. A zone that returns with old disks | Held |
| `03122c85` | | A rolling restart. Two old disks with a broker. Two empty disks with a broker | The last was reported as a corrupt WAL, as documented. The final scan was incomplete |
| `03122c85` | No reservations, streams or watchdog | Twice `lost_fence`: a fenced broker resumes with two unfenced replicas. A truncated disk with a broker, and in a crash | replicas-2. No final scan |
| `f332fc11` | | A crash with every block of a disk damaged, and one with a truncated disk | The first recovered. replicas-2. The record was not checked |
| `f332fc11` | | A crash with damaged `.state` files | replicas-1. The record was not checked |
| `f332fc11` | Six brokers | A zone's loss | The record held. replicas-3 |
| `f332fc11` | No reservations or watchdog | `lost_fence`, a zone's loss, a restore with a damaged disk, a paused service, a crash with an old disk | Held |
| `4ff94b2c` | | Crashes with damaged `.state` files and with a truncated disk. A zone's loss | Held |
| `5e6f0a3d` | Six brokers | None | Held |

In each crash with a changed disk, another service had missed the last 0.7 s of writes.
The two runs with incomplete scans also had a librdkafka transaction that still waited at the end, and reports of "marker contradicts the outcome".
Each of those 170 reports had unread offsets between the record and the marker, so the checker had paired the record with a later transaction's marker.

`keyed_records.py` is the main job. Java and librdkafka producers send skewed keys to 120 partitions and three groups, on a local cluster with three volume services.
It grows from 3 to 6 brokers, kills a broker and a service, pauses another pair for 10 s, shrinks to 3, and restarts all services.
Each group received exactly the acknowledged records, in order, and committed the end offsets: 446,871 records on `03122c85`, and 433,081 on `4ff94b2c`.

## Finds

| Find | Runs | Control | Afterwards |
|---|---|---|---|
| [replicas-1](../bugs/replicas-1-damaged-volume-file-stopped-service.md): one damaged or missing file keeps a volume service from starting. After a crash of all nodes, the cluster stays offline | 3 of 3 starts of a lone service, and 1 of 1 with `crash:metadata:0` | The unchanged directory starts | Passed on `4ff94b2c` |
| [replicas-2](../bugs/replicas-2-one-unreadable-replica-blocks-restart.md): after a crash of all nodes, one disk with failing reads blocks the controllers and every recovery | 2 of 2 with `crash:truncated:1` | Changed bytes pass, as does truncation without the crash | Truncation passed on `4ff94b2c`. Other read errors remain open |
| [replicas-3](../bugs/replicas-3-status-check-fails-on-underused-cluster.md): `status --check` fails on a healthy cluster with spare brokers | 2 of 2 checks in one run | Three brokers pass | Passed on `5e6f0a3d` |

## Times

Other jobs shared the 32 cores, and the JVMs used only the first compiler tier, so these figures neither prove nor refute a limit.
Each is the slowest acknowledgement of a default Java or idempotent librdkafka producer, from the fault until `status --check` passed.

| Event | Seconds (load average) |
|---|---|
| No fault, just after the start | 0.19 (29), 0.41 (54), 3.4 (85) |
| One service paused | 0.14 (30), 0.16 (57), 1.5 (107) |
| One service killed | 0.23 (64) |
| A zone killed | 2.0 (34), 2.1 (53), 2.7 (59), 3.4 (68), 7.2 (91), 4.0 (115), 6.7 (121) |
| A zone drops all packets | librdkafka 1.9, Java 40 (53). The lost broker was a bootstrap address, a documented limit (X28) |
| Rolling restart, and rolling upgrade | 0.25 (31), and 3.6 (55) |

## Untried leads

- The later changes to the mirror, attachments and the recovery (`9d26ae6f`, `e41550f5`, `e17939cc`) were in no run.
- Real read errors, a full disk, and a power loss that drops unsynchronized writes. A kill on tmpfs drops none.
- Two old disks while the third replica lags. `formats.md` says that this loses frames with only a warning, which contradicts the goal of no silent loss.
- A rollback to 0.3.0, faults during the upgrade, five controllers, more than three services, and the fleet's load.
- A leader sometimes stepped down at a cluster's first start and after a zone's loss, "because controller N reaches the mirror and this one does not". That costs a second election.
- In two of six `overlap` rounds, `status --check` needed 23 and 31 s instead of 3 s. The cause was not examined.
- After one zone's loss, a default Java Admin client made no progress for 60 s while it reconnected to the dead broker. After two old disks, a Java acknowledgement took 27 s, possibly because of the next fault.

## Repetition on `9d1059ba`

Another model that wrote none of the code ran each of these once, at a load average of 53 to 83. The commit includes `e17939cc`. No later commit was tested.

| Run | Result |
|---|---|
| `zone_loss zone_loss crash:old:0 restore:volume-service-2` | Held: 113,953 send events and 156,734 read events. `status --check` passed after each fault, and `history verify` at the end |
| `keyed_records.py` | Held: each group received exactly the 470,751 acknowledged records |

After both zone losses, the default Java Admin client was the last to resume, after 61 and 62 s. That repeats the lead above and is within W10's 90 s. The cause was not examined.
