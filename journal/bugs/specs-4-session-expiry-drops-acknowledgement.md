# specs-4: the end of a SASL session duplicates records

**State:** fixed.
**Test:** `ConnectionAccessTest`

**Found by** a comparison of 0.4.0 with Kafka's source. With kafka-python and no re-authentication, 10 expiries gave 8 duplicates, and none on Kafka.

**Cause.** A timer closed the connection, whatever it was processing. An expired certificate and a revoked credential did the same.

**Fix.** In all three cases, the connection starts no further request, ends the wait of a Fetch, and closes once its responses are sent. An expired session may still authenticate again, as on Kafka.

**Script.** `specs/sasl-expiry-duplicates.py` of the bug reports held in 2 of 2 runs.
