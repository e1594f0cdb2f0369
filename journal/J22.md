# J22: other delays of a bystander

**Found by** the measurements of [request-limits.md](../docs/request-limits.md#measured-behavior). **Open.** These cases were not run
again, and no change was tried.

| Case | Delay | What is known |
|---|---|---|
| Six Produce requests of 65,536 valid batches | 182 ms | The log thread already appends them in slices of 4,096 |
| A move of 48 MiB of group state | 76 to 453 ms | One task of the log thread encodes the state, and one decodes it. That is computation, not a wait |
| 30,000 clients connect | 220 ms | Not traced |
| One safepoint | 181 ms | Seen once |

A test for these would be a speed target, so there is none.
