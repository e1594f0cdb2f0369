# shared-metadata: one shared Metadata response was charged to each of its connections

**State:** fixed.

**Test:** `ConnectionStormTest.answersEveryClientThatRequestsAllMetadataAtOnce`, whose clients now wait 6 s before they read.

**Found by** CI at 50% steal time: 954 of 1,000 clients got a complete response. On three cores beside a build, 939 did.

**Cause.** The responses for all topics share one buffer of 1 MB, but each connection charged all of it to `kafka.response.memory.bytes`.
A thousand connections therefore exhausted the budget with 1 MB of real memory. The broker closed those that had not read their response after 3 s,
and meanwhile limited every Fetch response. The first guess, that the broker had been fenced and listed no leaders, was wrong.

**Fix.** `SharedResponsePart` charges the buffer once, while any response has it. An outdated buffer that slow clients keep thus still counts.

## The copy that TLS makes

**Found by** a review of that fix. `EncryptedResponseTest` confirmed it: an unread response of 16 MiB had no charge in the budget that large responses wait for.

**Cause.** TLS encrypts a whole response at its flush, for each connection. That copy counted in `kafka.response.memory.bytes`, but only Fetch waits for that budget.
A shared response passed the budget of large responses with size 0, and an unshared one left it at the flush, when TLS released the plain bytes. So nothing limited the copies.

**Fix.** With TLS, the whole response is charged as a large response until the socket has accepted it. Further ones wait, and a client that blocks them for 3 s is closed.

**Cost.** TLS clients that request all topics at once are answered in turns of that budget. An unshared response keeps its plain bytes while it is sent.
