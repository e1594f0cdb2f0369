# J48: a takeover of 300,000 partitions takes over 5 s

**State:** fixed. [A takeover in a cluster of 400,000 partitions](../decisions/takeover-storms.md) takes 1.2 to 1.8 s for a broker with 33,000. One broker with 230,000 was not measured again.
**Expected-to-fail test:** None: speed figures, or not reproduced. The README names their commands

**Found by** the [measurement of takeovers](../decisions/following-standby.md#300000-idle-partitions). **This stays open, because only faster code would help.**

**What I ran.** One kill, at a load average of about 55 on 32 cores. A broker with the default memory holds 237,000 partitions, so it had 230,000.

```sh
tidelog failover-bench kill --dir DIR --runs 1 --set wal.capacity.bytes=17179869184 --idle-partitions 230000 --idle-on-victim \
  -- --rate 1 --partitions 600 --producers 2 --groups 1 --duration 25
```

The last partition was writable after 8.9 s. The clients of the 500 loaded partitions waited 2.6 s, and every record was verified.

**Cause.** The WAL was recovered 1.2 s after the fence. The handoffs then ran at 30,000 partitions a second, and the logs show no abort, timeout or replaced recoverer.
In each of those seconds, `schedstat` showed the recoverer's log thread running for 0.62 to 0.92 s, and after the first the leader's thread for 0.63 to 0.78 s. I found no wait to remove.
