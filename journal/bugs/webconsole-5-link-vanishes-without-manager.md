# webconsole-5: a link vanished from the console while no manager had its status

**State:** fixed, with the links' parts of webconsole-2 and webconsole-8.
**Test:** `ProblemFinderTest.aLinkWithoutAManagersStatusIsAProblem`, `ProblemFinderTest.onlyALinkWithAlertsIsAProblem`, `ConsolePageTest.showsALinksLag`, `TrafficSampleTest`

**Found by** the tester of the console.

| How it showed | Cause | Fix |
|---|---|---|
| After a restart of the manager with the source down, the link and its alert vanished for 4 s, and the cluster was healthy | Only the manager's samples named a link | Every broker exports `tidelog_link_paused` from its view. A link without a sample has unknown counts, and is a problem |
| A paused link looked like a running one | No metric had its phase | The same metric |
| A copy at 2 MB/s showed as "in 0 B/s" (webconsole-2) | Only producers' appends were counted | `tidelog_link_copied_bytes_total` is added. A relayed batch counts once, as a copy |
| The advice said `link status NAME` (webconsole-8) | It was a constant | It has the link's name |

**Cost.** `status --check` fails from a link's creation, or a change of its manager, until the first sample.
