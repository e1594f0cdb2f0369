# Check of the fixes of control-2, owners-1, owners-2 and listener-1, -4 and -5 (commit 569c5832)

The scripts are in `recheck/`. Call each as `SCRIPT LAUNCHER PORT DIRECTORY [--control]`, with the Python of `.tools/python` in `$PYTHON`.
Each find showed in 2 of 2 runs, and its control passed in one.
All suggested fixes are untested. No script ran on an earlier commit, so "new with the fix" is by reading.

## recheck-1: a timed-out config change still undoes later ones if the client retried it once

- **Promises:** H6, B1, and "A delayed request does not undo a later one that succeeded". This remains of control-2.
- **Trigger:** that of control-2, with a cut of about 5 s, in which librdkafka's caller retries once after the timeout and times out again.
- **Effect:** `retention.ms` returns from 7 days to 1000, and 100 of 100 later records are deleted.
- **Cause:** `Connection.prepareStart` holds the retry until the first request ends, which is after the cut. Only then does
  `ControllerAccess.createSubmitter` take the "arrival" view and start `MAX_REBASE_AGE_MS`. The journal excepts a request that is delayed before
  a broker reads it, but here the broker itself delays it. By reading, any waiting request on the connection has that effect.
- **Suggested fix:** give a request whose bytes were waiting when its predecessor ended that predecessor's arrival time and view version.
  Or close the connection after answering a change that waited over 1 s, and drop its unread requests.
- **Script:** `queued_change_undoes_later_one.py`. The control omits the retry, and passes.

## recheck-2: kafka-python still takes the cluster for Kafka 0.8 or 0.9 if an isolation ends during its probes

- **Promise:** W10. This remains of owners-1.
- **Trigger:** a broker is cut off from all other nodes for 8 s. Default kafka-python 2.3 producers start with its address around the cut's end, one every 0.2 s.
- **Effect:** 6 and 5 of 52 constructed producers have `api_version` 0.8.0, 0.8.2 or 0.9, which means a window of about 1 s. Once the broker is healthy, their `send()` times out.
- **Cause:** `StaleViewGuard` refuses each probe separately. The client advances to an older probe after each closed connection, and the first one that
  the recovered broker answers decides its version.
- **Suggested fix:** for some seconds after the last refusal, also close a connection whose first request is version 0 of one of the four probes.
- **Script:** `recovering-broker-downgrades-client`. The control has no cut.

## recheck-3: a controller restart ends the drain of a fenced broker (new with the fix of listener-1)

- **Promises:** O6 ("the cluster continues an operation that timed out"), and "A broker that is fenced during its drain resumes it" in `docs/guides/scaling.md`.
- **Trigger:** a draining broker pauses and is fenced. `tidelog restart controller 0` restarts the only controller, and the broker resumes.
- **Effect:** the broker stays, although nobody cancelled its drain. That is fleet-8 again. `journal/bugs/listener-1-broker-drained-exited-after-drain-cancel.md` names this cost, but `docs/guides/scaling.md` does not.
- **Cause, by reading:** `AdmissionRules.checkPrecondition` refuses a `baseVersion` before the leader's snapshot, and `BrokerRetirement.onPhase` discards the result without logging it.
- **Suggested fix:** keep in the replicated state whether a registration was DRAINING when it was fenced. That also fixes recheck-4.
- **Script:** `drain-through-controller-restart`. The control has no restart.

## recheck-4: a refused `drain --cancel` cancels the drain (new with the fix of listener-1)

- **Promises:** O5, O6.
- **Trigger:** a draining broker pauses and is fenced. `drain --cancel 2` exits with 1: "brokerId=2 is already FENCED; start it again instead." The broker resumes.
- **Effect:** it does not resume its drain, and gets 10 of 30 partitions.
- **Cause:** `ConflictTracker.recordCommand` records the written keys, including `DRAIN_CANCELLATION`, whatever the command's status.
- **Suggested fix:** record that key only for the status OK, or accept the cancellation for a fenced broker.
- **Script:** `refused-cancellation-ends-drain`. The control omits the command.

## recheck-5: a repeated remote `scale` succeeds before a killed broker's WAL is uploaded

- **Promises:** O5, and M18's condition for a completed drain, "also for a dead broker". This remains of listener-4.
- **Trigger:** `scale 2` times out in an object store outage, the draining broker is killed, and the operator repeats the command.
- **Effect:** it exits with 0, while `drain 2` still fails with "958.3 KiB to upload".
- **Cause:** a FENCED broker that has exited is in neither `ClusterAdmin.listMemberIds` nor `listDrainingBrokerIds`, so `ScaleCommand.shrinkRemoteCluster` waits for nothing.
- **Suggested fix:** pass `drainBrokers` every registered id except those that remain.
- **Script:** `scale-ignores-killed-broker`. The control's second command is `drain 2`.

## recheck-6: any broker's registration fails waiting changes of unchanged topics (new with the fix of control-2)

- **Promise:** the tables of conflicts and errors in `docs/reference/administrative-changes.md`. It costs only availability.
- **Trigger:** CreateTopics and AlterConfigs wait for 5 s at a broker that is cut off from the controller. Another broker registers again with the same settings.
- **Effect:** both fail with `NOT_CONTROLLER`, "The resource changed", which librdkafka passes to its caller. Neither the topics nor the defaults changed.
- **Cause:** `ConflictKey.listWrittenKeys` gives every `RegisterBroker` the key `TOPIC_DEFAULTS`, and `ChangeSubmitter` no longer recomputes after 1 s.
- **Suggested fix:** record that key only if the effective defaults change.
- **Script:** `registration_refuses_change.py`. In the control, the other broker stays paused.

## The replaced script of admin-2

`admin/stale_view_changes_with_retry.py` exits with 0, and the original with 2 (`error_codes=[41, 41]`).

- **It is as strict about wrong results.** The cuts, waits and verdicts are the same, and both changes must still succeed and take effect.
- **It covers less.** Both first attempts are refused, and the retries follow the cut. So it no longer shows a change that succeeds although it arrived
  at a stale view. DeleteTopics gets `NOT_CONTROLLER` too, which the original also accepts. A further case should end the cut within the request's first second.
- **It is weaker with `--control`,** where it also tolerates the refusal. It should not retry there.
- **The refusal is safe, but its description is wrong.** The broker cannot tell whether the other change preceded the request, and a request that is refused
  for a conflict is not appended. But that change completed 1 s *before* the request was sent, while the message and the documents say "while the request waited".
  By its bytecode, Java 4.4 retries IncrementalAlterConfigs after this error. librdkafka does not retry (recheck-6).

## What held

- The scripts of control-2, owners-1, owners-2, listener-1, listener-4 and listener-5 each passed in one run.
- `abandoned-join-through-restart.py`: the offset of owners-2 also stays after the broker restarts.

## Leads that were not tried

- One request with over 20,000 separately submitted changes may evict the results since its own `baseVersion` (`ConflictTracker.hasAllResultsAfter`), and then fail without a fault.
- `PlacementHandlers.alterReassignments` creates a new submitter for its second command, so a delayed request may undo a later replication factor.
- A broker that is fenced again before its view shows the resumed drain may forget that drain.
- recheck-1 with a queued DeleteTopics and a re-created topic; recheck-3 with a rolling restart of three controllers.
- No run had random faults under load with a checked record.
