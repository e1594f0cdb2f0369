# operator-6: `inspect-wal --verify` failed on a WAL with a backlog

**Found by** the independent test of the operator's tools. With 2 GB that were not uploaded, the command ended with "not attached".

**Cause.** The controller's audit detaches every host that it has not recorded, which includes the command's.

**Fix.** The command attaches the volume again and repeats the read, up to 10 times for each read. Sparing its host in the audit would leak the attachment
of an interrupted command, and would not help one that has a `host.id`.

**Cost.** Every audit interrupts the command for the time of one attachment.

**Tests.** `findings/operator/inspect_wal_detached.py` fails without the fix. `ReattachingVolumeTest` covers the new class.
