# console-5: smaller faults of the page

**Found by** the independent test of the console.

| Symptom | Cause | Fix | Test in `ConsoleAccuracyTest` |
|---|---|---|---|
| A link with a wrong token showed "Sign out" | Only a typed token was verified | The page verifies its token when it loads, and asks for another | `rejectsAWrongTokenInALink` |
| A filter showed later matches | It kept the page index | All three filters return to the first row | `showsTheFirstMatchesOfANewFilter` |
| The Move dialog's targets looked current without a controller | The list was a copy from the time of opening | It follows the overview, is dimmed with it, and disables a failed broker | `dimsTheMoveTargetsWhenTheControllerStops`, `disablesAMoveTargetThatFails` |

**Cost.** None.
