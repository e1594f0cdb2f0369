# release-2: a journal page linked to a file that the archive lacks

**State:** fixed.
**Test:** `.ci/check-links`

**Found by** CI, which refused a commit for it after 25 minutes.

**How it showed.** `reports/final-check-0.4.0.md` linked to the README of the recorder.

**Cause.** The quick check looked at the checkout, where the file exists. Only the image's build checked the archive, and its result is read after all tests.

**Fix.** `.ci/check-links` reads the archive's descriptor, and refuses a link from an archived page to any other file. It is the first step of `.ci/run`.

**Check.** With the former link restored, the check fails within a second.
