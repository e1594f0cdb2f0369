# The console's token and `http.allow.anonymous.reads`

**Found by** the review of the documents. operations.md said that viewing needs a token beyond the loopback interface, while
configuration.md had a setting that lifts this.

**What the system does.** Viewing needs a token by default. With `http.allow.anonymous.reads=true`, viewing and metrics need none.
Draining, moving and reading records need the operator's token in both cases.

**Why the document changed.** The two statements differ only for an operator who has set that option, whose sole effect is the exception.
Requiring a token there too would break its promise, and every scraper that relies on it. operations.md now names the setting.

**Test.** `ConsoleApiTest.anonymousReadsAllowNoActionAndNoRecords` and `readsUnderAnotherHostNameNeedAToken`.
