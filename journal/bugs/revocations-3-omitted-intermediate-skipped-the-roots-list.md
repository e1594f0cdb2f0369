# revocations-3: a client that omitted its intermediate skipped the root's revocation list

**State:** fixed.
**Test:** `RevocationListsTest.checksTheListsOfTrustedIssuersThatAClientOmits`, `RevocationListsTest.refusesTheClientsOfATrustedIssuerBelowARevokedOne`

**Found by** the independent test of the fix of [unlisted-14](unlisted-14-unchecked-lists-and-unencrypted-backups.md). The trust file had a root and its intermediate.
With an expired or forged list of the root, a client that sent its chain was refused, and one that sent only its own certificate was admitted.

**Cause.** Only the presented certificates were checked. Likewise, by reading, a revoked intermediate was removed from the trusted issuers, but the intermediates below it were not.

**Fix.** The check continues through the issuers in the trust file, and needs one valid path. It does so also if the client presents the issuer, because the JDK accepts any certificate with a trusted name and key.
Loading the file omits the issuers that only revoked ones have signed.

**Not changed.** Only the broker's log reports an expired list; `status --check` does not.
