# Blind diagnosis and the guides, followed by a newcomer (0.4.0)

The tester was a model that wrote none of Tidelog and read no product source. It used the manual, `--help`, the command line, the console and the metrics.
The machine had 32 cores and a load average of 100 to 280, so the times below are no benchmarks. Each step ran once. Ports were moved to 13000-13999.

## Blind diagnosis (commit 436b10d8)

The local cluster had three brokers, controllers and volume services, and SCRAM. Six librdkafka 2.14 producers and four groups of two consumers shared
`User:apps`, and wrote about 0.5 MB/s to six topics. A script drew the order of five faults and their targets, and stored them in a file that the tester
read only after writing down the fifth diagnosis. Each fault ended when the next began. The tester waited 30 s after each injection, and then ran `tidelog status`.

| Order | Injected fault | The new finding of `status` | Printed after | Written down after | Further command | Verdict |
|---|---|---|---|---|---|---|
| 1 | The object service is stopped for 1.5 s of every 1.65 s | The store is slow: 9 of 12 requests took over 500 ms | 38 s | 51 s | `top latency`, `clients`, `groups` | Correct |
| 2 | One of four users shortens the retention of one of six topics | `payments`, default to 840000, by `User:alice` | 35 s | 38 s | None | Correct |
| 3 | One member of one of four groups closes and rejoins every 7 s | `archive` rebalanced 7 times; `archive-1` left | 37 s | 41 s | None; `top groups archive` confirmed it | Correct |
| 4 | One of three volume services is stopped for 300 ms of each second | Writes to service 1 stalled for 11.3 s of 35.4 s, up to 336 ms | 37 s | 56 s | `top latency`, `clients` | Correct |
| 5 | One of six producers sends 20 times its rate | `batch` of `User:apps` has 73% of the bytes | 37 s | About 75 s | `top clients` | Correct |

No finding named a wrong part. The console showed the findings of faults 2 to 5, and the brokers' metrics agreed with those of faults 3 to 5.
The quota that the last finding suggests lowered that client from 1.2 to 0.1 MB/s. `audit` showed the retention change and a refused login.

The tester knew the five kinds of fault, so the last kind followed by elimination, but its target did not. There was one object service, and the faults were strong.
Weaker or simultaneous faults, a WAL with one replica, a slow broker and Java clients were not tried. The console was viewed once, after the diagnoses.

## Product defects

| Defect | State |
|---|---|
| A remote `status --check --wait 120` exited with 1 after 15 to 30 s while no controller led, as in step 3 of Three plain machines right after the start. Seen twice | Fixed in 1b1dd7fa. On 357ecb24, `--wait 40` without controllers took 48 s |
| `status` did not print the kinds of findings, by which Troubleshooting is indexed | Fixed in 1a312013, and seen on 357ecb24 |
| `RETENTION_CHANGED` remains after `undelete` has restored the retention | It remains; its advice now says "that you have not undone yet" |
| At a width of 1,400 pixels, the console clips the last column of "Traffic between zones" | Reported, and not checked again |

## README

| Start | Steps | Result |
|---|---|---|
| Fresh clone, 1cc0b3d1 | `up --volume-services 3`, the kcat commands, `bench` | Ready after 83 s with the build, from a filled Maven cache. 3,388 records verified |
| Archive, da247cfe | `optimize`, and the same | 6,727 records verified; `inspect-wal` lists three volumes for each WAL |
| Clone, 357ecb24 | `demo`, and the README's three commands for a replicated cluster | 58,618 and 39,033 records verified |

Before 357ecb24 the README had no command for a replicated cluster, so the first two rows took the option from `up --help`. The archive has the same README,
which asks for Maven; its `./tidelog test` and `./tidelog archive` are unknown commands there.

## Guides

Everything in the second column behaved as its page says, except `status --wait`. Kafka's tools were the classes of 4.4.0, started without their shell scripts.

| Guide | Run | Not run |
|---|---|---|
| Undo a deletion | A topic with `--as`, a shortened retention, DeleteRecords, `--purge`, `delete.topic.enable`. Records were counted | `--id`, group positions, transactions, the end of the grace period |
| Share groups | The three commands, the lag metric, `--delete` | Releases, locks, failures, limits |
| Settings without a restart | The example, `--describe`, `--delete-config`, an invalid value; a raised `autoscale.min.brokers` started a broker | The effects of the other settings |
| Operations | `move`, `drain`, `scale`, `restart` of a broker, a controller and all volume services, `fault object-service`, `status --check`, `console`, `history verify`, `finish-upgrade` on a new cluster | Upgrades, `drain --cancel`, ZGC, Prometheus |
| Scaling | From 3 to 4 to 2 brokers without load; `--autoscale` | Scaling by load, capacity limits, measurements |
| Controllers | Replacing a disk, the recovery gate and `open-gate`, a local restore after the loss of all disks | New addresses, `--accept-data-loss`, mirror faults |
| Readers | One reader; kcat consumed 100 records through it | Groups, failures, measurements |
| Security | The example, an allowed and two denied requests, the audit log | Client certificates, OAuth, listeners, revocation |
| Three plain machines | Step 1 with loopback addresses, 1.5 GiB for each broker, WALs of 256 MiB and the bundled object service; the units' commands; step 3 at 1 MB/s with one machine's processes killed (29,560 records verified); its return with empty directories | systemd, the installation as root, a real power loss |
| Volume service | `volumes list`, `replace` without load, a refused `drain` and `declare-lost` | Full disks, injected faults |
| Migration | From one Kafka 4.4 broker with one partition and kcat: `create`, `status`, a relayed write, a group's move, `rollback`, `promote`, `delete` | Security, transactions, compaction, `--force` |
| Kubernetes | `helm template` with the guide's values and volume services | Any cluster |

Ceph, Iceberg tables, A second site, Object store outages, Sizing and Volumes were only read, and so was most of Load generator. `./tidelog test` was not run.
A script found no broken link or anchor in the README, the changelog or the manual.

## Corrections to the guides

| Page | Fault |
|---|---|
| Operations | It omitted `up --volume-services`. Readers links there for "feature level 2", which the page did not name |
| Readers | The example's first command stayed in the foreground, so its second never ran |
| Troubleshooting | "Only once a second one is slow" read as a rate |
| Controllers | "They" referred to requests instead of volumes, and the sentence on what a restore waits for was garbled |
| A second site | The restore's `--into /var/lib/tidelog` is not the controller's directory of Three plain machines |
| Undo a deletion | `--controllers` alone does not reach a secured cluster. A renamed topic does not keep its id. `status` counts a deleted topic's partitions for each broker, but not in its total |
| Load generator | It did not say that a successful run deletes its topics, which then stay for the grace period |
| Scaling | The sentence on the coordinators' capacity was hard to parse |
