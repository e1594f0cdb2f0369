# operator-7: `quorum restore` hung beside a controller with a `host.id`

## Finding

The independent test of the operator's tools ran the command with a running controller's settings file, and got no report in
90 s.

## Cause

The controller holds the host's lock on each mirror volume, and the reader repeated the open without a limit.

## Fix

After 5 s of a locked volume, the reader reports the mirror as in use. The report then says that the mirror was not read.

## Test

`MirrorTakeoverTest.anInspectionOnTheHostOfARunningControllerReportsIt`.
