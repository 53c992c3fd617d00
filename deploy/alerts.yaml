# Prometheus alert rules. Scrape the nodes of each cluster as one job, whose name starts with "ringkv", and the relays of each site as another.
groups:
  - name: ringkv
    rules:
      - alert: RingkvRangeUnavailable
        expr: max by (job) (ringkv_cluster_unavailable_ranges) > 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "Ranges of {{ $labels.job }} cannot save writes, or a node cannot reach their voters."
          description: "Run ringkv status, which names the nodes to start. Stop no node meanwhile."
      # The first term covers a job that has had nodes within a day, and the second a Prometheus that has seen none.
      - alert: RingkvNoNodeReady
        expr: (count by (job) (last_over_time(ringkv_ready[1d])) unless on (job) ringkv_ready == 1) or absent(max_over_time(ringkv_ready[1d]))
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No node of {{ $labels.job }} is ready, so none reports the unavailable ranges."
          description: "Run ringkv status, and start the stopped nodes. /ready of a running node names what it waits for."
      - alert: RingkvClusterAwaitsResume
        expr: max by (job) (ringkv_cluster_awaits_resume) == 1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "The cluster {{ $labels.job }} has been recovered, and serves no client."
          description: "Finish the recovery's steps, and run ringkv resume."
      # A node that copies ranges is not ready either. RingkvNoNodeReady covers a job without a ready node.
      - alert: RingkvNodeNotReady
        expr: (ringkv_ready == 0 unless changes(ringkv_learner_copied_bytes[5m]) > 0) and on (job) ringkv_ready == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} runs, but has not been ready for 10 minutes, and copies nothing."
          description: "Its /ready and ringkv status name the cause, such as a firewall before its --listen port."
      - alert: RingkvRangeDegraded
        expr: max by (job) (ringkv_cluster_degraded_ranges) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Ranges of {{ $labels.job }} have had only 2 voters for 15 minutes."
          description: "Run ringkv status. A replacement may lack disk space, or a node may still be in maintenance."
      - alert: RingkvNodeDown
        expr: up{job=~"ringkv.*"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer scrapes."
          description: "Restart it. For a node, do so before --replace-after to avoid a copy of its arc."
      - alert: RingkvNodeCountsAsDown
        expr: max by (job) (ringkv_cluster_down_nodes) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The cluster {{ $labels.job }} counts nodes as down."
          description: "Run ringkv status, which names them. A node that answers scrapes may have a hung disk, or be cut off from a neighbor."
      - alert: RingkvNodeCannotKeepUp
        expr: max by (job, node) (max_over_time(ringkv_cluster_lagging_node[1m])) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} cannot keep up with its neighbors, and has lost its votes."
          description: "Repair its link, disk or CPU, or run ringkv leave. It is never replaced by itself, and until it returns no other slow node is demoted."
      - alert: RingkvReplicaLag
        expr: ringkv_lag_seconds > 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} lags by more than 1 s."
          description: "Check its network and the disks of its neighbors."
      - alert: RingkvViewLag
        expr: ringkv_client_view_lag_seconds > 1 unless (ringkv_client_view_lag_seconds <= 60 and ringkv_client_reads_standby == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Reads on {{ $labels.instance }} lag by more than 1 s."
          description: "Check that it can reach the storage nodes."
      - alert: RingkvWritesFail
        expr: rate(ringkv_client_failed_writes_total[5m]) > 0.01 * rate(ringkv_client_saved_writes_total[5m])
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "More than 1% of the writes of {{ $labels.instance }} fail."
          description: "The application's errors name the cause."
      - alert: RingkvWritesSlow
        expr: histogram_quantile(0.99, rate(ringkv_client_save_seconds_bucket[5m])) > 0.05
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "More than 1% of the writes of {{ $labels.instance }} take over 50 ms."
          description: "If log commits are slow too, check the nodes' disks; otherwise their CPUs and the network."
      - alert: RingkvDiskFull
        expr: ringkv_disk_full == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} refuses writes because its disk is full."
          description: "Free space or add nodes."
      - alert: RingkvDiskLow
        expr: ringkv_disk_free_bytes < 0.5 * ringkv_live_bytes
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has too little space to take over part of a neighbor's arc."
          description: "Add nodes."
      - alert: RingkvIndexFull
        expr: ringkv_index_full == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} refuses new keys because its index is full."
          description: "Raise --memory-bytes or add nodes."
      - alert: RingkvOverdueKeys
        expr: ringkv_overdue_keys > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} holds keys that should have expired."
          description: "Run ringkv status, and check that their ranges are writable."
      - alert: RingkvIndexNearLimit
        expr: ringkv_index_bytes > 0.75 * ringkv_index_limit_bytes
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has too little memory to take over part of a neighbor's arc, and will refuse new keys at its limit."
          description: "Raise --memory-bytes or add nodes."
      - alert: RingkvCorruptValues
        expr: increase(ringkv_repaired_values_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} repaired corrupt values."
          description: "Run ringkv verify, and check or replace its disk."
      - alert: RingkvUnrepairedValues
        expr: ringkv_corrupt_values > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has corrupt values that no neighbor can replace."
          description: "Its log names the keys. Put, delete or restore each."
      # The second term covers a job whose workers have all stopped within a day.
      - alert: RingkvArchiveIsBehind
        expr: min by (job) (ringkv_archive_cut_age_seconds) > 60 or (count by (job) (last_over_time(ringkv_archive_cut_age_seconds[1d])) unless on (job) ringkv_archive_cut_age_seconds)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The archive of {{ $labels.job }} gets no cuts, so the latest writes are only in the cluster."
          description: "Start the workers, or read the coordinator's log, which names the cause."
      - alert: RingkvRelayIsCutOff
        expr: ringkv_relay_unreachable_ranges > 0 or ringkv_relay_ring_version == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The relay {{ $labels.instance }} reaches no quorum of some ranges, or no node."
          description: "Check its network and its log. Its clients have changed to another relay, if they have one that reaches the nodes."
      - alert: RingkvRelayLag
        expr: ringkv_relay_lag_seconds > 1 unless ringkv_relay_unreachable_ranges > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The relay {{ $labels.instance }} lags by more than 1 s, although the nodes answer it."
          description: "Run ringkv status. If the cluster is healthy, check the relay's CPU and the bandwidth of its link."
      - alert: RingkvRelayRefusesWatches
        expr: increase(ringkv_relay_refused_watches_total[5m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "The relay {{ $labels.instance }} refuses new watches."
          description: "Raise --memory-bytes or add relays. If it has memory to spare, a node is at its limit of watched keys."
      - alert: RingkvRelayNearMemoryLimit
        expr: ringkv_relay_used_bytes > 0.4 * ringkv_relay_limit_bytes
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The relay {{ $labels.instance }} uses over 80% of its memory for watches."
          description: "Raise --memory-bytes or add relays."
      - alert: RingkvRelayIsBusy
        expr: rate(ringkv_relay_loop_batch_seconds_sum[5m]) > 0.8
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The relay {{ $labels.instance }} uses over 80% of its core, and cannot take the clients of another."
          description: "Add relays, and give the clients their addresses."
      - alert: RingkvClientChangesRelays
        expr: increase(ringkv_client_relay_changes_total[10m]) > 10
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has changed relays over 10 times in 10 minutes."
          description: "Its log names each cause. Check its network and the relays' CPUs."
      # A node that has restarted knows no lag until a follower reports to it, so the lowest counts.
      - alert: RingkvStandbyIsBehind
        expr: min by (job) (ringkv_standby_lag_seconds > 0) > 60
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The standby {{ $labels.job }} is over a minute behind its primary, or has yet to complete its first copy."
          description: "Run ringkv status and ringkv archive status, and read the follower's log."
      - alert: RingkvCredentialExpires
        expr: ringkv_credential_expiry_timestamp_seconds - time() < 30 * 86400
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "The credential of {{ $labels.instance }} expires within 30 days."
          description: "Renew it with ringkv credentials issue."
