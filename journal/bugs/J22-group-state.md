# J22: a move of 48 MiB of group state delays other clients

**Found by** the measurement of [the largest partition](../decisions/group-state-limits.md#the-largest-partition), in which another client waited for 76 to 453 ms. This part of J22 stays open.

**Cause.** The state is one value in the transfer and one record in the state ring, so the log thread handles it in a few long tasks. These are their CPU times for 630,000 offsets,
from three runs of the classes alone, with ZGC on a busy machine:

| Step | Current | With the attempt |
|---|---|---|
| Encode | 36 to 197 ms | 89 to 179 ms |
| Decode, and copy off the heap | 85 to 170 ms | 67 to 153 ms |
| Build the hash index, at the first commit | 167 to 203 ms | 42 to 105 ms |

**Attempt.** The index was built without comparing keys, which are distinct. It was not kept, because it cannot shorten the other steps, and the longest step sets the delay.

**Not tried.** A worker could encode and decode the transfer, but each rotation of the state ring also copies the live state in one task. Removing the delay needs snapshots in parts, in both the
handoff and the stored format.

**Test.** None, because only a timed test could show it.
