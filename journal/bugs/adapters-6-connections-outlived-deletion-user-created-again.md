# adapters-6: connections outlived the deletion of a user that was created again

**Found by** the independent test of stock clients. After one call deleted a user and the next created it with a new password, 6 or 7 of 8 idle connections still wrote.

**Cause.** A connection checked only that its user's name had a credential. It could miss the interval without one, and a broker's view can skip that interval entirely.

**Fix.** A new user gets a random id in a tagged field of its credential, and later credentials inherit it. A connection keeps the id from the snapshot that verified
its password, and closes when the user is absent or has another id. A changed password still keeps connections open.

**Cost.** 39 bytes per credential. The previous release skips the field. Its brokers write no id, so a user that one of them creates again during an upgrade keeps the old behavior.

**Tests.** `RevokedAccessTest.closesTheConnectionsOfAUserThatIsCreatedAgain`. The fix of J44 replaced the users' ids: a connection now compares the credential itself.
