# Stored time

## Problem

Expiry followed a [vote of the wall clocks](cluster-time.md). A restart with every clock a year ahead deleted 6,400 of 6,400 records within 90 s.
A vote is also only as good as its count of machines, which three fixes had guessed from host ids, boot ids and boot times.

## Options

| Option | Verdict |
|---|---|
| Require a machine id | Fixes the count, but not a step of all clocks |
| Ask the object store's `Date` header | A bundled store shares the wrong clock |
| A stored time that always gains 10% towards the clocks | Under a lasting wrong step, it is 7 days ahead after 70 days, and then deletes each record at once |
| The same, but only towards clocks within an hour; otherwise an operator confirms | Chosen. One wrong step costs at most an hour, and short stops heal by themselves |

The time is a command of its own, every 10 s. A key-value entry would have needed no feature level, but each change sends all entries to every broker.
An idle cluster with a topic therefore now writes its log, and a backup every minute. An interval of 60 s was rejected because each full restart
would delay expiry by up to a minute, for ten minutes.

The leader reuses a result for 1 ms per 8 reports, so its work no longer grows with the square of the brokers. This was not measured.

## What failed

The seeded test of delays, elections and restarts (200 cases) found each of these.

- Nodes measure the time without a leader, and the next leader adopts it. The first version limited that by the wall clocks even if all of them were behind, and
  stamped up to 94 s early in 26 cases. A wrong guess was that the nodes carried the lowered expiry time instead of the stored one; changing that fixed only 2 others.
- The rate followed reports to which their possible delay had been added, and expiry was up to 81 ms early in 4 cases.

## The first time is an interval

The first version stored the median of the first clocks. That discarded the only evidence of a disagreement, so one wrong host could
expire data early or, once the right hosts had left, stamp it early ([clocks-1](../bugs/clocks-1-wrong-clock-at-creation.md), with three failed patches).

| Option | Verdict |
|---|---|
| Count machines by boot id, as 0.3.0 did | Rejected: containers defeated it twice |
| Expire nothing until all clocks agree | Rejected: one wrong clock among 120 would stop retention |
| Store both bounds, and intersect them with later readings | Chosen. All 400 seeded runs keep the true time inside, and end exact |

A reading narrows the interval if its clocks are on two machines, or are as many as at first and all nodes report. Readings over an hour
outside the interval are ignored, so a step of all clocks still needs `confirm-time`.

Narrowing before the adoption of the nodes' steady time failed 3 of 100 seeds: the interval's end still lacked the time without a leader, and stamps were up to 27 s early.
Letting the end grow with each step would avoid that too, but a few milliseconds of width could then follow a wrong step at the rate of the queries.

The cost: with three default host ids, one fast clock now sets `LogAppendTime` ahead until it is corrected. The two others may be one machine.

## What cannot be told apart

- Two fast nodes on one machine and a right one read the same as two right machines and a slow one. If that holds from the cluster's creation,
  and they have default host ids, the interval spans both, and `status` says so. Release 0.3.0 told these apart by boot ids.
- After a stop of over an hour, two clocks that disagree are both plausible. The later one stamps.
- Clocks that are slow by the length of the stop look right. What they stamp is safe until an operator confirms the step.

## Tombstones

A broker serves an index of up to 30 s of age after waiting 0.5 s for a leader, which notices only a silence of 5 s. Making the broker wait that long would stall
cold reads in every election. Every pass instead assumes such an outage, which keeps tombstones 35 s longer.
