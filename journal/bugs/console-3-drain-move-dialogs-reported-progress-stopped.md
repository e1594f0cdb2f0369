# console-3: the Drain and Move dialogs reported progress that had stopped

**Found by** the independent test of the console, which cancelled a drain, killed a draining broker and killed a move's target.

**Cause.** A dialog asked only whether its action was complete, and otherwise repeated that it was running.

**Fix.** It shows `ActionStatus`, which reads the broker's phase or the pending reassignment from the controller leader. The cached
overview would not do: a sample from before the request looks like a cancellation. After 3 s without an answer the outcome is unknown.

**Cost.** Up to three queries to the leader per second while a dialog is open.

**Test.** `ConsoleAccuracyTest.stopsReportingTheDrainOfAFencedBroker`, `followsADrainThroughCancellationAndCompletion` and
`reportsABlockedAndACancelledMove`.
