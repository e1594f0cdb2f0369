# operator-14: a repeated lossy restore reported no loss

## Finding

The independent test of the operator's tools ran `quorum restore --accept-data-loss` twice. The second run printed "no
acknowledged record is lost".

## Cause

The report depended only on the current generation's mirror, which the first run had created. It also ignored earlier lost
ranges.

## Fix

`RestoreReport` reports every partition with a tail in a lost WAL, and derives the recovered offsets from the lost ranges.

## Test

The test of `operator-13.md`.
