# The Helm chart's autoscaler

**Problem.** The chart's HorizontalPodAutoscalers needed Prometheus, a metrics adapter and a rule for it. It supplied none of them, and they had never run.

| Option | Verdict |
|---|---|
| Ship the adapter's rule | The adapter serves a cluster-wide API that only one installation can own, so a chart for one namespace cannot complete it |
| KEDA | Another operator to install, which still needs Prometheus |
| `autoscale.provisioner.command` with a script | It covers no readers, and gives the controllers a Kubernetes token. A leader that is elected while pods start would ask for fewer than exist |
| A pod that asks the leader and patches the scale | Chosen. Its role allows only reading and scaling the two StatefulSets |

It shrinks only while all pods are ready, after a minute of lower demand, and by a quarter at most.

**Checked** against kube-apiserver 1.34.3 with RBAC and no nodes. Strict validation accepted the chart with every option, including the Prometheus Operator's
resources. With the service account's token, the command scaled brokers and readers up to a local cluster's counts; the account may not scale the controllers.
Shrinking is covered only by `ScaleKubernetesCommandTest`.

## Earlier runs of the chart

| Run | Result |
|---|---|
| The chart with `rbd` and RGW, on two emulated nodes of Kubernetes 1.34 with containerd 1.6. One controller, two brokers and longer timeouts | `tidelog bench` verified every record through the `bootstrap` Service |
| A broker's process is stopped under load | The watchdog reset its connections, the other broker took over, and every record was verified |
| `helm upgrade` under load, to the `restricted` level | Both brokers were replaced in turn, and no send failed |
| The image for 64-bit ARM, built and run under QEMU's user-mode emulation, without the watchdog | One broker and one controller on Ceph passed `tidelog bench` with zstd, LZ4 and Snappy |
