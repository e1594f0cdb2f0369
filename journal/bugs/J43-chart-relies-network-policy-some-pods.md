# J43: only a network policy protected the Kafka port of the chart

**State:** fixed.
**Test:** `HelmChartTest.requiresTlsAndSaslUnlessTheSettingsChooseOtherwise`

Kubernetes accepts a policy that no plugin enforces, and any pod then reached the Kafka port. The chart now defaults to `SASL_SSL`.

The earlier objection was that `helm upgrade` would lock out every client. The broker's container needs the admin password's key in the Secret,
so an upgrade without it should stop at the first pod. Only the rendered chart was tested.

Pods with `device` or `ec2` remain privileged, as documented: a container's device cgroup otherwise forbids devices that are not claims of its pod.
