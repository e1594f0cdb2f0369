# Authentication, ACLs and quotas in the listener

**Problem.** Every API needs Kafka's ACL checks, and the listener needs TLS and SASL, without slowing the in-place
Produce and Fetch path when they are off. A forgotten check is a silent hole.

## Where SASL runs

| Option | Result |
|---|---|
| A state in `Connection`, checked before each request | Not built. After SaslHandshake version 0, tokens have no Kafka header, so the framing would need a second mode; and every later optimization of that class could open a hole |
| Kafka's `SaslServerAuthenticator` | Not usable: it needs Kafka's own transport layer and a JAAS login |
| A Netty handler in front, which removes itself | Chosen. `Connection` does not exist until the client has authenticated |

The cost: Netty's decoders keep the buffers that they receive, so a gated connection cannot read into the loop's shared
buffer, SASL_PLAINTEXT included. The first version grew the backlog by exactly the received bytes, so that the memory
budget decided all further growth. On review, that copies the whole backlog once per TLS record. It now doubles, and
stops reading until the budget agrees.

## SCRAM

The first version used Kafka 4.4's `ScramSaslServer`. The Java client passed, and kcat with librdkafka 2.0.2 failed
with the right password. That librdkafka sends its own nonce in front of the combined nonce, and the class demands
equality. The nonce cannot be repaired in transit, because the proof covers it. `ScramServer` is the same exchange from
Kafka's message classes and formatter, and accepts exactly that second form; `ScramServerTest` checks that a recorded
answer still fails.

PLAIN hashes the password against the SCRAM credentials, on separate threads. Kafka's alternative, a list of passwords
in each broker's JAAS file, needs a restart for each new user. The first user comes from a secret setting, because there
is no storage-format step in which to add one.

## Where ACLs are checked

| Option | Result |
|---|---|
| In each handler, as in Kafka | Not built. About 50 handlers would each split their request, and a new handler would be open by default |
| One rule per API around the handler | Chosen. A broker with an API that has no rule does not start. A partial denial splits the request, and Kafka's `getErrorResponse` builds the results of the denied part |

The first split emptied a copy of the request with `clear()` and added the allowed items back. Kafka's keyed
collections silently refuse an element that was once linked, so CreateTopics, AlterConfigs and four more APIs dropped
items. The differential test found it in its first run, and also four cases in which Kafka's answer differed from the
rules as first written.

Produce and Fetch cache one decision per connection and topic until the ACLs change: one hash lookup per partition of a
request when ACLs are on, and one field read when they are off. A bit set indexed by topic number would be faster, but
topic numbers are never reused, so its size has no bound. Neither was timed.

ACLs, credentials and quotas are Kafka's metadata records in the controller's key-value entries, keyed by a hash of
their identity, so that a repeated command is harmless. The first reader after a change derives the new state. Deriving
it in the view listener would hold the log's lock, and deriving it on another thread would let a confirmed ACL lag.
DeleteAcls matches against the controller's current entries, since a lagging broker would miss an ACL and report
success.

## Quotas

Kafka's `ClientQuotaManager` supplies the precedence rules and the rate window, and is created only once a quota
exists. Kafka answers a Fetch over the quota with an empty response; here the records are sent and the connection then
pauses, which avoids reading them twice. `request_percentage` is refused rather than approximated: it is a share of
thread time, and most of a broker's time is spent per group commit, not per client.
