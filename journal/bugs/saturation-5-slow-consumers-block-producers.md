# saturation-5: Six slow consumers block all producers

**State:** fixed.
**Test:** `UnsentResponseTest.copiesAnUnsentBatchBeforeItsSegmentIsEvicted`

**Found by** a tester of `d57fd0fe`. Six responses of 8 MB, read at 1.6 MB/s, delayed another topic's acknowledgements by up to 1.5 s.

**Cause.** An unsent batch of 16 KiB or more retained its segment of 8 MiB, so 48 MB of responses retained the whole hot cache, and appends waited.

**Fix.** The unsent rest of a batch is copied once its segment is in the older half of the cache. Connections are no longer closed for retaining segments.

**Script.** `saturation/slow-consumers-block-producers.py` of the bug reports: held in 2 of 2 runs on 8 cores. The slowest acknowledgements took 94 and 163 ms.
