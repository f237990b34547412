# Prometheus alert rules for one Strew cluster, scraped as the job "strew" (docs/monitoring.md).
# Every controller serves the same values, so each rule aggregates over the instances.
groups:
  - name: strew
    rules:
      - alert: StrewControllersUnreachable
        expr: max(up{job="strew"}) == 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "No controller leads. Attached volumes still serve, but nothing is repaired. Check etcd."}
      - alert: StrewNotServing
        expr: max by (health) (strew_health{health=~"read_only|unavailable"}) == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: >-
            {{ if query "strew_status_unknown{field='health'} == 1" }}Health is unknown: most machines are down, or the leader
            is cut off.{{ else }}Health is {{ $labels.health }}.{{ end }} Run `strew status`.
      - alert: StrewWritesRefused
        expr: max by (gateway, cause) (increase(strew_client_failures_total{cause!="io_error"}[5m])) > 0
        labels: {severity: critical}
        annotations: {summary: "Gateway {{ $labels.gateway }} refused requests: {{ $labels.cause }}. Guests may be paused."}
      - alert: StrewClientErrors
        expr: max by (gateway) (increase(strew_client_failures_total{cause="io_error"}[5m])) > 0
        labels: {severity: critical}
        annotations: {summary: "Gateway {{ $labels.gateway }} returned I/O errors. Run `strew status`."}
      - alert: StrewClientsWaiting
        expr: max by (gateway, operation) (strew_client_longest_wait_seconds) > 10
        labels: {severity: critical}
        annotations: {summary: "A {{ $labels.operation }} on gateway {{ $labels.gateway }} has waited for over 10 s."}
      - alert: StrewGatewayDown
        expr: max by (gateway) (strew_gateway_has_volumes - strew_gateway_up) == 1
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "Gateway {{ $labels.gateway }} is silent, and no other has taken over all of its volumes."}
      - alert: StrewConnectionsRefused
        expr: max by (gateway) (strew_gateway_refusing_connections) == 1
        labels: {severity: critical}
        annotations: {summary: "Gateway {{ $labels.gateway }} refuses new connections. `strew status` gives the cause."}
      - alert: StrewThreeFragmentsLost
        expr: min(strew_tolerated_failures) < 2
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: >-
            {{ if query "strew_status_unknown{field='tolerated_failure_count'} == 1" }}Redundancy is unknown. At worst, the{{ else }}The{{ end }}
            worst stripe survives {{ $value }} more failures. Stop no machine.
      - alert: StrewRepairBlocked
        expr: max(strew_repair_ranges_short_of_space + strew_repair_ranges_short_of_machines) > 0
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "Repair finds no target. Add a disk or a machine."}
      - alert: StrewDegraded
        expr: max(strew_health{health="degraded"}) == 1
        for: 20m
        labels: {severity: warning}
        annotations: {summary: "Health has been degraded for 20 minutes. Run `strew status`."}
      - alert: StrewControllerDown
        expr: max(strew_controllers_down) > 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} controllers do not answer. `strew status` names them."}
      - alert: StrewEtcdMemberDown
        expr: max(strew_etcd_members_down) > 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} etcd members do not answer. `strew status` names them."}
      - alert: StrewDiskFailed
        expr: max by (disk, machine, path) (strew_disk_state{state="failed"}) == 1
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "Replace disk {{ $labels.disk }}: {{ $labels.path }} on {{ $labels.machine }}."}
      - alert: StrewMachineSilent
        expr: max by (machine) (strew_machine_up + strew_machine_in_maintenance) == 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "Machine {{ $labels.machine }} is silent, and will be rebuilt after its grace period."}
      - alert: StrewGatewaySilent
        expr: max by (gateway) (strew_gateway_up{gateway!~".*/.*"} + strew_gateway_in_maintenance) == 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "Gateway {{ $labels.gateway }} is silent. Restart it, or run `strew gateway maintain`."}
      - alert: StrewMaintenanceNotEnded
        expr: max by (machine) (strew_machine_in_maintenance) == 1
        for: 4h
        labels: {severity: warning}
        annotations: {summary: "Machine {{ $labels.machine }} is still in maintenance, so its failure starts no rebuild."}
      - alert: StrewSpaceLow
        expr: >
          max(strew_used_bytes / (strew_used_bytes + strew_free_bytes)
            unless on (instance) strew_status_unknown{field="free_bytes"} == 1) > 0.8
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "The cluster is {{ $value | humanizePercentage }} full."}
      - alert: StrewClientLatencyHigh
        expr: >
          histogram_quantile(0.99,
            max by (gateway, operation, le) (rate(strew_client_latency_seconds_bucket[5m]))) > 0.01
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The p99 {{ $labels.operation }} latency of {{ $labels.gateway }} is above 10 ms."}
