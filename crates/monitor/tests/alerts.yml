# Run by `promtool test rules`. Each rule fires for its fault after its delay, and none fires for a healthy cluster.
rule_files: [../pandofs-alerts.yml]
evaluation_interval: 1m

tests:
  - name: a healthy cluster, with values at the thresholds and with brief faults
    interval: 1m
    input_series:
      - { series: pandofs_report_timestamp_seconds, values: 0+60x400 }
      - { series: 'pandofs_unavailable_shards{site="a"}', values: 0x399 1 }
      - { series: 'pandofs_degraded_shards{site="a"}', values: 0x380 1x19 }
      - { series: 'pandofs_potential_loss_seconds{site="a"}', values: 60x400 }
      - { series: 'pandofs_disk_full{site="a",node="a-0"}', values: 0x400 }
      - { series: 'pandofs_disk_failing{site="a",node="a-0"}', values: 0x399 1 }
      - { series: 'pandofs_disk_errors_total{site="a",node="a-0"}', values: 3x400 }
      - { series: 'pandofs_peer_restored{site="a",peer="b"}', values: 0x400 }
      - { series: 'pandofs_node_up{site="a",node="a-0"}', values: 1x397 0x2 }
      - { series: 'pandofs_link_silent{site="a",peer="b"}', values: 0x400 }
      - { series: 'pandofs_lag_data_seconds{site="a",peer="b"}', values: 60x400 }
      - { series: 'pandofs_cleanup_blocked{site="a",peer="b"}', values: 0x100 1x299 }
      - { series: 'pandofs_disk_available_bytes{site="a",node="a-0"}', values: 10x400 }
      - { series: 'pandofs_disk_size_bytes{site="a",node="a-0"}', values: 100x400 }
      - { series: 'pandofs_corrupt_chunks_total{site="a",node="a-0"}', values: 3x400 }
      - { series: 'pandofs_call_duration_seconds_bucket{site="a",node="a-0",le="0.256"}', values: 0+995x400 }
      - { series: 'pandofs_call_duration_seconds_bucket{site="a",node="a-0",le="1.024"}', values: 0+1000x400 }
      - { series: 'pandofs_call_duration_seconds_bucket{site="a",node="a-0",le="+Inf"}', values: 0+1000x400 }
      - { series: 'pandofs_certificate_expiry_timestamp_seconds{site="a",node="a-0"}', values: 2700000x400 }
    promql_expr_test:
      - { expr: 'ALERTS{alertstate="firing"}', eval_time: 400m, exp_samples: [] }

  - name: every fault at once
    interval: 1m
    input_series:
      - { series: pandofs_report_timestamp_seconds, values: 0x400 }
      - { series: 'pandofs_unavailable_shards{site="a"}', values: 2x400 }
      - { series: 'pandofs_degraded_shards{site="a"}', values: 1x400 }
      - { series: 'pandofs_potential_loss_seconds{site="a"}', values: 61x400 }
      - { series: 'pandofs_disk_full{site="a",node="a-0"}', values: 1x400 }
      - { series: 'pandofs_disk_failing{site="a",node="a-0"}', values: 1x400 }
      - { series: 'pandofs_disk_errors_total{site="a",node="a-0"}', values: 0+1x400 }
      - { series: 'pandofs_disk_errors_total{site="a",node="a-3"}', values: 0x390 1x9 }
      - { series: 'pandofs_peer_restored{site="a",peer="b"}', values: 1x400 }
      - { series: 'pandofs_peer_restored{site="c",peer="b"}', values: 1x400 }
      - { series: 'pandofs_node_up{site="a",node="a-1"}', values: 0x400 }
      - { series: 'pandofs_node_up{site="a",node="a-2"}', values: 0x400 }
      - { series: 'pandofs_link_silent{site="a",peer="b"}', values: 1x400 }
      - { series: 'pandofs_lag_data_seconds{site="a",peer="b"}', values: 61x400 }
      - { series: 'pandofs_lag_data_seconds{site="a",peer="c"}', values: 61x400 }
      - { series: 'pandofs_cleanup_blocked{site="a",peer="b"}', values: 1x400 }
      - { series: 'pandofs_disk_available_bytes{site="a",node="a-0"}', values: 9x400 }
      - { series: 'pandofs_disk_size_bytes{site="a",node="a-0"}', values: 100x400 }
      - { series: 'pandofs_corrupt_chunks_total{site="a",node="a-0"}', values: 0x390 1x9 }
      - { series: 'pandofs_call_duration_seconds_bucket{site="a",node="a-0",le="0.256"}', values: 0+900x400 }
      - { series: 'pandofs_call_duration_seconds_bucket{site="a",node="a-0",le="1.024"}', values: 0+1000x400 }
      - { series: 'pandofs_call_duration_seconds_bucket{site="a",node="a-0",le="+Inf"}', values: 0+1000x400 }
      - { series: 'pandofs_certificate_expiry_timestamp_seconds{site="a",node="a-0"}', values: 2600000x400 }
    promql_expr_test:
      - expr: count by (alertname, site, peer, node) (ALERTS{alertstate="firing"})
        eval_time: 400m
        exp_samples:
          - { value: 1, labels: '{alertname="PandoFSMonitorDown"}' }
          - { value: 1, labels: '{alertname="PandoFSShardsUnavailable",site="a"}' }
          - { value: 1, labels: '{alertname="PandoFSWritesAtRisk",site="a"}' }
          - { value: 1, labels: '{alertname="PandoFSDiskFull",site="a",node="a-0"}' }
          - { value: 1, labels: '{alertname="PandoFSDiskFailing",site="a",node="a-0"}' }
          - { value: 1, labels: '{alertname="PandoFSDiskErrors",site="a",node="a-3"}' }
          - { value: 1, labels: '{alertname="PandoFSSiteRestored",peer="b"}' }
          - { value: 1, labels: '{alertname="PandoFSNodesDown",site="a"}' }
          - { value: 1, labels: '{alertname="PandoFSShardsDegraded",site="a"}' }
          - { value: 1, labels: '{alertname="PandoFSLinkDown",site="a",peer="b"}' }
          - { value: 1, labels: '{alertname="PandoFSLagHigh",site="a",peer="c"}' }
          - { value: 1, labels: '{alertname="PandoFSCleanupBlocked",peer="b"}' }
          - { value: 1, labels: '{alertname="PandoFSDiskLow",site="a",node="a-0"}' }
          - { value: 1, labels: '{alertname="PandoFSCorruptChunks",site="a",node="a-0"}' }
          - { value: 1, labels: '{alertname="PandoFSCallsSlow",site="a"}' }
          - { value: 1, labels: '{alertname="PandoFSCertificateExpiring",site="a"}' }
    alert_rule_test:
      - alertname: PandoFSNodesDown
        eval_time: 5m
        exp_alerts:
          - exp_labels: { severity: warning, site: a }
            exp_annotations: { summary: "Nodes down at a: 2. `pandofs status` names them." }

  - name: no monitor
    interval: 1m
    input_series: []
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples: [{ value: 1, labels: '{alertname="PandoFSMonitorDown"}' }]
