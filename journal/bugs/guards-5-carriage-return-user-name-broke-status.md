# guards-5: a carriage return in a user's name broke `status` and the console

**Found by** the independent test of the input guards. After one Produce request of the user `gateway\r`, `status` threw an exception,
and `/api/overview` and `/metrics/problems` answered 500 until the broker restarted.

**Cause.** Prometheus's text format escapes only the backslash, the quote and the line feed in a label. `MetricSamples` also ended a
line at a carriage return.

**Fix.** It splits at line feeds only. Skipping unparsable lines, as the report suggested, would have hidden errors.

**The same mistake elsewhere.** None was found:

| Destination | Clients' text | Why it stays text |
|---|---|---|
| Metric labels | Principals, group ids, topics | The Prometheus library escapes them. Tidelog selects series by label only where the values are constants |
| The console | Group ids, topics, settings, records | Text nodes only, and the content security policy forbids markup from strings. Queries use `URLSearchParams` |
| HTTP headers | None | Responses have constant headers, and errors are `text/plain` with `nosniff` |
| Child processes | None | They get argument lists. The provisioner gets a number, and `kill` a process id |
| Output of commands | Topics | Their names have only letters, digits, `.`, `_` and `-` |
| Logs | Any | `EscapingLogStream` |

**Cost.** None.

**Test.** `MetricSamplesTest`, and `findings/guards/user-name-breaks-status.py`.
