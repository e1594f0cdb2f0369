# Which brokers a remote check expects

## Problem

`status --check --wait 600` is the gate of a rolling restart, and passed although each restarted broker had exited ([newcomer-2](../bugs/newcomer-2-status-passes-without-brokers.md)).
The controllers see the same for a failed restart and a retirement: SIGTERM, a drain, and silence.

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| Report every drained broker | Fails after each scale-in. The leader forgets it after 300 s, so a wait of 600 s passes anyway |
| Keep a stopped broker until `tidelog drain` retires it | Kubernetes and cloud autoscalers retire by SIGTERM. A fenced broker that stays listed also blocks `confirm-time` and `scale` |
| An option with the expected count | The documented command would stay wrong |
| Expect `autoscale.min.brokers` | Its default of 3 would fail every cluster of one or two brokers |
| Expect what the load and that minimum need, but no more than the cluster has ever had | Chosen. No loop of restarts can take the fleet below its need, and an automatic scale-in never goes there |

The largest count is an entry of the state, which the leader writes only before it forgets a broker. Earlier releases keep an unknown entry, so it needs no feature level.

## Cost

A remote cluster that shrinks below 3 brokers fails the check until the setting is lowered. A local cluster knows its processes and is unaffected.
