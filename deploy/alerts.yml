# Prometheus alerts for one cluster. docs/runbook.md says what to do about each.
# They expect a job named "scatterback" that scrapes --metrics-addr of every node and coordinator.
groups:
  - name: scatterback
    rules:
      # These two rest on the nodes' own word, since after a power cut no coordinator is active.
      - alert: ClusterDown
        expr: (sum(scatterback_node_slots_served) or vector(0)) == 0 unless on () scatterback_slots_served > 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "The cluster is down: no node reports that it serves any key"}

      - alert: SlotsAwaitCoordinator
        expr: 16384 - (sum(scatterback_node_slots_served) > 0) > 0 unless on () scatterback_slots_served
        for: 1m
        labels: {severity: page}
        annotations: {summary: "No node reports that it serves {{ $value }} slots, and no coordinator is active to recover them"}

      - alert: KeysUnavailable
        expr: scatterback_slots_unavailable > 0
        for: 30s
        labels: {severity: page}
        annotations: {summary: "{{ $value }} slots are unavailable, because a log is incomplete"}

      - alert: SlotsNotServed
        expr: scatterback_slots_recovering > 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "{{ $value }} slots are still recovering"}

      - alert: WritesRefused
        expr: scatterback_nodes_read_only > 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "{{ $value }} nodes take no writes"}

      - alert: TooFewMachines
        expr: scatterback_sound_machines < 4
        for: 1m
        labels: {severity: page}
        annotations: {summary: "A write needs four machines with sound disks, and {{ $value }} are up"}

      - alert: OutOfMemory
        expr: scatterback_nodes_out_of_memory > 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "{{ $value }} nodes refuse writes for lack of memory"}

      - alert: StoreRefusesWrites
        expr: max by (job) (scatterback_store_alarm) > 0
        labels: {severity: page}
        annotations: {summary: "etcd has raised an alarm, so no crash would be recovered"}

      - alert: NoActiveCoordinator
        expr: max by (job) (scatterback_coordinator_active) == 0 or absent(scatterback_coordinator_active)
        for: 1m
        labels: {severity: page}
        annotations: {summary: "No coordinator is active, so no crash would be recovered"}

      - alert: MemoryReserveLow
        expr: scatterback_failures_absorbed < scatterback_failures_to_absorb
        for: 5m
        labels: {severity: page}
        annotations: {summary: "The free memory can absorb only {{ $value }} failures"}

      - alert: MemoryFilling
        expr: scatterback_live_bytes / scatterback_capacity_bytes > 0.9 or scatterback_growth_left_ratio < 0.05 or scatterback_failures_absorbed == scatterback_failures_to_absorb
        for: 30m
        labels: {severity: ticket}
        annotations: {summary: "The cluster will soon refuse to grow"}

      - alert: KeysTorn
        expr: scatterback_slots_scarred > 0
        for: 30m
        labels: {severity: ticket}
        annotations: {summary: "{{ $value }} slots refuse some keys since an accepted loss"}

      - alert: RackCannotBeLost
        expr: scatterback_rack_loss_has_copies == 0 or scatterback_rack_loss_has_memory == 0 or scatterback_rack_warnings > 0
        for: 30m
        labels: {severity: ticket}
        annotations: {summary: "The cluster would not ride out the loss of a rack"}

      - alert: SegmentsLackCopies
        expr: scatterback_segments_short > 0
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "{{ $value }} segments lack a copy"}

      - alert: NodeDown
        expr: scatterback_nodes_down > 0
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "{{ $value }} nodes are down"}

      - alert: StoreMemberDown
        expr: scatterback_store_members_down > 0
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "{{ $value }} members of etcd are down"}

      - alert: ProcessDown
        expr: up{job="scatterback"} == 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} does not answer"}

      - alert: FrequentRecoveries
        expr: increase(scatterback_recoveries_total[15m]) > 3
        labels: {severity: ticket}
        annotations: {summary: "Nodes keep being declared dead"}

      - alert: RecoveryWouldBeSlow
        expr: scatterback_next_recovery_seconds > 5
        for: 30m
        labels: {severity: ticket}
        annotations: {summary: "The next recovery may take {{ $value }} s"}

      - alert: DiskFailed
        expr: scatterback_node_disk_failed > 0
        labels: {severity: page}
        annotations: {summary: "The disk of {{ $labels.instance }} has failed"}

      - alert: DiskNearlyFull
        expr: scatterback_node_disk_nearly_full > 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "The disk of {{ $labels.instance }} is nearly full"}

      - alert: WrongClock
        expr: scatterback_clock_ahead_seconds != 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "The wall clock of {{ $labels.instance }} is off by {{ $value }} s"}

      - alert: CertificateExpires
        expr: (scatterback_certificate_expiry_seconds > 0) - time() < 30 * 24 * 3600
        labels: {severity: ticket}
        annotations: {summary: "A certificate of {{ $labels.instance }} expires within 30 days"}

      - alert: NodeShunned
        expr: scatterback_nodes_shunned > 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "A node loses packets or keeps falling silent"}

      - alert: SlowDisk
        expr: rate(scatterback_node_sync_seconds_total[5m]) / rate(scatterback_node_syncs_total[5m]) > 0.05
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "The disk of {{ $labels.instance }} holds up other nodes' writes"}

      - alert: HeadsAbandoned
        expr: sum by (job) (rate(scatterback_node_heads_abandoned_total[10m])) > 0.1
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "Masters keep leaving backups that stall"}

      - alert: HotNode
        expr: scatterback_nodes_hot > 0
        for: 30m
        labels: {severity: ticket}
        annotations: {summary: "{{ $value }} nodes get far more requests than the others"}
