# recheck-6: any registration failed the waiting changes of topics

**Found by** the independent check of the fix of [control-2](control-2-timed-out-config-change-still-undid.md), which caused it. CreateTopics and AlterConfigs got `NOT_CONTROLLER` after a cut of 5 s.

**Cause.** Every registration and removal of a broker counted as a change of the topic defaults.

**Fix.** It counts only if the candidates for the defaults differ afterwards.

**Tests.** `StaleAdminRequestTest.appliesARequestThatHasWaitedWhileAnotherBrokerRegistered` and
`CommandAdmissionTest.refusesATopicChangeAfterARegistrationWithOtherDefaults`.
