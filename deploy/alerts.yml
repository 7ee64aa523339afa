# Prometheus alert rules for the nodes of one cluster, scraped as the job "stickymoe".
groups:
  - name: stickymoe
    rules:
      - alert: StickymoeSloMissed
        expr: |
          sum(rate(stickymoe_slo_turns_total{outcome="good"}[5m]))
            / sum(rate(stickymoe_slo_turns_total[5m])) < 0.95
          and sum(increase(stickymoe_slo_turns_total[5m])) >= 100
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "Only {{ $value | humanizePercentage }} of the turns meet the SLO"
      - alert: StickymoeShardsWithoutQuorum
        # The median, because a node that is cut off reaches no quorum at all.
        expr: quantile(0.5, stickymoe_log_unavailable_shards) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} log shards have no quorum, so their dialogues get 503"
      - alert: StickymoeRecoveryNeeded
        expr: stickymoe_log_needs_recovery == 1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} waits for `stickymoe recover`"
      - alert: StickymoeNodeDown
        expr: up{job="stickymoe"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot be scraped"
      - alert: StickymoeNodeUnhealthy
        expr: stickymoe_node_state{state=~"slow|unavailable|fenced|disk full|disk failed"} == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is in the state {{ $labels.state }}"
      - alert: StickymoeNodeCutOff
        expr: stickymoe_unreachable_nodes > scalar(min(stickymoe_unreachable_nodes))
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot reach nodes that others reach"
      - alert: StickymoeCatchUpSlow
        expr: stickymoe_log_catching_up_shards > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not vote on {{ $value }} log shards"
      - alert: StickymoeExpertUnreachable
        expr: stickymoe_placement_has_coverage == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot reach a copy of every expert"
      - alert: StickymoeLinksSlow
        expr: stickymoe_peer_median_delay_seconds > 0.01
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} waits {{ $value | humanizeDuration }} longer for most peers than `links` states"
      - alert: StickymoeDiskFillsWithinADay
        expr: predict_linear(stickymoe_log_disk_free_bytes[6h], 86400) < 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "The log's disk at {{ $labels.instance }} fills within a day"
      - alert: StickymoeErasurePending
        expr: stickymoe_log_erasure_pending == 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Deleted text may remain on the disk of {{ $labels.instance }}"
      - alert: StickymoeCertificateExpiring
        expr: stickymoe_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The {{ $labels.certificate }} certificate of {{ $labels.instance }} expires within 14 days"
      - alert: StickymoeReloadFailing
        expr: stickymoe_reload_failing == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} still uses its previous {{ $labels.file }}; see `stickymoe status`"
      - alert: StickymoeLogLinesDropped
        expr: increase(stickymoe_dropped_log_lines_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "The reader of the stderr of {{ $labels.instance }} is stalled"
      - alert: StickymoeVersionsDiffer
        expr: count(count by (version) (stickymoe_build_info)) > 1
        for: 6h
        labels: {severity: warning}
        annotations:
          summary: "The nodes run {{ $value }} versions"
