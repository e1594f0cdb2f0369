# shared-metadata: one shared Metadata response was charged to each of its connections

**State:** fixed.

**Test:** `ConnectionStormTest.answersEveryClientThatRequestsAllMetadataAtOnce`, whose clients now wait 6 s before they read.

**Found by** CI at 50% steal time: 954 of 1,000 clients got a complete response. On three cores beside a build, 939 did.

**Cause.** The responses for all topics share one buffer of 1 MB, but each connection charged all of it to `kafka.response.memory.bytes`.
A thousand connections therefore exhausted the budget with 1 MB of real memory. The broker closed those that had not read their response after 3 s,
and meanwhile limited every Fetch response. The first guess, that the broker had been fenced and listed no leaders, was wrong.

**Fix.** `SharedResponsePart` charges the buffer once, while any response has it. An outdated buffer that slow clients keep thus still counts.
A connection with TLS copies the bytes, and is charged as before.
