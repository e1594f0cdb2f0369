# unlisted-8: a home's planned restart duplicates records

**State:** fixed for a planned exit. Not run with Sarama, whose modules could not be downloaded.
**Test:** `ConnectionAccessTest.closesBetweenTwoRequestsBeforeAnExit`

**Found by** `HomeBrokerTest`, in which a restart duplicated 10 records of Sarama.

**Cause.** A drained home closed only idle connections, and cut the busy ones at its exit. A batch that was in flight to its owner was stored, and its client repeated it at another home, with another sequence.

**Fix.** Before it exits, the home starts no further request of a homed producer, answers the started ones, and closes the connection 250 ms later. The exit waits up to a second for that.
Connections with `acks=0` are left alone, since they would lose what they sent meanwhile.

| Four kafka-python producers without idempotence, three restarts, one run each | Duplicates |
|---|---|
| Restarts of brokers of 0.4.0 | 6 of 50,221 |
| A close directly after the last response | 8 of 45,049. kafka-python discards the responses that it reads together with the close |
| A close after 250 ms | 0 of 42,649 |

A kill of the home still needs the client's own idempotence. Sarama's failed sends ([pipelines-1](pipelines-1-sarama-before-1-48-lost-acknowledged.md)) follow any closed connection, and are unchanged.
