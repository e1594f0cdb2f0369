# evidence-4: two containers on one machine outvoted a right clock

**Found by** the independent check of the fix of [tools-3](tools-3-one-wrong-clock-three-hosts-stopped.md), which caused it. One of two machines was 8 days ahead, and 100 of 100 records were deleted.

**Cause.** LXC and systemd-nspawn mount a random boot id in each container, so that machine counted twice.

**Fix.** A boot id that is not a file of the kernel counts as unknown. The script of tools-3 now models a machine with the kernel's `random/uuid`.

**Cost.** In such containers, tools-3 returned unless `host.id` was set: see [procedures-2](procedures-2-containers-mounted-boot-id-one-wrong.md).

**Test.** `BootIdTest`.
