# Losing a zone on Ceph

The target is that writes resume within 15 s after one of three zones is destroyed. Each zone has a monitor, OSDs, an RGW, a
controller and brokers. `docs/guides/ceph.md` has the load and the final figures.

## What the time consists of

| Version | Where | Slowest acknowledgement |
|---|---|---|
| Only the OSDs' grace lowered to 5 s | Three network namespaces | 17.3 s |
| Also `mon_lease` and `mon_election_timeout` of 2 s, and shorter monitor and map timeouts in the clients | Six machines, two destroyed | 30.8 s, although every partition was writable after 10.6 s |
| Also Metadata delayed during the probe | Three or four machines | 8.7, 10.4 and 11.5 s |

I had assumed that the OSDs' grace was the only delay, because the earlier tests had one monitor. The monitors needed 10 s to notice
that their leader was gone and 5 s to elect another, and marked no OSD down meanwhile. They now need 5 to 6 s, in parallel with the
grace. The timeouts of the monitor session and of the client's map request were changed together with these, from their defaults
alone, so I do not know what each gains.

The controllers decide nothing until Ceph is back, since their mirror is on it. The takeovers then need 2 to 3 s.

## Three of six producers waited 30 s

The benchmark's longest pause per partition hid this, and the slowest acknowledgement showed it. A rebootstrap in Kafka's
`NetworkClient` closes the connections to the brokers of its current metadata only. A broker omitted the failed one from Metadata at the
fence, but requested the rebootstrap only after its probe, 100 to 500 ms later. A producer that refreshed in between kept its dead
connection. After a stall that is likely, because other partitions move at the same moment. Java clients' Metadata responses now wait for
the probe. I found the cause in the client's source and the brokers' logs, not in a client's log. None of 18 producers waited afterwards.

## librbd's scheduler

librbd by default holds a write back while another to the same object is in flight, in order to merge them. A WAL's consecutive
writes always share an object. Three brokers with each setting shared the same machines and Ceph, and took 15 MB/s in turn.

| `rbd_io_scheduler` | Acknowledgement p50, ms | p99, ms |
|---|---|---|
| `simple` | 32.4, 28.0, 32.4 | 127, 90, 70 |
| `none` (chosen) | 20.5, 27.5, 24.2 | 74, 94, 45 |

My first benchmark used Java clients, which saturated their machine: p50 65 ms at 6 MB/s, and 95 ms at 30 MB/s with two stalled
writes of over 1.5 s. With light clients and the default scheduler it was 48 and 61 ms, at a time when Ceph alone took 17 to 22 ms per write.

## Pauses of commits in the fault test

An earlier fault test on Ceph had shown a pause of 18 s. I repeated it with 151 faults, and listed every gap between a group's successful
commits. Six rounds had gaps of 13 to 31 s, and once 42 s for the librdkafka 2.0.2 group. Each began during the round's faults, which last
about 14 s and include restores. The Java groups committed again at most 9 s after the last fault was healed.

I traced the longest of those 9 s, after a restore with all brokers killed: 2.5 s for the JVMs to start, 2.7 s until a controller led,
2.5 s for three takeovers and 1.3 s for the clients. No step waited for a timeout of Ceph. The librdkafka group needed up to 19 s more than
the Java groups, which I did not trace. Ceph's only visible timeout is that an image cannot be removed for 30 s after its client has died.
