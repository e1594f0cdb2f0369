# StoredTransactionTest sometimes took over 13 minutes

It did so in about one run of three on a loaded machine. A flush that holds only a marker is staged, and a broker's only staged object is not merged.
The index then folds past it only after 64 further extents, as designed, so the test wrote 500 offsets instead of 60. It reads from each of them,
and paused for 50 ms after every Fetch of one extent.

The test now polls again at once while the consumer advances. Its workload and assertions are unchanged. With 500 offsets forced, it takes 63 s.
