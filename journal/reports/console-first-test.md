# The console at 8f42828f

Seen in a browser, on a local cluster of four brokers under 2 MB/s. These have no scripts; test them in the project's browser tests.
Rule: a figure that is unknown or old is shown as such, and a dialog shows the cluster's state instead of the request that it sent.

## console-1: old throughput and p99 look current when no broker answers

- **Steps:** kill all brokers under load.
- **Expected:** dashes, as docs/guides/operations.md promises. **Got:** 2.09 MB/s and a p99 of 10.7 ms, undimmed, for all 25 s observed. A newly
  opened page showed a figure that was two minutes old.
- **Cause, by reading:** `OverviewSampler` adds no sample without rates, and `charts.js` prints the last sample at any age.

## console-2: a volume service that fails every request is "available"

- **Steps:** `tidelog fault volume-service --unavailable true` under load.
- **Expected:** the volume service is named as the problem. **Got:** its row says "available", and the banner advises starting a majority of
  the controllers, although all three run.
- **Cause, by reading:** `ServiceProbes` asks only for the feature level. See also operator-11.

## console-3: the Drain and Move dialogs report progress that has stopped

- **Steps:** cancel a drain with `tidelog drain --cancel` while the object store is unavailable; or kill the draining broker; or freeze and then kill a move's target.
- **Expected:** the dialog says that the action was cancelled, has failed or is blocked. **Got:** "is draining" or "is moving", for all 7 to 20 s observed.

## console-4: figures are briefly wrong, and groups vanish

- A controller's first throughput reading was 4.47 MB/s for 2.1, and 5.77 for 3.2 (2 of 4 visits). The spike stays in the chart.
- While one broker was frozen, 3 of 7 groups left the lag table for 3 s, with no sign that the list was incomplete.
- For one refresh after an election, a healthy broker had 0 B/s and 0 B not uploaded, instead of 530 kB/s and 9 MiB.

## console-5: smaller faults of the page

- `/#token=wrong` shows "Sign out" and no error, although actions are refused.
- The topic filter keeps the page number, so it shows later matches instead of the first.
- The Move dialog's list of targets is not dimmed when the controller dies.
