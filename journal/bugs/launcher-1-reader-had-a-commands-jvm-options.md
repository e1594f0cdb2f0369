# launcher-1: `tidelog reader` had the JVM options of a short command

**State:** fixed.
**Test:** none; found by reading.

The launcher's list of roles lacked `reader`, so a reader outside a local cluster ran with only the first compiler, the serial collector and 1 GiB of heap.
