# Where a WAL keeps partition state

## Problem

A takeover must not read the backlog, so the WAL needs checkpoints. At 30 brokers each has 1.3 million producer entries,
about 110 MB. Writing that as one record would hold up acknowledgements for over 200 ms at the volume's 500 MB/s.

## Options

Only the last was built.

1. **One checkpoint per segment.** Rejected for that pause.
2. **Small checkpoint records inside the data commits.** This was the plan. Recovery must then collect them from every
   segment of one rotation, either by reading the data between them or through a chain of pointers with one volume round
   trip each. Trimming couples the two as well: an idle partition's state holds back data, and a full data ring blocks the
   checkpoint that would free it. A checkpoint can also be durable beyond a hole, so it can be trusted only after the end is known.
3. **A second ring for state.** Recovery is one sequential read. The rings trim independently. A state record is submitted
   only after the data that it describes is durable, so any record that recovery finds is valid.

## Costs of the second ring

- A quarter of the volume: 3 GiB of a 4 GiB WAL holds data.
- 73 bytes per batch are written twice, which is 6% on 1 KiB batches. It adds about 12 writes a second at 25 MB/s.
- Recovery reads up to 2.5 times the state's size: the last complete rotation, the descriptors since, and a partial rotation.
  With 500 partitions and 1,000 producers that was 60 to 130 MB in the first runs, the largest part of a takeover.

## The confirming write

Under continuous load the next commit confirms the previous one. Otherwise a 4 KiB probe block is overwritten in place,
so an idle broker, which must write once a second to notice a fence, consumes no ring space. The probe holds only a lower
bound of the end, so a torn probe is harmless.

## Segment size

The plan had 32 MiB. Recovery reads the rest of the last segment and the following one, to check that no later frame covers the
hole; at 500 MB/s that would be up to 130 ms. With 8 MiB it is 33 ms. The segment is also the limit of a batch.
