# soak-2: A volume service halted during its stop

**State:** fixed.

**Test:** `ConnectionLoopsTest`

After SIGTERM, an event loop runs its remaining tasks but rejects new ones. One of them submitted a marker's write to that loop, and the
`RejectedExecutionException` halted the process, in one of 13 restarts of [the soak test](../runs/endurance-0.4.0.md). Nothing was lost.
Such a write now goes to the write threads, which stop later.
