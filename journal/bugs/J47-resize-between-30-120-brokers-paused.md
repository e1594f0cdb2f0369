# J47: a resize between 30 and 120 brokers paused writes for 6.4 s

**State:** open. Tried; each has a file in this directory.
**Expected-to-fail test:** None: speed figures, or not reproduced. The README names their commands

**Found by** the [measurement of that resize](../decisions/resizing.md) for release 0.1.0. **It was not reproduced, and stays open.**

**What I ran.** Two cycles at about a quarter of that size, with the same partitions per broker and the fixes of [core-7](core-7-moving-partitions-stay-paused-while-controllers.md) and [J7](J7-kill-beside-20-drains-stalled-clients.md). I did not run
120 brokers, because other jobs kept the 32 cores at a load average of 50 to 100.

```sh
tidelog failover-bench resize --dir DIR --runs 2 --brokers 8 --peak-brokers 32 --set cache.hot.bytes=268435456 \
  -- --partitions 10667 --rate 13 --warmup 10
```

Growing was balanced after 28 and 33 s, and shrinking after 14 s. Writes paused for at most 1.1 s and consumers for 1.2 s. No volume stalled, and every record was verified.

**What I only read.**

- The volume service syncs a volume's state file on the scheduler that also admits every volume's writes (`VolumeDevice.saveState`). A slow sync during a drain's detachments would stall all volumes at once,
  as was seen. That is still unproven. It concerns only the stand-in service, whose disk also took the drain's uploads, and I did not change it.
- The consumers' pauses of 1.1 to 3.7 s fit the wait that J7 removes. I did not compare a resize with and without that fix.
