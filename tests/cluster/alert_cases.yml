# Each case lists all alerts that fire.
rule_files: [../../deploy/alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'stickymoe_slo_turns_total{outcome="good"}', values: 0+90x20}
      - {series: 'stickymoe_slo_turns_total{outcome="ttft"}', values: 0+10x20}
    promql_expr_test:
      - expr: sum without (alertstate, severity) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples: [{labels: '{alertname="StickymoeSloMissed"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'stickymoe_slo_turns_total{outcome="good"}', values: 0x20 0+96x20}
      - {series: 'stickymoe_slo_turns_total{outcome="busy"}', values: 0+1x20 20+4x20}
    promql_expr_test:
      # A few failures in an idle cluster, and then 96% good turns.
      - {expr: ALERTS, eval_time: 15m, exp_samples: []}
      - {expr: ALERTS, eval_time: 40m, exp_samples: []}
  - interval: 1m
    input_series:
      - {series: 'stickymoe_log_unavailable_shards{instance="a"}', values: 12x10}
      - {series: 'stickymoe_log_unavailable_shards{instance="b"}', values: 12x10}
      - {series: 'stickymoe_log_unavailable_shards{instance="c"}', values: 12x10}
    promql_expr_test:
      - expr: sum without (alertstate, severity) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples: [{labels: '{alertname="StickymoeShardsWithoutQuorum"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'stickymoe_log_unavailable_shards{instance="a"}', values: 1024x10}
      - {series: 'stickymoe_log_unavailable_shards{instance="b"}', values: 0x10}
      - {series: 'stickymoe_log_unavailable_shards{instance="c"}', values: 0x10}
      - {series: 'stickymoe_unreachable_nodes{instance="a"}', values: 2x10}
      - {series: 'stickymoe_unreachable_nodes{instance="b"}', values: 1x10}
      - {series: 'stickymoe_unreachable_nodes{instance="c"}', values: 1x10}
    promql_expr_test:
      - expr: sum without (alertstate, severity) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples: [{labels: '{alertname="StickymoeNodeCutOff", instance="a"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'up{job="stickymoe", instance="a"}', values: 0x10}
      - {series: 'up{job="stickymoe", instance="b"}', values: 1x3 0 1x5}
      - {series: 'up{job="other"}', values: 0x10}
    promql_expr_test:
      - expr: sum without (alertstate, severity) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples: [{labels: '{alertname="StickymoeNodeDown", instance="a", job="stickymoe"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'stickymoe_log_needs_recovery', values: 1x10}
    promql_expr_test:
      - expr: sum without (alertstate, severity) (ALERTS{alertstate="firing"})
        eval_time: 8m
        exp_samples: [{labels: '{alertname="StickymoeRecoveryNeeded"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'stickymoe_node_state{state="disk full"}', values: 1x10}
      - {series: 'stickymoe_node_state{state="draining"}', values: 1x10}
    promql_expr_test:
      - expr: sum without (alertstate, severity) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples: [{labels: '{alertname="StickymoeNodeUnhealthy", state="disk full"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'stickymoe_log_catching_up_shards{instance="a"}', values: 3x40}
      - {series: 'stickymoe_log_catching_up_shards{instance="b"}', values: 0x30 3x10}
    promql_expr_test:
      - expr: sum without (alertstate, severity) (ALERTS{alertstate="firing"})
        eval_time: 35m
        exp_samples: [{labels: '{alertname="StickymoeCatchUpSlow", instance="a"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'stickymoe_placement_has_coverage{instance="a"}', values: 0x10}
      - {series: 'stickymoe_placement_has_coverage{instance="b"}', values: 1x10}
    promql_expr_test:
      - expr: sum without (alertstate, severity) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples: [{labels: '{alertname="StickymoeExpertUnreachable", instance="a"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'stickymoe_peer_median_delay_seconds{instance="a"}', values: 0.03x10}
      - {series: 'stickymoe_peer_median_delay_seconds{instance="b"}', values: 0.002x10}
    promql_expr_test:
      - expr: sum without (alertstate, severity) (ALERTS{alertstate="firing"})
        eval_time: 8m
        exp_samples: [{labels: '{alertname="StickymoeLinksSlow", instance="a"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'stickymoe_log_disk_free_bytes{instance="a"}', values: 1000-1x100}
      - {series: 'stickymoe_log_disk_free_bytes{instance="b"}', values: 2000-1x100}
    promql_expr_test:
      - expr: sum without (alertstate, severity) (ALERTS{alertstate="firing"})
        eval_time: 90m
        exp_samples: [{labels: '{alertname="StickymoeDiskFillsWithinADay", instance="a"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'stickymoe_log_erasure_pending{instance="a"}', values: 1x20}
      - {series: 'stickymoe_log_erasure_pending{instance="b"}', values: 1x9 0 1x10}
    promql_expr_test:
      - expr: sum without (alertstate, severity) (ALERTS{alertstate="firing"})
        eval_time: 18m
        exp_samples: [{labels: '{alertname="StickymoeErasurePending", instance="a"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'stickymoe_certificate_expiry_timestamp_seconds{certificate="https"}', values: 1200000x10}
      - {series: 'stickymoe_certificate_expiry_timestamp_seconds{certificate="peer"}', values: 1300000x10}
    promql_expr_test:
      - expr: sum without (alertstate, severity) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples: [{labels: '{alertname="StickymoeCertificateExpiring", certificate="https"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'stickymoe_reload_failing{file="keys"}', values: 0x10}
      - {series: 'stickymoe_reload_failing{file="certificate"}', values: 1x10}
    promql_expr_test:
      - expr: sum without (alertstate, severity) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples: [{labels: '{alertname="StickymoeReloadFailing", file="certificate"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'stickymoe_dropped_log_lines_total{instance="a"}', values: 0+5x10}
      - {series: 'stickymoe_dropped_log_lines_total{instance="b"}', values: 7x10}
    promql_expr_test:
      - expr: sum without (alertstate, severity) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples: [{labels: '{alertname="StickymoeLogLinesDropped", instance="a"}', value: 1}]
  - interval: 1m
    input_series:
      - {series: 'stickymoe_build_info{version="0.2.0"}', values: 1x380}
      - {series: 'stickymoe_build_info{version="0.3.0"}', values: 1x380}
    promql_expr_test:
      - expr: sum without (alertstate, severity) (ALERTS{alertstate="firing"})
        eval_time: 370m
        exp_samples: [{labels: '{alertname="StickymoeVersionsDiffer"}', value: 1}]
