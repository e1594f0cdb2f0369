# J8: a replay raised the producers' p99 above 20 ms

**State:** open. Tried; each has a file in this directory.
**Expected-to-fail test:** None: speed figures, or not reproduced. The README names their commands

**Found by** the replay benchmark: 15.9, 20.4 and 27.9 ms, against 14 to 17 ms without a replay.

**Cause,** by reading. The limit on replays rose by 63% a second until over 1% of the Produce requests were delayed, and fell only in proportion
to the excess, so it settled where it raised the p99. It also sees only the latency inside the broker, and not the time for
which a request waits in its socket while the network thread sends cold records.

**Attempt.** Beside producers, the limit rises by 10% a second, to at most twice `history.read.min.bytes.per.second`. Any
100 ms in which over 1% of the requests are delayed halve it. The minimum stays at 96 MiB/s, because lagging consumers must
outpace the producers even if a slow volume is what delays those.

**Result.** Both commits ran alternately on an idle guest with 32 vCPUs, of which the broker had 4. The history was filled with `--rate 200 --duration 24`.

| Commit | p99 beside the replay, ms | Worst second's p99, ms | Replay, MB/s |
|---|---|---|---|
| `8f42828f` | 19.6, 17.7, 16.9 | 42, 48, 21 | 197, 261, 256 |
| `fada2820` | 17.4, 16.9, 18.9 | 39, 39, 69 | 194, 193, 196 |

All runs met 20 ms, those of the release too, so no gain is shown. After the attempt, the worst second was always the replay's third. The guest with 8 vCPUs, which showed the miss, was not used.

**Undone,** because it limited a broker that has producers to 192 MiB/s, and the documents promise 1 GiB/s.

**Since then.** G1 pauses of 23 to 77 ms explained the worst seconds, and [now take 3 to 16 ms](../decisions/slowest-requests.md#collector-pauses). The p99 beside a replay is
[13 to 15 ms](../../docs/reference/history-figures.md#producers-beside-a-replay) with 32 vCPUs. The bug stays open because the start of a process's first replay adds 2.3 to 2.9 ms,
probably while its code is compiled, and the guest with 8 vCPUs was not used again. Five lookups in all partitions had raised its p99 from 13.8 and 14.7 ms to 17.5 and 16.4.
