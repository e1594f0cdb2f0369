# Disk space in an outage of the object store

## Problem

Without the bucket, no WAL is uploaded and no mirror is backed up, so no volume can be deleted. Each restart of a volume service still replaced all WALs and the mirror to regain
their third replica. On disks of the advised 13 volumes, three restarts used 7, 11 and then 13. One more fault stopped the controllers for good (replication-1).
The same replacement discarded nearly empty overflow WALs (reading-5). On a disk that another program fills, even a takeover's reservation needed a free block (replication-3).

Only the chosen options were built. The others were rejected by reading.

## Room for the mirror

| Option | Result |
|---|---|
| The volume service refuses a WAL's volume that leaves less than two more | Exact, but needs a new field in the request. A broker that restarts on a tight disk would get no WAL, which works today |
| Never replace a working WAL in an outage | Simple, but a large disk would stay at two replicas for hours without need |
| **Replace it only if every broker's successor and two more volumes fit** | Chosen. It needs only the disk reports that size overflow WALs, and for an overflow WAL it is the fix of reading-5 |

The rule applies while the broker reports a backlog, or still holds an earlier WAL. The second condition matters: a broker reports a stall only after its first flush is overdue, about 35 s into an outage.
The cost is redundancy. On a tight disk, a WAL keeps two replicas until the store returns, and `status` reports that. Restarting brokers can still take the last volumes.

## The leader that waits for new volumes

| Option | Result |
|---|---|
| Step down | A lone controller has nobody to yield to |
| Delete the retired sets without a decision | A restore needs them until a backup names the current set |
| **Start again on the former set, in the same term** | Chosen. The leader takes the path of a new term, including the check of its log, so the mirror's protocol and its model are unchanged |

It returns only before it has proposed the new generation, and only if its log was verified: after an operator's `open-gate`, going back would ask for that command again.
A volume that the abandoned attempt created keeps its token, so the next generation uses it.

## State files without free blocks

| Option | Result |
|---|---|
| Two checksummed slots in one file, as the report suggests | A new format, which 0.4.0 could not read after a rollback |
| `renameat2` with `RENAME_EXCHANGE` | One call, but a native one that not every file system of a local cluster has |
| **Keep the replaced file as the next temporary file, through a hard link** | Chosen. The format is unchanged, and 0.4.0 deletes the extra file as an orphan |

The directory is synced before the replaced file can be overwritten. The reserve file stays, for a directory or a state that outgrows its block.
