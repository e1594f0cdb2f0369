# assignors-3: a rightly refused static member stopped its group

**Found by** the independent check of the fix of [followup-3](followup-3-after-coordinator-move-group-refused-member.md), which caused it. The other member had no partition for 117 s.

**Cause.** The rebalance that the refused member started waited for its predecessor's expiry.

**Fix.** That of [assignors-1](assignors-1-group-kept-rebalancing-stopped-static-member.md), with the same test. The script is `findings/assignors/refused_member_stops_group.py`.
