# specs-10: storing the same password again disconnects its user

**State:** no fix is possible without keeping revoked connections open. Its effect is now only a reconnection.
**Test:** `ConnectionAccessTest.answersAStartedRequestBeforeItCloses`

**Found by** a comparison of 0.4.0 with Kafka's source. Kafka keeps the connections of a changed credential, and Tidelog closes them.

**Why the broker cannot tell.** The Admin client draws a new salt for each upsert, and sends only the salt and the salted hash. A SCRAM login never reveals the password,
so the broker cannot compare hashes with different salts. The same password and a new one are therefore the same input, and a new one must end the old connections.

**What changed.** The close could drop the acknowledgement of a stored batch, as in [specs-4](specs-4-session-expiry-drops-acknowledgement.md). It now follows the responses, and the manual names the trigger.
