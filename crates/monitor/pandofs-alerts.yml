# Prometheus alert rules for the metrics of `pandofs monitor`. Name this file in `rule_files`.
groups:
  - name: pandofs
    rules:
      - alert: PandoFSMonitorDown
        expr: absent(pandofs_report_timestamp_seconds) or time() - pandofs_report_timestamp_seconds > 120
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: There is no current report, so no other PandoFS alert can fire. Check `pandofs monitor`.

      - alert: PandoFSShardsUnavailable
        expr: pandofs_unavailable_shards > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} shards of {{ $labels.site }} have no reachable leader. Start its nodes, or check the network."

      - alert: PandoFSWritesAtRisk
        expr: pandofs_potential_loss_seconds > 60
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: Writes exist only at {{ $labels.site }}, and would be lost with it. Check its links.

      - alert: PandoFSDiskFull
        expr: pandofs_disk_full == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.node }} refuses writes. Free space, enlarge the file system or add a node."

      - alert: PandoFSDiskFailing
        expr: pandofs_disk_failing == 1
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: A disk of {{ $labels.node }} fails or blocks its calls. `pandofs status` has the error. Replace the disk.

      - alert: PandoFSSiteRestored
        expr: max without (site) (pandofs_peer_restored) == 1
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.peer }} was restored from a backup, and is read-only. Retire it."

      # One alert per site, however many of its nodes are down.
      - alert: PandoFSNodesDown
        expr: count without (node) (pandofs_node_up == 0)
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Nodes down at {{ $labels.site }}: {{ $value }}. `pandofs status` names them."

      - alert: PandoFSShardsDegraded
        expr: pandofs_degraded_shards > 0
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: Shards of {{ $labels.site }} survive no further failure. Start or add a node.

      - alert: PandoFSLinkDown
        expr: pandofs_link_silent == 1
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.site }} hears nothing from {{ $labels.peer }}. Check the network."

      - alert: PandoFSLagHigh
        expr: pandofs_lag_data_seconds > 60 unless pandofs_link_silent == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.peer }} is behind {{ $labels.site }}. Check the bandwidth and the load."

      - alert: PandoFSCleanupBlocked
        expr: max without (site) (pandofs_cleanup_blocked) == 1
        for: 6h
        labels: { severity: warning }
        annotations:
          summary: Tombstones accumulate until {{ $labels.peer }} catches up or is retired.

      - alert: PandoFSDiskLow
        expr: pandofs_disk_available_bytes / pandofs_disk_size_bytes < 0.1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: The disk of {{ $labels.node }} is more than 90% full. Enlarge it or add a node.

      - alert: PandoFSCorruptChunks
        expr: increase(pandofs_corrupt_chunks_total[1h]) > 0
        labels: { severity: warning }
        annotations:
          summary: The scrub has found corrupt file data on {{ $labels.node }}. Check its disk.

      - alert: PandoFSDiskErrors
        expr: increase(pandofs_disk_errors_total[1h]) > 0 unless pandofs_disk_failing == 1
        labels: { severity: warning }
        annotations:
          summary: A disk of {{ $labels.node }} has returned errors in the last hour. Check its kernel log.

      - alert: PandoFSCallsSlow
        expr: histogram_quantile(0.99, sum without (node, kind) (rate(pandofs_call_duration_seconds_bucket[5m]))) > 0.5
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: One call in a hundred at {{ $labels.site }} takes over 0.5 s. Check its disks and its load.

      - alert: PandoFSCertificateExpiring
        expr: count without (node) (pandofs_certificate_expiry_timestamp_seconds - time() < 30 * 86400)
        labels: { severity: warning }
        annotations:
          summary: Node certificates of {{ $labels.site }} expire within 30 days. Run `pandofs certificate renew`.
