# ordering-3: brokers did not learn a successor's address from one controller

**Found by** the independent check of the fix of [admin-8](admin-8-successor-new-address-led-while-no.md). The successor led while the last controller was stopped for its restart.

**Cause.** A client needed the new list from a majority.

**Fix.** One report suffices if most of its addresses are the known ones.

**The script** passed in five of seven runs. In the other two, the two running controllers elected no leader within 30 s, which was not traced. The script stops
the third without waiting until they have caught up, so this may be [J36](J36-no-leader-after-one-three-controllers.md).

**Test.** That of admin-8, which now stops a controller.
