# `declare-lost` waited 30 s and gave a wrong reason while two of three volume services were down

**State:** fixed.
**Test:** `DeclareLostCommandTest`

**Found by** a tester, as a lead. With services 1 and 2 killed, `declare-lost 2 --confirm` ended after 33 s with "The controller refused the command: The leader is asking the volume services".

**Cause.** The mirror could confirm no decision. By reading, the leader accepted the declaration, the call timed out, and its repetition found the leader's listing of the services expired.
The refused declaration could therefore still take effect.

**Fix.** The command asks the controllers for the mirror's state first, and again after a failure. It names the volumes, and says whether the declaration may still take effect.
Asking before each repetition was dropped: one silent controller takes 3 s, which outlasts the leader's listing.
