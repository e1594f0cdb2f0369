# levels-1: J27 returns in a cluster that stays at feature level 0

**Found by** the independent check of the fixes of [lifecycle-3](lifecycle-3.md) and [lifecycle-4](lifecycle-4.md). The fix of lifecycle-3 caused it.

**Cause.** Members' timers are stored only from level 1, and the steps of the upgrade from 0.1.0 lacked `finish-upgrade`.

**Change.** Those steps now end with that command, after which the script passes. Activating the level in the migration, and reporting a low level in `status`, were not tried.

**Test.** `findings/levels/first_upgrade_stays_at_level_0.py` omits the command, and is expected to fail.
