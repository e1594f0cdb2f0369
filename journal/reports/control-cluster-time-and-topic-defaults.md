# Test of the cluster's time, conditional commands and topic defaults

Tested at `1f8a8c45`; "the release" is `8f42828f`. The scripts are in `control/`.

## control-1: one machine's fast clock deletes all records and offsets (new with the fix of coordinators-12)

- **Promises:** H11, H6, G3, B1, B4.
- **Trigger:** three machines each have a controller, and two of them a broker. All nodes have the default `host.id`. The machine without
  a broker leads. Machine 0 steps 8 days ahead, and machine 1 fails for 10 minutes.
- **Effect:** 100 of 100 records and the committed offset are deleted.
- **Cause:** `ClockAgreement.findAgreement` counts one vote for each `host.id`, which defaults to one for each node. Followers now vote
  (`ControllerNode.startClockReports`), so machine 0 has two of three votes. With three votes the references are ignored and replaced,
  and the steady clocks follow within 10 minutes. The release took the earlier of the leader's and the broker's clock.
  `docs/internals/history.md` advises one `host.id` for each machine, but the README's workaround for operator-5 is "Give each node its own".
- **Suggested fix, untested:** vote by a machine identity that needs no setting, such as the kernel's boot id, or keep using the
  references while known voters are missing and the rest disagree.
- **Script:** `one_machine_outvotes_others.py` (11 minutes). 2 of 2 runs; the control and the release pass.

## control-2: a timed-out config change still undoes later successful ones (record-6 is not fully fixed)

- **Promises:** H6, B1, and "A delayed request does not undo a later one that succeeded" in `docs/reference/administrative-changes.md`.
- **Trigger:** broker 0 cannot reach the controllers for 4 s, and is not fenced. librdkafka 2.0.2 sets `retention.ms=1000` with
  `request_timeout=2`, and times out. The change is repeated through broker 1 and then set to 7 days; both succeed. The cut ends.
- **Effect:** `retention.ms` returns to 1000, and 100 of 100 later records are deleted.
- **Cause:** `ChangeSubmitter.verifyRequest` assumes that a client closes its connection when it times out. librdkafka does not.
  `attemptChange` takes `baseVersion` from a read that completes after the cut, so the later changes cause no conflict. It takes a
  client timeout below the 10 s after which such a broker is fenced. By reading, a close that cannot reach the broker has the same effect.
- **Suggested fix, untested:** after a slow read, use the view's version at the request's arrival as `baseVersion`, and answer a
  conflict with a retriable error instead of computing the change again.
- **Script:** `timed_out_change_undoes_later_one.py`. 2 of 2 runs; the control passes.

## control-3: one fast clock of four sets LogAppendTime 8 days ahead and blocks retention (new with the fix of coordinators-3)

- **Promises:** H11, H7, and the row "One of three or more clocks is wrong, also while only two of them report: None" in `docs/internals/history.md`.
- **Trigger:** one controller and three brokers; broker 0 is 8 days ahead. After all four are killed, the controller and broker 0 start
  first, and one record is written before the other brokers start.
- **Effect:** that record is stamped 8 days ahead, and so are those written 10 s and 60 s after all four clocks report again. With
  `retention.ms=5000`, nothing had expired after a minute. The timestamps are stored, so by reading the partition's retention waits 8 days.
- **Cause:** without references, `ClockAgreement.findAgreement` answers with the later of two clocks after `INITIAL_WAIT_MS`, although
  two registered hosts are missing. `LogAppendTime` takes this upper bound and never decreases.
- **Script:** `fast_clock_blocks_retention.py`. 2 of 2 runs; the control and the release pass.

## control-4: one outdated settings file still deletes records after a 5-minute outage (operator-1 is not fully fixed)

- **Promises:** K15, H6.
- **Trigger:** three brokers with `log.retention.hours=720` are down for 315 s while the controller runs. The one that failed last starts
  first, with 24 hours.
- **Effect:** 100 of 100 records aged 48 hours are deleted within 20 s.
- **Cause:** `StaticTopicDefaults.isRegistrationRequired` keeps only one registration, which that broker's restart replaces, so
  `TopicDefaultTransitions.adoptStaticDefaults` finds it unanimous. `journal/bugs/operator-1-one-outdated-settings-file-shortened-retention.md` names this as a cost, but neither the README's
  known issues nor `journal/bugs/J59-gaps-in-tests.md` lists it.
- **Suggested fix, untested:** keep the last two registrations of a cluster that had several brokers.
- **Script:** `last_registration_sets_retention.py` (6 minutes). 2 of 2 completed runs; the control passes.

## Strictness of the changed tests

By reading; the tests were not run.

- `ClockAgreementTest` is as strict. Every old case has a successor, most of which check both bounds every 50 ms. The expectation that
  the time follows one of two clocks backwards is inverted, as the fix requires. The final check of the forward step is 6 s later
  (616 s instead of 610 s). `ClockFixture` always gives a machine's nodes one host id, so it cannot show control-1.
- `CoordinatorTimeTest` is as strict about early expiry. It drops the 1 s limit on a jump and the return to a lower agreement, which
  the fixes of coordinators-3 and coordinators-6 remove on purpose, and asserts the exact expiry cutoff instead. The test installs the
  retention margin itself, so it would pass if `GroupService` omitted `withRetentionMargin`.
- The other existing tests that these commits change have only new signatures, wiring or cases.

## What held

- `admin_load.py`, one run: a node-by-node upgrade of all four roles from the release under load, then 10 kills and pauses of leaders,
  brokers and all controllers. 7,003 creations, 5,250 deletions and 10,054 records had no loss or false error, and `LogAppendTime` was
  within 0.3 s. No checked APPEND was lost, but the lists reached their length limit, so few may have met the faults. The script now has
  16 lists instead of 4, and has not run since.
- Creating, altering and deleting 5,000 topics took 0.5 s, 3.0 s and 0.4 s, about as on the release.
- Changes whose connection had closed were dropped, also with requests pipelined behind them. The release applied them.
- A draining broker accepted changes until it exited.
- 400 concurrent changes of one topic all succeeded, but took 7.4 s instead of the release's 0.7 s.

## Untried leads

- A DeleteAcls that matches nothing submits no command, so it does not conflict with a delayed CreateAcls.
- `PlacementHandlers.alterReassignments` submits the owner and the replication factor separately, so concurrent requests can mix them.
- `ClockAgreement.isHostMissing` ignores drained brokers, so after a graceful stop a fast host with the only controller may expire data at once.
- One fast upper bound, as in control-3, keeps `CoordinatorTime` ahead for twice the error.
- Steady topic creation may starve a new cluster default (`findGrowthRefusal`); six creators delayed one by 1.9 s.
- Clusters of one broker, a return to the release, history-3, history-10, operator-15, operator-16, guards-3 and guards-6 were not run.
