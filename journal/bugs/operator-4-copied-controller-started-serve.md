# operator-4: a copied controller started to serve

## Finding

The independent test of the operator's tools paused a live controller for 3 s while a copy of its directory waited. Both then
served, and a restore lacked a topic.

## Cause

The copy passed its check after one second without a heartbeat, and a serving leader never looked for a second one.

## Fix

A leader that sees five successive heartbeats while all its peers deny leading refuses for the rest of its term. Asking the
peers keeps a deposed leader of the same quorum from causing that. A copy that starts during the pause cannot be told from a
restart, so it takes the mirror over with a claim (`J13.md`). The original leader reads that claim before its next write, or
within 250 ms if idle, and stops serving.

## Cost

See `J13.md`. After a takeover by a copy, the original controllers need a restore, which loses nothing.

## Test

The first three tests of `MirrorTakeoverTest`.
