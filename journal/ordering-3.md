# ordering-3: brokers did not learn a successor's address from one controller

**Found by** the independent check of the fix of [admin-8](admin-8.md). The successor led while the last controller was stopped for its restart.

**Cause.** A client needed the new list from a majority.

**Fix.** One report suffices if most of its addresses are the known ones.

**Test.** That of admin-8, which now stops a controller.
