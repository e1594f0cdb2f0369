# A restored controller could not attach its mirror

**State:** fixed.
**Test:** `MirrorTest.servesAfterARestoreAlthoughRetiredSetsFillTheHostsAttachments`

**Found by** the simulation, at seed 1220 and later 865. Both seeds came and went with unrelated changes of timing.

**Cause.** A retired set stays attached until a backup allows its deletion. Nine replacements in one outage of the bucket fill a host's 27 attachments.
After a restore, the controller on that host could not attach the new set, and only a leader on the new set deletes the old ones.

**Fix.** A controller that opens a generation's first set detaches the earlier sets from its host, except the last.
