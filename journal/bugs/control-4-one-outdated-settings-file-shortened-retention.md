# control-4: One outdated settings file shortened the retention after a long outage

Found by the independent test of the fix for [operator-1](operator-1-one-outdated-settings-file-shortened-retention.md). Three brokers with 720 hours were down for 315 s.
The one that had failed last started first, with 24 hours, and all records aged 48 hours were deleted.

Cause: The leader removed all registrations but one. That broker's restart replaced it, so its defaults were unanimous.

Fix: `FailureDetector` removes no registration while no broker responds. An outage of any length then ends as a short one does,
and the leader refuses the removals that would shorten the retention. It tests for a response, not for the phase, because
brokers that all fall silent are not fenced. No stored command changes.

Rejected: always keeping two registrations. A cluster that has scaled in to one broker, or replaced its only one, could then
never change its defaults by file.

Cost: `status` lists stopped brokers for the whole outage. If fewer brokers return, all with a shorter retention, deletion
may wait for a dynamic default, as it did after a short outage.

What remains: a broker that has run alone until the others were removed, and then restarts with other defaults, sets them. That equals
a deliberate change after a scale-in to one broker. After a long outage, the others are removed as soon as it responds with their defaults.

Tests: `FleetWideFaultTest.removesNoRegistrationUntilABrokerResponds` fails without the fix.
`CommandAdmissionTest.adoptsAShorterRetentionAfterAnOutageOnceAllBrokersHaveIt` and `adoptsAShorterRetentionAfterAScaleInToOneBroker`
cover deliberate changes. The script is `findings/control/last_registration_sets_retention.py`.
