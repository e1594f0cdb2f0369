# Prometheus alert rules. They assume one cluster; for several, add its label to each aggregation.
groups:
  - name: tidelog
    rules:
      # The list of `tidelog status` and the console. Each series has its own severity label.
      - alert: TidelogProblem
        expr: max by (kind, severity, action) (tidelog_cluster_problems) > 0
        for: 1m
        annotations:
          summary: "{{ $labels.kind }}. `tidelog status` names the cause."
          description: "{{ $labels.action }}"
      - alert: TidelogProblemsUnknown
        expr: absent(tidelog_cluster_problems)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No controller reports the cluster's problems.
          description: Start the controllers, and check that Prometheus scrapes their /metrics/problems.
      # The remaining rules need a history, which only Prometheus has.
      - alert: TidelogWalCorrupt
        expr: increase(tidelog_log_events_total{event="wal_corrupt"}[15m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} found a corrupt WAL."
          description: Its partitions stay unavailable. The broker's log names the WAL; see docs/internals/failover.md.
      - alert: TidelogObjectCorrupt
        expr: increase(tidelog_history_corrupt_blocks_total[15m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} read a corrupt or missing object."
          description: Run `tidelog history verify --read-data`.
      - alert: TidelogNodeDown
        expr: up{job="tidelog"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The {{ $labels.role }} at {{ $labels.instance }} does not answer."
          description: Start it again, or remove the target if the node has retired.
      - alert: TidelogBackupStale
        expr: time() - (max(tidelog_controller_backup_timestamp_seconds) > 0) > 900
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The controllers' backup is {{ $value | humanizeDuration }} old."
          description: Check the controller leader's access to the object store.
      - alert: TidelogWalWithoutStandby
        expr: max(tidelog_controller_wals_without_standby) > 0 and max(tidelog_controller_active_brokers) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} WALs have no standby."
          description: Their takeover would wait for a volume attachment. Check the volume service.
      - alert: TidelogBrokersFencedRepeatedly
        expr: sum(increase(tidelog_controller_fenced_brokers_total[15m])) > 3
        labels: {severity: warning}
        annotations:
          summary: "Brokers were declared failed {{ $value | humanize }} times in 15 minutes."
          description: Look for crashes, CPU starvation and packet loss.
      - alert: TidelogWalStalls
        expr: increase(tidelog_log_events_total{event=~"wal_stalled|wal_failed"}[15m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} retired a WAL ({{ $labels.event }})."
          description: Its partitions were handed off. Check the volume service.
      - alert: TidelogProduceLatencyHigh
        expr: histogram_quantile(0.99, sum by (instance, le) (rate(tidelog_produce_latency_seconds_bucket[5m]))) > 0.05
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Produce p99 on {{ $labels.instance }} is {{ $value | humanizeDuration }}."
          description: "`tidelog top latency` names the slow stage or volume; see docs/guides/troubleshooting.md."
      - alert: TidelogVolumeStalls
        expr: max by (storage) (rate(tidelog_volume_stall_seconds_total[2m])) > 0.05
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Writes to {{ $labels.storage }} stall {{ $value | humanizePercentage }} of the time."
          description: Check that storage's disk, host and network. A quorum may still hide it from producers.
      - alert: TidelogObjectStoreSlow
        expr: histogram_quantile(0.8, sum by (le) (rate(tidelog_history_object_request_seconds_bucket[5m]))) > 0.5
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A fifth of the object requests take over {{ $value | humanizeDuration }}."
          description: Replays are slow, and the WALs may fill. Check the store and the network to it.
      # Members that start together leave the metric's 10 minutes before this fires.
      - alert: TidelogGroupRebalancing
        expr: sum by (group) (tidelog_group_recent_rebalances) >= 4
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Group {{ $labels.group }} has rebalanced {{ $value }} times in 10 minutes."
          description: "`tidelog top groups GROUP` lists the reasons."
      - alert: TidelogLoginsRefused
        expr: sum(rate(tidelog_kafka_authentications_total{result="failure"}[5m])) > 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanize }} logins a second are refused."
          description: "`tidelog audit --category refused_login` names the users and addresses."
      - alert: TidelogFleetTooSmall
        expr: max(tidelog_controller_desired_brokers) > max(tidelog_controller_active_brokers)
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The cluster needs {{ $value }} brokers, and has fewer."
          description: Add brokers, check the autoscaler, or lower autoscale.min.brokers.
      - alert: TidelogMaintenanceFailing
        expr: sum(increase(tidelog_history_jobs_total{result="failed"}[30m])) > 5
        labels: {severity: warning}
        annotations:
          summary: Compaction, index or retention jobs are failing.
          description: The controllers' state and the bucket grow meanwhile. Read the brokers' logs.
