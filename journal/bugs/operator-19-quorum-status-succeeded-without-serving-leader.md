# operator-19: `quorum status` succeeded without a serving leader

## Finding

The independent test of the operator's tools saw exit code 0 while a leader was still attaching its new mirror after
`open-gate`.

## Cause

The command required only an empty problem, and a leader has none until a call fails.

## Fix

`MirrorStatus.starting` is set from the start of a term, or of a replacement, until the leader serves. The command requires
that it is false, which is also what a controller of an earlier release reports.

## Test

`MirrorTakeoverTest.aLeaderReportsThatItIsStartingUntilItServesOnANewMirror`.
