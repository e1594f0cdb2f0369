# unlisted-23: a source response over 80 MiB blocks its leader's backlog

**State:** open.
**Test:** none

**Found by:** The review of the project's own files, which already admitted it.

It needs one batch of over 64 MiB. The client closes the connection without learning which partition has it. Fetching each partition alone after such a failure
would isolate it. That was not attempted, and the bug has never been reproduced.
