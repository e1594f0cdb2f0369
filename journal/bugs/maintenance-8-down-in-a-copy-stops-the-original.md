# maintenance-8: `down` in a copied directory stopped the original cluster

**State:** fixed.

**Test:** `PidFileTest`.

**Found by** the tester of the operator's tools.

**Cause.** A pid file identified its process, but not its own directory.

**Fix.** It also records the directory's device and inode, which a rename keeps. The process's working directory was rejected, since it is unreadable while the process exits and still holds its ports.
A node that 0.4.0 started has no such line until it restarts.

**Script.** `maintenance/down-in-copy-stops-original.py` held in 2 of 2 runs.
