# atomicity-3: a librdkafka send after the transaction's timeout is fatal

It stays open, as on Kafka, and no change was tried.

**Found by** the independent check of the transaction fixes. The manual said that such a producer can abort.

**Cause.** The fix of [ledger-5](ledger-5.md) covers the coordinator's answers. A partition that has joined the transaction answers the send itself. It has only the abort marker's higher epoch,
and so cannot tell a timeout from a new instance. The manual now names the calls.

**Test.** `findings/atomicity/send_after_timeout_is_fatal.py` is expected to fail.
