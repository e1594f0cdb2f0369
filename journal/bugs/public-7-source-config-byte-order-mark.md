# public-7: `--source-config` misreads a byte order mark

**State:** fixed.
**Test:** `SourceConfigFileTest.aByteOrderMarkSelectsTheEncoding`

**Found by:** A tester of public reports, at `d57fd0fe`.

**Trigger.** The first setting was ignored, which could turn off TLS.

**Cause.** The file was read as ISO 8859-1.

**Fix.** A mark selects UTF-8 or UTF-16. A store's type `pem` may have any case.

**Script.** `public/source-config-with-bom` of the bug reports held in 3 of 3 runs.
