# Cluster time

## Problem

A broker that started 13 minutes ahead deleted half of a topic with 10 minutes of retention, on partitions that it did
not own, because a job used the clock of its worker. The only guard limited the wall clock to 0.1% above the monotonic
clock since the start. It trusted the start, and a clock that started a day behind needed 1,000 days to catch up.

## Options

| Option | One clock ahead | One clock behind | Verdict |
|---|---|---|---|
| The lower of the worker's and the leader's time | Safe | Stops retention | Rejected |
| The object store's `Date` header | One clock again | Likewise | Used only to sign requests |
| A time in the Raft log | Depends on its source | Likewise | An idle cluster would write forever, for no gain |
| The second earliest of all clocks | Safe unless all but one are ahead | Two of 120 set the time | Rejected: times are also stored, as in a tombstone's horizon, so a time that is too early deletes data once it is corrected |
| The lower median, in the leader's memory | Safe | Safe from three clocks | Chosen |

Every delay makes a report or an answer look earlier, which is safe for expiry but not for a stored time. The cluster
therefore now has [two bounds](../bugs/coordinators-3-one-clock-behind-expired-new-data.md).

## What the first version missed

The median alone was weaker than the old guard in one case: two of three clocks that step forward together. The
simulation's overlapping clock faults can do that, and so can a faulty time server. The time for expiry therefore also
stays below the latest clock that has not stepped forward in the last 5 to 10 minutes. A corrected clock still takes
effect at once, because another, steady clock confirms it.

A broker that is more than 15 minutes off could still have stopped retention, since S3 refuses its signatures. It now
signs with the store's time, and a failed job passes to the next broker.

The [stored time](stored-time.md) has replaced this design.
