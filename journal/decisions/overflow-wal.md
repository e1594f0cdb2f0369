# Surviving an hour without the object store

## Problem

A WAL of 4 GiB filled after 90 s at 25 MB/s ([J51](../bugs/J51-full-budgets-block-clients.md)). An hour at 33 MB/s is 119 GB for each broker.

## Options

Only the last was built, so the others have estimates.

| Option | Assessment |
|---|---|
| A default WAL of 256 GiB | A ring writes all its blocks in time, so every broker would always take that space, three times over |
| The same, with discards behind the upload | Free on sparse files, but not on EBS. A full disk would fail writes instead of delaying producers |
| A chain of ordinary WALs | 40 attachments for an hour, of a host's 27 |
| One large successor, and an ordinary one afterwards | Chosen. It is the replacement that restores replicas, so the fence, the handoff and their models are unchanged. It needs the volume API during the outage |

## Decisions

| Question | Choice and reason |
|---|---|
| When? | A stalled flush and a half-full WAL. Fullness alone would hide backpressure from a writer that is faster than the uploads, and fill the disks. At 33 MB/s, the second half lasts 40 s, and a volume takes 3 to 6 s |
| How large? | An equal share of the free disk space, chosen once. The first plan had brokers poll the free space, which is pointless where the service preallocates |
| Segments? | At most 16 MiB. With 64 MiB, a takeover reads 192 MiB from each replica onto the heap. With 8 MiB, the run lists of 1,333 partitions take up to 120 MB in an hour |
| Long run lists? | The log thread decoded a list from its start for each read, and copied it after each flush. It now has an entry point every 2 KiB, and is copied when half is garbage |
| When to return? | After the backlog. The first plan was to return at once, so that new records are uploaded from the cache and compressed. But the controller cannot index extents behind a gap: 30 brokers would leave an estimated 4 million in its state, and each commit decodes those of its partitions |
| The state ring? | Still a quarter. A smaller one would save a fifth of the space, but every limit that is derived from it would need a second formula |

A recoverer that removed no tail for 120 s was replaced, which a long backlog would have triggered again and again. A flush now counts as progress.

## Attachments

Each takeover leaves a WAL attached until its upload ([fleet-11](../bugs/fleet-11-takeovers-stopped-after-about-20-one.md)). Copying small backlogs into another WAL would keep them readable, but needs a
new kind of tail transfer. Detaching the oldest needs one command, whose effect equals the failure of its recoverer. It is the last resort, so nothing changes below about 20 takeovers for each host.

The simulation's seeds with a long outage found the same limit in [the mirror](../bugs/overflow-1-retired-mirror-sets-use-up-attachments.md).
