# Run by `promtool test rules`. In each case an hour of health is followed by an hour of trouble.
rule_files: [alerts.yml]
tests:
  # Nodes that have rebooted have no figures, and a standby has none of the cluster.
  - interval: 1m
    input_series:
      - {series: 'scatterback_node_slots_served{job="scatterback",instance="a"}', values: 8192x60 stale}
      - {series: 'scatterback_node_slots_served{job="scatterback",instance="b"}', values: 8192x90 stale}
      - {series: 'scatterback_slots_served{job="scatterback",instance="c"}', values: 16384x30 stale}
    alert_rule_test:
      - {eval_time: 60m, alertname: SlotsAwaitCoordinator}
      - {eval_time: 90m, alertname: ClusterDown}
      - eval_time: 90m
        alertname: SlotsAwaitCoordinator
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "No node reports that it serves 8192 slots, and no coordinator is active to recover them"}
      - eval_time: 110m
        alertname: ClusterDown
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "The cluster is down: no node reports that it serves any key"}

  # Only the nodes' metrics are out of reach.
  - interval: 1m
    input_series:
      - {series: 'scatterback_slots_served{job="scatterback",instance="c"}', values: 16384x60}
    alert_rule_test:
      - {eval_time: 60m, alertname: ClusterDown}

  - interval: 1m
    input_series:
      - {series: 'scatterback_slots_unavailable{job="scatterback",instance="a"}', values: 0x60 10x60}
    alert_rule_test:
      - {eval_time: 60m, alertname: KeysUnavailable}
      - eval_time: 110m
        alertname: KeysUnavailable
        exp_alerts:
          - exp_labels: {severity: page, job: scatterback, instance: a}
            exp_annotations: {summary: "10 slots are unavailable, because a log is incomplete"}

  - interval: 1m
    input_series:
      - {series: 'scatterback_slots_recovering{job="scatterback",instance="a"}', values: 0x60 41x60}
    alert_rule_test:
      - {eval_time: 60m, alertname: SlotsNotServed}
      - eval_time: 110m
        alertname: SlotsNotServed
        exp_alerts:
          - exp_labels: {severity: page, job: scatterback, instance: a}
            exp_annotations: {summary: "41 slots are still recovering"}

  - interval: 1m
    input_series:
      - {series: 'scatterback_nodes_read_only{job="scatterback",instance="a"}', values: 0x60 3x60}
    alert_rule_test:
      - {eval_time: 60m, alertname: WritesRefused}
      - eval_time: 110m
        alertname: WritesRefused
        exp_alerts:
          - exp_labels: {severity: page, job: scatterback, instance: a}
            exp_annotations: {summary: "3 nodes take no writes"}

  - interval: 1m
    input_series:
      - {series: 'scatterback_coordinator_active{job="scatterback",instance="a"}', values: 1x60 0x60}
    alert_rule_test:
      - {eval_time: 60m, alertname: NoActiveCoordinator}
      - eval_time: 110m
        alertname: NoActiveCoordinator
        exp_alerts:
          - exp_labels: {severity: page, job: scatterback}
            exp_annotations: {summary: "No coordinator is active, so no crash would be recovered"}

  - interval: 1m
    input_series:
      - {series: 'scatterback_failures_absorbed{job="scatterback",instance="a"}', values: 2x60 1x60}
      - {series: 'scatterback_failures_to_absorb{job="scatterback",instance="a"}', values: 2x60 2x60}
    alert_rule_test:
      - {eval_time: 60m, alertname: MemoryReserveLow}
      - eval_time: 110m
        alertname: MemoryReserveLow
        exp_alerts:
          - exp_labels: {severity: page, job: scatterback, instance: a}
            exp_annotations: {summary: "The free memory can absorb only 1 failures"}

  - interval: 1m
    input_series:
      - {series: 'scatterback_live_bytes{job="scatterback",instance="a"}', values: 80x60 91x60}
      - {series: 'scatterback_capacity_bytes{job="scatterback",instance="a"}', values: 100x60 100x60}
    alert_rule_test:
      - {eval_time: 60m, alertname: MemoryFilling}
      - eval_time: 110m
        alertname: MemoryFilling
        exp_alerts:
          - exp_labels: {severity: ticket, job: scatterback, instance: a}
            exp_annotations: {summary: "The cluster will soon refuse to grow"}

  - interval: 1m
    input_series:
      - {series: 'scatterback_segments_short{job="scatterback",instance="a"}', values: 0x60 50x60}
    alert_rule_test:
      - {eval_time: 60m, alertname: SegmentsLackCopies}
      - eval_time: 110m
        alertname: SegmentsLackCopies
        exp_alerts:
          - exp_labels: {severity: ticket, job: scatterback, instance: a}
            exp_annotations: {summary: "50 segments lack a copy"}

  - interval: 1m
    input_series:
      - {series: 'scatterback_nodes_down{job="scatterback",instance="a"}', values: 0x60 2x60}
    alert_rule_test:
      - {eval_time: 60m, alertname: NodeDown}
      - eval_time: 110m
        alertname: NodeDown
        exp_alerts:
          - exp_labels: {severity: ticket, job: scatterback, instance: a}
            exp_annotations: {summary: "2 nodes are down"}

  - interval: 1m
    input_series:
      - {series: 'up{job="scatterback",instance="a"}', values: 1x60 0x60}
    alert_rule_test:
      - {eval_time: 60m, alertname: ProcessDown}
      - eval_time: 110m
        alertname: ProcessDown
        exp_alerts:
          - exp_labels: {severity: ticket, job: scatterback, instance: a}
            exp_annotations: {summary: "a does not answer"}

  - interval: 1m
    input_series:
      - {series: 'scatterback_recoveries_total{job="scatterback",instance="a"}', values: 7x60 8+1x60}
    alert_rule_test:
      - {eval_time: 60m, alertname: FrequentRecoveries}
      - eval_time: 110m
        alertname: FrequentRecoveries
        exp_alerts:
          - exp_labels: {severity: ticket, job: scatterback, instance: a}
            exp_annotations: {summary: "Nodes keep being declared dead"}

  - interval: 1m
    input_series:
      - {series: 'scatterback_next_recovery_seconds{job="scatterback",instance="a"}', values: 2x60 9x60}
    alert_rule_test:
      - {eval_time: 60m, alertname: RecoveryWouldBeSlow}
      - eval_time: 110m
        alertname: RecoveryWouldBeSlow
        exp_alerts:
          - exp_labels: {severity: ticket, job: scatterback, instance: a}
            exp_annotations: {summary: "The next recovery may take 9 s"}

  - interval: 1m
    input_series:
      - {series: 'scatterback_node_sync_seconds_total{job="scatterback",instance="a"}', values: 0+1x60 61+100x60}
      - {series: 'scatterback_node_syncs_total{job="scatterback",instance="a"}', values: 0+1000x60 61000+1000x60}
    alert_rule_test:
      - {eval_time: 60m, alertname: SlowDisk}
      - eval_time: 110m
        alertname: SlowDisk
        exp_alerts:
          - exp_labels: {severity: ticket, job: scatterback, instance: a}
            exp_annotations: {summary: "The disk of a holds up other nodes' writes"}

  - interval: 1m
    input_series:
      - {series: 'scatterback_node_heads_abandoned_total{job="scatterback",instance="a"}', values: 0+1x60 61+60x60}
    alert_rule_test:
      - {eval_time: 60m, alertname: HeadsAbandoned}
      - eval_time: 110m
        alertname: HeadsAbandoned
        exp_alerts:
          - exp_labels: {severity: ticket, job: scatterback}
            exp_annotations: {summary: "Masters keep leaving backups that stall"}

  - interval: 1m
    input_series:
      - {series: 'scatterback_nodes_hot{job="scatterback",instance="a"}', values: 0x60 1x60}
    alert_rule_test:
      - {eval_time: 60m, alertname: HotNode}
      - eval_time: 110m
        alertname: HotNode
        exp_alerts:
          - exp_labels: {severity: ticket, job: scatterback, instance: a}
            exp_annotations: {summary: "1 nodes get far more requests than the others"}

  # Every coordinator is gone.
  - alert_rule_test:
      - eval_time: 5m
        alertname: NoActiveCoordinator
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "No coordinator is active, so no crash would be recovered"}

  - interval: 1m
    input_series:
      - {series: 'scatterback_nodes_shunned{job="scatterback",instance="a"}', values: 0x60 1x60}
    alert_rule_test:
      - {eval_time: 62m, alertname: NodeShunned}
      - eval_time: 110m
        alertname: NodeShunned
        exp_alerts:
          - exp_labels: {severity: ticket, job: scatterback, instance: a}
            exp_annotations: {summary: "A node loses packets or keeps falling silent"}

  - interval: 1m
    input_series:
      - {series: 'scatterback_node_disk_failed{job="scatterback",instance="a"}', values: 0x60 1x60}
    alert_rule_test:
      - {eval_time: 60m, alertname: DiskFailed}
      - eval_time: 110m
        alertname: DiskFailed
        exp_alerts:
          - exp_labels: {severity: page, job: scatterback, instance: a}
            exp_annotations: {summary: "The disk of a has failed"}

  - interval: 1m
    input_series:
      - {series: 'scatterback_node_disk_nearly_full{job="scatterback",instance="a"}', values: 0x60 1x60}
    alert_rule_test:
      - {eval_time: 60m, alertname: DiskNearlyFull}
      - eval_time: 110m
        alertname: DiskNearlyFull
        exp_alerts:
          - exp_labels: {severity: page, job: scatterback, instance: a}
            exp_annotations: {summary: "The disk of a is nearly full"}

  - interval: 1m
    input_series:
      - {series: 'scatterback_clock_ahead_seconds{job="scatterback",instance="a"}', values: 0x60 -7200x60}
    alert_rule_test:
      - {eval_time: 60m, alertname: WrongClock}
      - eval_time: 110m
        alertname: WrongClock
        exp_alerts:
          - exp_labels: {severity: ticket, job: scatterback, instance: a}
            exp_annotations: {summary: "The wall clock of a is off by -7200 s"}

  - interval: 1m
    input_series:
      - {series: 'scatterback_store_members_down{job="scatterback",instance="a"}', values: 0x60 2x60}
    alert_rule_test:
      - {eval_time: 60m, alertname: StoreMemberDown}
      - eval_time: 110m
        alertname: StoreMemberDown
        exp_alerts:
          - exp_labels: {severity: ticket, job: scatterback, instance: a}
            exp_annotations: {summary: "2 members of etcd are down"}

  - interval: 1m
    input_series:
      - {series: 'scatterback_slots_scarred{job="scatterback",instance="a"}', values: 0x60 41x60}
    alert_rule_test:
      - {eval_time: 60m, alertname: KeysTorn}
      - eval_time: 110m
        alertname: KeysTorn
        exp_alerts:
          - exp_labels: {severity: ticket, job: scatterback, instance: a}
            exp_annotations: {summary: "41 slots refuse some keys since an accepted loss"}

  - interval: 1m
    input_series:
      - {series: 'scatterback_rack_loss_has_copies{job="scatterback",instance="a"}', values: 1x120}
      - {series: 'scatterback_rack_loss_has_memory{job="scatterback",instance="a"}', values: 1x60 0x60}
      - {series: 'scatterback_rack_warnings{job="scatterback",instance="a"}', values: 0x120}
    alert_rule_test:
      - {eval_time: 60m, alertname: RackCannotBeLost}
      - eval_time: 110m
        alertname: RackCannotBeLost
        exp_alerts:
          - exp_labels: {severity: ticket, job: scatterback, instance: a}
            exp_annotations: {summary: "The cluster would not ride out the loss of a rack"}
