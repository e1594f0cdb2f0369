# An hour of faults, and seven days of history

## The soak test

`./tidelog fault-test --profile soak --duration 3660 --rate 100` ran once, on `d57fd0fe` with the profile added, on 26 cores that other work overloaded.
Its latencies therefore mean nothing. It had 418 faults, 24,487 moves and 74 drains. The load's 19,670,954 records all reached three groups, and `history verify --read-data` found no problem.

```
Median by third of the run                  First       Second         Last      Maximum
volume-service-0 live heap                14.3 MB      14.4 MB      14.4 MB      14.5 MB
volume-service-0 direct memory           162.9 MB     184.6 MB     186.6 MB     186.8 MB
volume-service-0 resident memory         320.0 MB     341.7 MB     344.6 MB     351.0 MB
volume-service-0 threads                       94           94           94           94
volume-service-0 file descriptors             246          245          246          248
object-service-0 live heap                12.7 MB      12.8 MB      12.8 MB      13.0 MB
object-service-0 direct memory            13.0 MB      14.2 MB      18.4 MB      30.5 MB
object-service-0 resident memory         170.7 MB     172.3 MB     179.0 MB     191.3 MB
object-service-0 threads                       67           70           71          128
object-service-0 file descriptors             169          169          171          196
controller-0 live heap                    31.7 MB      34.4 MB      35.2 MB      43.8 MB
controller-0 direct memory                15.2 MB      16.4 MB      16.9 MB      16.9 MB
controller-0 resident memory             273.1 MB     284.3 MB     295.3 MB     324.0 MB
controller-0 threads                           54           52           54           57
controller-0 file descriptors                 170          169          169          171
broker-0 live heap                        47.7 MB      53.7 MB      52.4 MB      64.9 MB
broker-0 direct memory                   597.7 MB     806.5 MB     755.3 MB    1020.3 MB
broker-0 resident memory                1150.2 MB    1292.5 MB    1303.3 MB    1477.7 MB
broker-0 threads                              114          119          120          134
broker-0 file descriptors                     333          346          344          363
volumes                                        24           24           24           27
volumes on disk                         1021.7 MB     876.4 MB     949.3 MB    2065.6 MB
objects                                       371          574          737          794
bucket                                   750.6 MB     912.6 MB     998.3 MB    1138.9 MB
controller-0 disk                          6.0 MB       6.6 MB       6.5 MB      10.6 MB
```

The controller's snapshot stayed between 214 and 345 KB from minute 25. Broker 0 restarted in minute 37, so its last third is that of a younger process.

| Violation | Cause |
|---|---|
| `NODE_CRASH` of a broker | [soak-1](../bugs/soak-1-idle-allocator-chunks-exhaust-direct-memory.md) |
| `NODE_CRASH` of a volume service | [soak-2](../bugs/soak-2-volume-service-halts-during-its-stop.md) |
| `WRONG_COMMITTED_OFFSET`, 697,125 times | The profile's error. It kept offsets for 10 minutes, and five groups without members had committed 11 positions each only once, at second 27. The trace has exactly that many fetches without an offset, all of those positions and none before second 627. The profile now keeps the default |
| `RESOURCE_GROWTH` of objects | The recorded clients' records do not expire, and keep 7 to 10 objects of under 2.5 MB alive each minute. Objects younger than nine minutes stayed between 328 and 395, and only 53 were unreferenced at the end. The test now checks the unreferenced objects and the bytes, and only reports the total |

Those small objects arise when a flush has used its budget for staging, or a merge splits its output by retention. Retention bounds them, so they were left.

The only frequent error in the logs was "Could not delete offsets for deleted topics", from a shard that moved during a topic's deletion. Its next owner deletes those offsets, so it is now logged at DEBUG.
Kafka's `CoordinatorTimerImpl` still logs an error if a member's timeout falls into a move, seven times in this hour. The warnings that were read followed injected faults.

## Seven days

[History figures](../../docs/reference/history-figures.md#seven-days-of-history) has the results and the commands. Both targets used the default of 32 index shards, and neither needed a change of the product.

- The whole fleet cannot be simulated for a week: 24 minutes at 10 GB/s took 12 minutes of CPU. One full shard for a week would have taken four hours, and was abandoned.
- One broker's week has 1/120 of each usage table. At 10 GB/s a shard would have 1.7 million rows. A table of 1.4 million has 11 MB, and an index job's passes over it took 0.23 to 0.28 s.
- `bench/controller-scale.sh 100000 120 20` took 0.11 cores in its steady phase, with one flush per broker in 30 s. At 10 GB/s a broker flushes every 6.4 s, so at most 0.5 cores follow. Its longest task took 50 ms, and 156 ms at the start.
- At 10 GB/s, a flush is no larger, so more partitions are staged, and the bytes written rise from 1.02 to 1.15.

## The second soak test

The same command ran for an hour on `bb8b7465`, which has the fixes, undelete, the audit log and share groups, again on an overloaded machine.
It had 212 faults, 20,993 moves and 80 drains. All 19,706,532 records verified, the recorded clients had no violation, and no node crashed.

**It failed one check: the controller's snapshot kept growing.** Deletions now stay pending for six hours, and the audit log fills up to its bound, but neither was confirmed as the cause.
The broker's direct memory passed its check, but peaked at 94% of its limit, so [soak-1](../bugs/soak-1-idle-allocator-chunks-exhaust-direct-memory.md) stays open.

```
Median by third of the run                  First       Second         Last      Maximum
volume-service-0 live heap               14.44 MB     14.55 MB     14.65 MB     14.69 MB
volume-service-0 direct memory          154.64 MB    181.63 MB    185.66 MB    186.73 MB
volume-service-0 resident memory        312.93 MB    342.12 MB    344.87 MB    353.82 MB
volume-service-0 threads                       94           94           94           95
volume-service-0 file descriptors             247          248          248          249
object-service-0 live heap               12.78 MB     12.79 MB     12.86 MB     13.03 MB
object-service-0 direct memory           13.60 MB     14.12 MB     14.62 MB     15.73 MB
object-service-0 resident memory        176.53 MB    174.95 MB    174.43 MB    181.56 MB
object-service-0 threads                      112          111          114          127
object-service-0 file descriptors             172          170          171          193
controller-0 live heap                   33.12 MB     39.19 MB     48.00 MB     57.98 MB
controller-0 direct memory               14.71 MB     14.97 MB     15.23 MB     15.23 MB
controller-0 resident memory            249.98 MB    286.93 MB    328.56 MB    344.85 MB
controller-0 threads                           53           52           50           57
controller-0 file descriptors                 171          171          171          173
broker-0 live heap                       49.99 MB     52.70 MB     59.84 MB     98.24 MB
broker-0 direct memory                  645.23 MB    776.07 MB    831.23 MB   1061.98 MB
broker-0 resident memory               1258.25 MB   1521.68 MB   1575.44 MB   1640.87 MB
broker-0 threads                              121          124          124          135
broker-0 file descriptors                     357          341          351          372
volumes                                        24           24           24           27
volumes on disk                        1816.90 MB   1743.00 MB   1774.56 MB   2818.85 MB
objects                                       331          554          792          881
unreferenced objects                          101          118          132          153
bucket                                  670.19 MB    832.17 MB    929.06 MB   1024.85 MB
controller-0 disk                         6.39 MB      9.65 MB     12.79 MB     17.28 MB
controller-0 snapshot                     0.61 MB      1.93 MB      3.24 MB      3.72 MB
```
