# newcomer-7: a controller could not start after a restore by root

**State:** fixed.

**Test:** `RaftDirectoryTest`, which needs root. No test covers the new error message.

**Found by** the tester who followed the manual as a new user.

**Cause.** The restored files belonged to root, and the controller's error advised discarding them as damaged.

**Fix.** A restore by root gives its files to the owner of the directory. A controller that may not write to its files says so.
