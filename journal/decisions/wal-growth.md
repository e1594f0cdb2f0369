# A full WAL grows through a successor

## Problem

A WAL accepts partition state up to a third of its state ring. A takeover beyond that left partitions or coordinators offline until an operator added brokers
([capacity-2](../bugs/capacity-2-coordinators-stay-offline-although-state-ring.md), [capacity-4](../bugs/capacity-4-broker-accepts-more-offsets-than-recover.md)).

## Options

| Option | Verdict |
|---|---|
| A reserve for coordinators above the third | Built earlier and undone: the ring could no longer rotate |
| A reserve below the third | Not built. It would spare coordinators the wait for a successor, but delay user partitions in every takeover that nearly fills a ring, and keep them offline where WALs cannot grow |
| Grow when the leader's estimate exceeds the fleet's capacity | Not built. After a full restart the leader has no sizes, and it cannot see that one transfer is too large |
| Grow when a broker reports a refusal during a takeover | Chosen. It reuses the successors that restore replicas, and changes no format |

The successor has twice the size, or enough for an even share of the estimated state, so that a takeover does not fill it before its predecessor has moved in.
The limit of four times bounds the disk that a fleet can take by itself. It is a choice, not a measurement.

The size is not stored. After a restart, a broker begins at `wal.capacity.bytes` and grows again. Refused moves and drains cause no growth, since their partitions are served.
