rule_files: [../../../deploy/alerts.yaml]
tests:
  - name: a ready staging cluster hides no outage, and agents are no cluster
    interval: 1m
    input_series:
      - {series: 'ringkv_ready{job="ringkv", instance="a"}', values: 1 1 stale}
      - {series: 'ringkv_ready{job="ringkv", instance="b"}', values: 1 1 0x10}
      - {series: 'ringkv_ready{job="ringkv-staging", instance="c"}', values: 1x12}
      - {series: 'up{job="ringkv-agents", instance="d"}', values: 1x12}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 1m}
      - expr: ALERTS
        eval_time: 10m
        exp_samples: [{labels: 'ALERTS{alertname="RingkvNoNodeReady", alertstate="firing", job="ringkv", severity="critical"}', value: 1}]
  - name: no node was ever scraped
    interval: 1m
    promql_expr_test:
      - expr: ALERTS
        eval_time: 10m
        exp_samples: [{labels: 'ALERTS{alertname="RingkvNoNodeReady", alertstate="firing", severity="critical"}', value: 1}]
  - name: a node with a hung disk still answers scrapes, and the alert names its cluster
    interval: 1m
    input_series:
      - {series: 'ringkv_ready{job="ringkv", instance="a"}', values: 1x5}
      - {series: 'ringkv_cluster_down_nodes{job="ringkv", instance="a"}', values: 0x5}
      - {series: 'ringkv_ready{job="ringkv-staging", instance="b"}', values: 1x5}
      - {series: 'ringkv_cluster_down_nodes{job="ringkv-staging", instance="b"}', values: 1x5}
    promql_expr_test:
      - expr: ALERTS
        eval_time: 1m
        exp_samples: [{labels: 'ALERTS{alertname="RingkvNodeCountsAsDown", alertstate="firing", job="ringkv-staging", severity="warning"}', value: 1}]
  - name: the leader names a node that is demoted for lag, also across a change of leader
    interval: 1m
    input_series:
      - {series: 'ringkv_ready{job="ringkv", instance="a"}', values: 1x5}
      - {series: 'ringkv_cluster_lagging_node{job="ringkv", instance="a", node="c:7000"}', values: 1 1 stale}
      - {series: 'ringkv_cluster_lagging_node{job="ringkv", instance="b", node="c:7000"}', values: _ _ 1 1 1}
      - {series: 'ringkv_cluster_lagging_node{job="ringkv", instance="c"}', values: 0x5}
    promql_expr_test:
      - expr: ALERTS
        eval_time: 3m
        exp_samples: [{labels: 'ALERTS{alertname="RingkvNodeCannotKeepUp", alertstate="firing", job="ringkv", node="c:7000", severity="warning"}', value: 1}]
  - name: a standby is behind once no node knows better, and another cluster never is
    interval: 1m
    input_series:
      - {series: 'ringkv_standby_lag_seconds{job="primary", instance="a"}', values: 0x10}
      - {series: 'ringkv_standby_lag_seconds{job="standby", instance="b"}', values: 1 1 1 1 61+60x6}
      - {series: 'ringkv_standby_lag_seconds{job="standby", instance="c"}', values: 3200000000x10}
    promql_expr_test:
      - {expr: 'ALERTS{alertname="RingkvStandbyIsBehind"}', eval_time: 3m}
      - expr: ALERTS{alertname="RingkvStandbyIsBehind"}
        eval_time: 6m
        exp_samples: [{labels: 'ALERTS{alertname="RingkvStandbyIsBehind", alertstate="firing", job="standby", severity="critical"}', value: 1}]
  - name: one current worker suffices for an archive, and none does not
    interval: 1m
    input_series:
      - {series: 'ringkv_ready{job="ringkv", instance="a"}', values: 1x10}
      - {series: 'ringkv_archive_cut_age_seconds{job="ringkv-archive", instance="b"}', values: 1 1 1 1 stale}
      - {series: 'ringkv_archive_cut_age_seconds{job="ringkv-archive", instance="c"}', values: 100+60x5 stale}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 3m}
      - expr: ALERTS
        eval_time: 5m
        exp_samples: [{labels: 'ALERTS{alertname="RingkvArchiveIsBehind", alertstate="firing", job="ringkv-archive", severity="critical"}', value: 1}]
      - expr: ALERTS
        eval_time: 9m
        exp_samples: [{labels: 'ALERTS{alertname="RingkvArchiveIsBehind", alertstate="firing", job="ringkv-archive", severity="critical"}', value: 1}]
  - name: a relay that is cut off has one alert, and one that only lags has another
    interval: 1m
    input_series:
      - {series: 'ringkv_ready{job="ringkv", instance="a"}', values: 1x30}
      - {series: 'ringkv_relay_ring_version{job="ringkv-relays", instance="r"}', values: 7 7 7 7 7 7 7 7 0 0}
      - {series: 'ringkv_relay_unreachable_ranges{job="ringkv-relays", instance="r"}', values: 0 0 6 6 0x5}
      - {series: 'ringkv_relay_lag_seconds{job="ringkv-relays", instance="r"}', values: 0.4 0.4 60 120 3 3 0.4 0.4 0 0}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 1m}
      - expr: ALERTS
        eval_time: 3m
        exp_samples: [{labels: 'ALERTS{alertname="RingkvRelayIsCutOff", alertstate="firing", job="ringkv-relays", instance="r", severity="critical"}', value: 1}]
      - expr: ALERTS
        eval_time: 5m
        exp_samples: [{labels: 'ALERTS{alertname="RingkvRelayLag", alertstate="firing", job="ringkv-relays", instance="r", severity="warning"}', value: 1}]
      - {expr: ALERTS, eval_time: 7m}
      - expr: ALERTS
        eval_time: 9m
        exp_samples: [{labels: 'ALERTS{alertname="RingkvRelayIsCutOff", alertstate="firing", job="ringkv-relays", instance="r", severity="critical"}', value: 1}]
  - name: a relay warns before it refuses watches
    interval: 1m
    input_series:
      - {series: 'ringkv_ready{job="ringkv", instance="a"}', values: 1x30}
      - {series: 'ringkv_relay_limit_bytes{job="ringkv-relays", instance="r"}', values: 1000x30}
      - {series: 'ringkv_relay_used_bytes{job="ringkv-relays", instance="r"}', values: 390 410x18 100x10}
      - {series: 'ringkv_relay_refused_watches_total{job="ringkv-relays", instance="r"}', values: 0x22 3x5}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 0m}
      - expr: ALERTS
        eval_time: 17m
        exp_samples: [{labels: 'ALERTS{alertname="RingkvRelayNearMemoryLimit", alertstate="firing", job="ringkv-relays", instance="r", severity="warning"}', value: 1}]
      - {expr: ALERTS, eval_time: 21m}
      - expr: ALERTS
        eval_time: 24m
        exp_samples: [{labels: 'ALERTS{alertname="RingkvRelayRefusesWatches", alertstate="firing", job="ringkv-relays", instance="r", severity="critical"}', value: 1}]
  - name: only the busier of two relays has an alert
    interval: 1m
    input_series:
      - {series: 'ringkv_ready{job="ringkv", instance="a"}', values: 1x30}
      - {series: 'ringkv_relay_loop_batch_seconds_sum{job="ringkv-relays", instance="r"}', values: 0+54x20}
      - {series: 'ringkv_relay_loop_batch_seconds_sum{job="ringkv-relays", instance="s"}', values: 0+42x20}
    promql_expr_test:
      - expr: ALERTS
        eval_time: 20m
        exp_samples: [{labels: 'ALERTS{alertname="RingkvRelayIsBusy", alertstate="firing", job="ringkv-relays", instance="r", severity="warning"}', value: 1}]
  - name: a failover and its return are no alert
    interval: 1m
    input_series:
      - {series: 'ringkv_ready{job="ringkv", instance="a"}', values: 1x30}
      - {series: 'ringkv_client_relay_changes_total{job="ringkv-agents", instance="c"}', values: 0 1 2x10}
      - {series: 'ringkv_client_relay_changes_total{job="ringkv-agents", instance="d"}', values: 0+2x12}
    promql_expr_test:
      - expr: ALERTS
        eval_time: 10m
        exp_samples: [{labels: 'ALERTS{alertname="RingkvClientChangesRelays", alertstate="firing", job="ringkv-agents", instance="d", severity="warning"}', value: 1}]
  - name: a corrupt value raises an alert only if its repair fails
    interval: 1m
    input_series:
      - {series: 'ringkv_corrupt_values{job="ringkv", instance="a"}', values: 0 1 0 0}
      - {series: 'ringkv_corrupt_values{job="ringkv", instance="b"}', values: 0 1 1 1}
    promql_expr_test:
      - expr: 'ALERTS{alertname="RingkvUnrepairedValues"}'
        eval_time: 2m
        exp_samples: [{labels: 'ALERTS{alertname="RingkvUnrepairedValues", alertstate="firing", instance="b", job="ringkv", severity="critical"}', value: 1}]
  - name: a cluster that awaits resume raises an alert, although its nodes are ready
    interval: 1m
    input_series:
      - {series: 'ringkv_ready{job="ringkv", instance="a"}', values: 1x10}
      - {series: 'ringkv_cluster_awaits_resume{job="ringkv", instance="a"}', values: 1x10}
      - {series: 'ringkv_cluster_awaits_resume{job="ringkv-staging", instance="b"}', values: 1 1 0x8}
    promql_expr_test:
      - expr: ALERTS
        eval_time: 6m
        exp_samples: [{labels: 'ALERTS{alertname="RingkvClusterAwaitsResume", alertstate="firing", job="ringkv", severity="critical"}', value: 1}]
  - name: one node that is not ready raises an alert, unless it copies ranges
    interval: 1m
    input_series:
      - {series: 'ringkv_ready{job="ringkv", instance="a"}', values: 1x20}
      - {series: 'ringkv_ready{job="ringkv", instance="b"}', values: 0x20}
      - {series: 'ringkv_learner_copied_bytes{job="ringkv", instance="b"}', values: 0x20}
      - {series: 'ringkv_ready{job="ringkv", instance="c"}', values: 0x20}
      - {series: 'ringkv_learner_copied_bytes{job="ringkv", instance="c"}', values: 0+1000x20}
    promql_expr_test:
      - expr: ALERTS
        eval_time: 15m
        exp_samples: [{labels: 'ALERTS{alertname="RingkvNodeNotReady", alertstate="firing", job="ringkv", instance="b", severity="warning"}', value: 1}]
  - name: the clients of a standby may lag by a minute, until its promotion
    interval: 1m
    input_series:
      - {series: 'ringkv_client_view_lag_seconds{job="games", instance="a"}', values: 3x10}
      - {series: 'ringkv_client_reads_standby{job="games", instance="a"}', values: 1x4 0x5}
      - {series: 'ringkv_client_view_lag_seconds{job="games", instance="b"}', values: 61x4 0x5}
      - {series: 'ringkv_client_reads_standby{job="games", instance="b"}', values: 1x10}
    promql_expr_test:
      - expr: ALERTS{alertname="RingkvViewLag"}
        eval_time: 3m
        exp_samples: [{labels: 'ALERTS{alertname="RingkvViewLag", alertstate="firing", job="games", instance="b", severity="critical"}', value: 1}]
      - expr: ALERTS{alertname="RingkvViewLag"}
        eval_time: 8m
        exp_samples: [{labels: 'ALERTS{alertname="RingkvViewLag", alertstate="firing", job="games", instance="a", severity="critical"}', value: 1}]
