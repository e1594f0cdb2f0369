# newcomer-8: small errors of the guide and of `status`

**State:** fixed.

**Test:** None; these are texts.

**Found by** the tester who followed the manual as a new user.

| Error | Fix |
|---|---|
| The password rotation needed a mechanism that the guide does not enable | `security.md` states the condition |
| Adding a broker needed a shell function of step 1 | Step 1 writes a script, which stops at the first error |
| Without a leader, `status` advised starting a removed volume service | It says that only a leader knows of a removal |
