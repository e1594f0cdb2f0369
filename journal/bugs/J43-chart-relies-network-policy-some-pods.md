# J43: the chart relies on a network policy, and some pods are privileged

**State:** open. Breaks no promise if the network plugin enforces policies.
**Expected-to-fail test:** None: enforcement needs a Kubernetes cluster

**Found by** the review of the documents. No failure was observed, and the chart is unchanged.

| Statement | What was promised (kubernetes.md at 8f42828f) | Result |
|---|---|---|
| Only a network policy restricts the Kafka port | Clients need the label `tidelog-client=true`, and nothing else restricts them | The policy selects every pod of the chart, and no pod uses the host's network. It admits the chart's pods, and labeled pods of labeled namespaces to the Kafka and HTTP ports. Authentication by default would lock out every client that follows that page at the next `helm upgrade` |
| The policy has never been in effect in a test | The page says so | Still true. The cluster's network plugin enforces a policy, and Kubernetes accepts one that nothing enforces. The page now names that requirement |
| With `device` or `ec2`, pods are privileged and mount `/dev` | Exactly that. Unprivileged pods are promised for `rbd` | These back ends open devices that are not claims of the pod, which a container's device cgroup otherwise forbids. Avoiding it needs a device plugin or an agent on each node, a feature |

**Test.** `HelmChartTest.admitsOnlyItsOwnPodsAndLabeledClients` checks the rendered policy and labels. It does not show enforcement.
