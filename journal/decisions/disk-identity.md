# One disk under two addresses

## Problem

A service that was listed twice held a write quorum of each WAL. Two testers lost every record with that one disk, while `status --check` passed
([maintenance-3](../bugs/maintenance-3-one-disk-counts-as-two-failure-domains.md)).

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| Refuse equal addresses at the start | Misses other spellings. A process cannot know yet that one of the two indexes was removed, and an existing cluster would not start after its upgrade |
| Treat the second index as draining | Reuses the drain, but `A,B,B` then has two active services, and the default falls to one replica |
| An id for each process | Needs no file and survives cloned images, but changes at each restart, so the two indexes differ until both have been listed again |
| An id in the data directory, and equal ids are one failure domain | Chosen. The replica count stays 3, WALs get two replicas that both confirm, and `status` fails until the operator replaces the duplicate |

The controllers store no id. A new leader learns them from its first listing, and an empty disk gets a new one without any command.

## Cost

A listing has one more field, which needs no feature level. Machines that are cloned from an image with a used data directory count as one until `disk-id` is deleted; `status` says so.
