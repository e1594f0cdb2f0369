# Finding causes from the outside

**Problem.** A volume service that paused 300 ms of each second, and a client that sent 39 MB/s under a shared principal, could not be identified. No log or metric had
rebalances or traffic between zones. All of this may cost the main job 1% of its CPU.

| Question | Options | Choice |
|---|---|---|
| What shows a pausing volume | The Produce stages; a percentile of each replica's writes; the time with a slow write pending | The last two. With three replicas, the quorum hid the pauses: none of 56,872 Produce requests took over 100 ms, but 4,376 of 20,482 writes to that service did. A writer issues fewer writes while it waits, so only the stalled time is independent of the load |
| Volume or broker | | A broker's own pause delays all its volumes, so a finding needs twice the stalled time of that broker's best one |
| Where to time writes | In the WAL's writers; a decorator of the host | The decorator, which covers every back end. It allocates for each commit, not for each request |
| Counting clients | A shared map or sketch on each request; plain fields of each connection | The fields. A thread sums them every 5 s. They replaced the principals' `LongAdder`s on the hot path |
| Reasons of rebalances | The requests' reason fields; comparing group epochs; the coordinator's log messages | The messages, since only they tell an expired session. Tests pin their wording |
| Recent values | Two scrapes by each caller; a window in each broker | The window, so that one `status` call answers at once |
| Findings as problems | | No. Thresholds on latency would fail `status --check` during rolling restarts and on busy hosts |

**A wrong guess.** PUT durations seemed to measure the store. But brokers pace uploads, flush only twice a minute at low load, and each process's first request is slow:
a healthy store was reported with 2 of 4 requests over 500 ms. The times now exclude the planned transfer, a finding needs more slow requests than there are nodes,
and `status` times an empty listing itself.

## Trials

Two brokers, three volume services and librdkafka clients, on a host with a load average of about 100. One `tidelog status` named each cause.

| Fault | Reported |
|---|---|
| A volume service stopped for 300 ms of each second | Its index and address, with 14.1 s of stalls in 39.5 s |
| 3.8 MB/s beside three producers of 0.1 MB/s, all with one principal | Its client id, with 92% of the produced bytes |
| `object.service.latency.ms=1200` | By the listing at once, and by the brokers' requests 50 s later |
| A consumer that exceeds `max.poll.interval.ms` | The group and the member that keeps leaving. librdkafka sends no reason |
| `retention.ms=168` | The topic, both values, the principal and the time |

## Cost

async-profiler on one broker with three volume services, for 25 s at 10 MB/s with light clients, on the same busy host. The share is that of the samples in the new code, without the Produce histograms that existed before.

| Shape | Samples | Share |
|---|---|---|
| `fleet` | 11,892 | 0.44% |
| `fanout` | 26,536 | 0.26% |

A comparison of `8cdca0634c` with its parent, on 32 idle cores with under 0.005 cores of steal time, **cannot resolve 1%.** A timeout ended it after three of four rounds, all verified.

```sh
./tidelog bench compare --a-launcher ../parent/tidelog --brokers 1 --a-volume-services 3 --b-volume-services 3 --in-memory \
  -- --client light --rate 25 --warmup 30 --duration 20
```

| Figure | Before | After | Ratio, with its 95% interval |
|---|---|---|---|
| Server CPU, s/GB | 23.42, 22.49, 22.00 | 23.50, 22.53, 23.04 | 1.017 (0.955 to 1.084) |
| Of that, the broker's mean | 16.21 | 16.62 | 1.025 (0.971 to 1.084) |
| Acknowledgement p99, ms | 12.74, 11.71, 11.84 | 12.80, 11.90, 11.90 | 1.009 (0.993 to 1.025) |

The limit of 1% therefore rests on the profile, which counts neither cache effects nor the contended writes that the change removed.
