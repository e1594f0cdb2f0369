# TLS on the Kafka port

**Problem.** Produce and Fetch over TLS must cost no more than Kafka's. Encryption runs on the network loop, and every
byte is encrypted once per consumer group.

## The engine

Three one-broker clusters ran at the same time on a shared 32-core machine at a load average near 60, so that all had
the same noise. The figure is the network loop's CPU time per GB produced, with three groups, over 12 s after 20 s of
warm-up. One run.

| Engine | bulk, 30 MB/s | fleet, 8 MB/s |
|---|---|---|
| No TLS | 8.5 s/GB | 30.5 s/GB |
| JDK 25 | 12.6 | 45.2 |
| BoringSSL (netty-tcnative) | 11.9 | 41.2 |

Two earlier runs, one after the other, gave the whole server 9.7 against 8.6 s/GB for bulk at 80 MB/s, and 28.5 against
25.7 for fleet at 25 MB/s. BoringSSL was chosen: it won all four pairs, by 5 to 12%, and Netty falls back to the JDK
where it does not load. The gain is smaller than expected, presumably because the JDK's AES-GCM is an intrinsic.

Not tried: driving the engine directly, so that it decrypts into the loop's shared buffer; larger writes per engine
call; kernel TLS. The table bounds their gain at about 30% of the loop's time.

A new connection with TLS and SASL PLAIN took 1.8 ms on the network loop and 2.4 ms on the handshake threads (1,500
connections, the same machine). A cache of verified passwords could remove only the second part, and was not built.

## Beside Kafka

`bench/tls-comparison.sh` ran for both systems at the same time, with three brokers each, on the same machine at load
averages of 40 to 130. Tidelog's CPU time is that of its brokers and controllers, plus its volume and object services.

| Shape, offered rate | Tidelog | Kafka 4.4 | Acknowledgement p99: Tidelog, Kafka |
|---|---|---|---|
| bulk, 45 MB/s | 23.3 + 8.4 s/GB | 34.8 s/GB | 0.58 s, 1.4 s |
| bulk, 45 MB/s | 24.6 + 10.9 | 74.6 | 0.21 s, 0.59 s |
| fleet, 24 MB/s | 53.8 + 21.6 | 89.7, at 18 MB/s | 1.3 s, 36 s |
| fleet, 15 MB/s | 75.6 + 38.6 | 165.0, at 12 MB/s | 0.33 s, 21 s |

These runs verified every record and settle little else. The machine was starved of CPU, Kafka fell behind on the fleet
shape, and its JIT compiler was probably still at work.

The comparison below was then made at commit cd96e0a on machines that ran nothing else, with 60 s of
warm-up. Eight cores were too few: on the fleet shape the Java clients alone took four to five. A run at 25 MB/s per
broker with spare cores is still missing.

## Runs for release 0.1.0

Three brokers, their services and the Java clients shared one 8-core AMD EPYC machine; Kafka 4.4 had replication factor
3, plaintext replication and no fsync. Each cell has two runs of 15 s, on two machines and in opposite order. CPU time is
per GB produced, with three consumer groups.

| Shape | System | CPU s/GB: brokers and controllers | With the volume and object services | Acknowledgement p99 | End-to-end p99 |
|---|---|---|---|---|---|
| fleet, 12 MB/s | Tidelog | 139, 146 | 196, 214 | 182, 352 ms | 230, 412 ms |
| | Kafka | 304, 284 | | 2.2, 8.9 s | 2.2, 8.5 s |
| bulk, 60 MB/s | Tidelog | 29, 31 | 42, 44 | 25, 41 ms | 31, 42 ms |
| | Kafka | 79, 75 | | 287, 477 ms | 360, 578 ms |

The machine's cores were saturated in every run except Tidelog's bulk runs, so the latencies show only which system
copes better, not what either achieves with spare cores. The cost per GB is high because the rates are low.
