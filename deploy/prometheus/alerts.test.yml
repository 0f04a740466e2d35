# Run with 'promtool test rules'. Each case lists every alert that fires after ten minutes.
rule_files: [alerts.yml]
evaluation_interval: 10s
tests:
  - name: a healthy replica
    interval: 10s
    input_series:
      - &up {series: 'up{job="mixvote"}', values: 1+0x60}
      - &ready {series: mixvote_ready, values: 1+0x60}
      - {series: mixvote_alarm, values: 0+0x60}
      - {series: mixvote_voting, values: 1+0x60}
      - {series: mixvote_board_time_seconds, values: 0+10x60}
      - {series: mixvote_opening_time_seconds, values: 0+0x60}
      - {series: mixvote_closing_time_seconds, values: 9000+0x60}
      - {series: 'mixvote_phase{phase="voting"}', values: 1+0x60}
      - {series: 'mixvote_phase{phase="suspended"}', values: 0+0x60}
      - {series: 'mixvote_threshold_margin{threshold="voting"}', values: 1+0x60}
      - {series: 'mixvote_threshold_full_margin{threshold="voting"}', values: 2+0x60}
      - {series: 'mixvote_threshold_margin{threshold="decryption"}', values: 0+0x60}
      - {series: 'mixvote_threshold_full_margin{threshold="decryption"}', values: 0+0x60}
      - {series: 'mixvote_trustee_reachable{trustee="mixer 3"}', values: 1+0x60}
      - {series: mixvote_clock_offset_seconds, values: 1+0x60}
      - {series: 'mixvote_peer_slow{peer="2"}', values: 0+0x60}
      - {series: 'mixvote_peer_duplicate_key{peer="2"}', values: 0+0x60}
    promql_expr_test:
      - expr: &firing count by (alertname, severity, peer, trustee) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - &heartbeat {labels: '{alertname="MixvoteHeartbeat", severity="none"}', value: 1}
  - name: no scrape job
    interval: 10s
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - *heartbeat
          - {labels: '{alertname="MixvoteMetricsAbsent", severity="critical"}', value: 1}
  - name: another program on the admin port
    interval: 10s
    input_series:
      - {series: 'up{job="mixvote"}', values: 1+0x60}
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - *heartbeat
          - {labels: '{alertname="MixvoteMetricsAbsent", severity="critical"}', value: 1}
  - name: a node in a restart loop
    interval: 10s
    input_series:
      - {series: 'up{job="mixvote"}', values: 0+0x60}
      - {series: 'process_start_time_seconds{job="mixvote"}', values: 0+10x60}
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - *heartbeat
          - {labels: '{alertname="MixvoteNodeDown", severity="critical"}', value: 1}
          - {labels: '{alertname="MixvoteNodeRestarting", severity="critical"}', value: 1}
  - name: a connected board that never starts
    interval: 10s
    input_series:
      - *up
      - {series: mixvote_ready, values: 0+0x60}
      - {series: mixvote_voting, values: 0+0x60}
      - {series: mixvote_finished, values: 0+0x60}
      - {series: mixvote_opening_time_seconds, values: 0+0x60}
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - *heartbeat
          - {labels: '{alertname="MixvoteBoardNotStarted", severity="critical"}', value: 1}
          - {labels: '{alertname="MixvoteCannotVote", severity="critical"}', value: 1}
          - {labels: '{alertname="MixvoteNotReady", severity="warning"}', value: 1}
  - name: a lone replica after the result
    interval: 10s
    input_series:
      - *up
      - {series: mixvote_ready, values: 0+0x60}
      - {series: mixvote_voting, values: 0+0x60}
      - {series: mixvote_finished, values: 1+0x60}
      - {series: mixvote_opening_time_seconds, values: 0+0x60}
      - {series: 'mixvote_peer_reachable{peer="1"}', values: 0+0x60}
      - {series: mixvote_quorum_replicas, values: 3+0x60}
      - {series: 'mixvote_trustee_reachable{trustee="mixer 3"}', values: 0+0x60}
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - *heartbeat
  - name: a mixer after the result
    interval: 10s
    input_series:
      - *up
      - *ready
      - {series: mixvote_board_time_seconds, values: 0+0x60}
      - {series: 'mixvote_phase{phase="finished"}', values: 1+0x60}
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - *heartbeat
  - name: a partition
    interval: 10s
    input_series:
      - *up
      - *ready
      - {series: mixvote_board_time_seconds, values: 0+0x60}
      - {series: 'mixvote_peer_reachable{peer="1"}', values: 0+0x60}
      - {series: mixvote_quorum_replicas, values: 3+0x60}
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - *heartbeat
          - {labels: '{alertname="MixvoteBoardStalled", severity="critical"}', value: 1}
          - {labels: '{alertname="MixvoteQuorumLost", severity="critical"}', value: 1}
          - {labels: '{alertname="MixvotePeerUnreachable", severity="warning", peer="1"}', value: 1}
  - name: a fork
    interval: 10s
    input_series:
      - *up
      - *ready
      - {series: mixvote_alarm, values: 1+0x60}
      - {series: 'mixvote_trustee_alarm{trustee="mixer 3"}', values: 1+0x60}
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - *heartbeat
          - {labels: '{alertname="MixvoteAlarm", severity="critical"}', value: 1}
          - {labels: '{alertname="MixvotePeerAlarm", severity="critical", trustee="mixer 3"}', value: 1}
  - name: a key that runs twice
    interval: 10s
    input_series:
      - *up
      - *ready
      - {series: 'mixvote_peer_duplicate_key{peer="3"}', values: 1+0x60}
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - *heartbeat
          - {labels: '{alertname="MixvoteKeyRunsTwice", severity="critical", peer="3"}', value: 1}
  - name: a mixer's key that runs twice
    interval: 10s
    input_series:
      - *up
      - *ready
      - {series: 'mixvote_trustee_duplicate_key{trustee="mixer 3"}', values: 1+0x60}
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - *heartbeat
          - {labels: '{alertname="MixvoteKeyRunsTwice", severity="critical", trustee="mixer 3"}', value: 1}
  - name: another election or release
    interval: 10s
    input_series:
      - *up
      - *ready
      - {series: 'mixvote_trustee_other_election{trustee="mixer 3"}', values: 1+0x60}
      - {series: 'mixvote_trustee_other_release{trustee="replica 1"}', values: 1+0x60}
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - *heartbeat
          - {labels: '{alertname="MixvotePeerMismatch", severity="critical", trustee="mixer 3"}', value: 1}
          - {labels: '{alertname="MixvotePeerMismatch", severity="critical", trustee="replica 1"}', value: 1}
  - name: other operators' dead mixers
    interval: 10s
    input_series:
      - *up
      - *ready
      - {series: 'mixvote_trustee_reachable{trustee="mixer 3"}', values: 0+0x60}
      - {series: 'mixvote_threshold_margin{threshold="decryption"}', values: -1+0x60}
      - {series: 'mixvote_threshold_margin{threshold="shuffle"}', values: 0+0x60}
      - {series: 'mixvote_threshold_full_margin{threshold="shuffle"}', values: 19+0x60}
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - *heartbeat
          - {labels: '{alertname="MixvoteMixerUnreachable", severity="critical", trustee="mixer 3"}', value: 1}
          - {labels: '{alertname="MixvoteThresholdLost", severity="critical"}', value: 1}
          - {labels: '{alertname="MixvoteMarginExhausted", severity="critical"}', value: 1}
  - name: a suspension
    interval: 10s
    input_series:
      - *up
      - *ready
      - {series: 'mixvote_phase{phase="suspended"}', values: 1+0x60}
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - *heartbeat
          - {labels: '{alertname="MixvotePollsSuspended", severity="critical"}', value: 1}
  - name: a leader whose clock is 4 s fast
    interval: 10s
    input_series:
      - *up
      - *ready
      - {series: mixvote_board_time_seconds, values: 4+10x60}
      - {series: mixvote_clock_offset_seconds, values: 0+0x60}
      - {series: 'mixvote_trustee_clock_offset_seconds{trustee="replica 2"}', values: 4+0x60}
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - *heartbeat
          - {labels: '{alertname="MixvotePeerClockWrong", severity="warning", trustee="replica 2"}', value: 1}
  - name: that leader itself
    interval: 10s
    input_series:
      - *up
      - *ready
      - {series: mixvote_board_time_seconds, values: 0+10x60}
      - {series: mixvote_clock_offset_seconds, values: 4+0x60}
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - *heartbeat
          - {labels: '{alertname="MixvoteClockAhead", severity="warning"}', value: 1}
  - name: a clock that is behind
    interval: 10s
    input_series:
      - *up
      - *ready
      - {series: mixvote_clock_offset_seconds, values: -4+0x60}
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - *heartbeat
          - {labels: '{alertname="MixvoteClockBehind", severity="warning"}', value: 1}
  - name: a board whose clocks were an hour ahead
    interval: 10s
    input_series:
      - *up
      - *ready
      - {series: mixvote_board_time_seconds, values: 3600+0.01x60}
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - *heartbeat
          - {labels: '{alertname="MixvoteBoardTimeAhead", severity="critical"}', value: 1}
  - name: that board without a quorum
    interval: 10s
    input_series:
      - *up
      - *ready
      - {series: mixvote_board_time_seconds, values: 3600+0x60}
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - *heartbeat
          - {labels: '{alertname="MixvoteBoardTimeAhead", severity="critical"}', value: 1}
          - {labels: '{alertname="MixvoteBoardStalled", severity="critical"}', value: 1}
  - name: slow replicas
    interval: 10s
    input_series:
      - *up
      - *ready
      - {series: mixvote_slow, values: 1+0x60}
      - {series: 'mixvote_peer_slow{peer="1"}', values: 0+0x60}
      - {series: 'mixvote_peer_slow{peer="2"}', values: 1+0x60}
      - {series: mixvote_consensus_leader, values: 0+1x60}
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - *heartbeat
          - {labels: '{alertname="MixvoteReplicaSlow", severity="warning"}', value: 1}
          - {labels: '{alertname="MixvotePeerSlow", severity="warning", peer="2"}', value: 1}
          - {labels: '{alertname="MixvoteLeaderUnstable", severity="warning"}', value: 1}
  - name: an overload
    interval: 10s
    input_series:
      - *up
      - *ready
      - {series: mixvote_pending_ballots, values: 6000+0x60}
      - {series: mixvote_refused_requests_total, values: 0+200x60}
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - *heartbeat
          - {labels: '{alertname="MixvoteBacklog", severity="warning"}', value: 1}
          - {labels: '{alertname="MixvoteRequestsRefused", severity="warning"}', value: 1}
  - name: a full disk
    interval: 10s
    input_series:
      - *up
      - *ready
      - {series: mixvote_disk_free_bytes, values: 1000+0x60}
      - {series: mixvote_duty_failures_total, values: 0+1x60}
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - *heartbeat
          - {labels: '{alertname="MixvoteDiskFilling", severity="critical"}', value: 1}
          - {labels: '{alertname="MixvoteDutyFailing", severity="warning"}', value: 1}
  - name: late preparations
    interval: 10s
    input_series:
      - *up
      - *ready
      - {series: 'mixvote_phase{phase="key_ceremony"}', values: 1+0x60}
      - {series: mixvote_board_time_seconds, values: 0+10x60}
      - {series: mixvote_opening_time_seconds, values: 1000+0x60}
      - {series: mixvote_closing_time_seconds, values: 2000+0x60}
      - {series: 'mixvote_arithmetic_kernels{state="failed"}', values: 1+0x60}
      - {series: mixvote_precomputation_finished, values: 0+0x60}
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - *heartbeat
          - {labels: '{alertname="MixvoteCeremonyLate", severity="critical"}', value: 1}
          - {labels: '{alertname="MixvoteScalarArithmetic", severity="warning"}', value: 1}
          - {labels: '{alertname="MixvotePrecomputationLate", severity="warning"}', value: 1}
  - name: a long but healthy decryption
    interval: 10s
    input_series:
      - *up
      - *ready
      - {series: 'mixvote_phase{phase="decryption"}', values: 1+0x60}
      - {series: mixvote_wait_start_time_seconds, values: 0+0x60}
      - {series: mixvote_awaited, values: 1+0x60}
      - {series: mixvote_on_schedule, values: 1+0x60}
    promql_expr_test:
      - expr: *firing
        eval_time: 2m
        exp_samples:
          - *heartbeat
  - name: a stalled count
    interval: 10s
    input_series:
      - *up
      - *ready
      - {series: 'mixvote_phase{phase="mixing"}', values: 1+0x60}
      - {series: mixvote_wait_start_time_seconds, values: 0+0x60}
      - {series: mixvote_awaited, values: 1+0x60}
      - {series: mixvote_expired_leases_total, values: 0+1x60}
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - *heartbeat
          - {labels: '{alertname="MixvoteCountStalled", severity="critical"}', value: 1}
          - {labels: '{alertname="MixvoteTrusteeAwaited", severity="critical"}', value: 1}
          - {labels: '{alertname="MixvoteLeaseExpired", severity="warning"}', value: 1}
  - name: misconduct
    interval: 10s
    input_series:
      - *up
      - *ready
      - {series: 'mixvote_cascade_trustees{status="excluded"}', values: 1+0x60}
      - {series: 'mixvote_refused_node_connections_total{kind="key_quota"}', values: 0+1x60}
      - {series: 'mixvote_peer_invalid_entries_total{peer="1"}', values: 0+1x60}
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - *heartbeat
          - {labels: '{alertname="MixvoteConnectionQuotaExceeded", severity="warning"}', value: 1}
          - {labels: '{alertname="MixvoteTrusteeExcluded", severity="warning"}', value: 1}
          - {labels: '{alertname="MixvotePeerForwardsInvalidEntries", severity="warning", peer="1"}', value: 1}
  - name: an expired certificate with a refused renewal
    interval: 10s
    input_series:
      - *up
      - *ready
      - {series: mixvote_certificate_stale, values: 1+0x60}
      - {series: mixvote_certificate_invalid, values: 1+0x60}
      - {series: mixvote_certificate_expiry_time_seconds, values: 0+0x60}
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - *heartbeat
          - {labels: '{alertname="MixvoteReloadRefused", severity="warning"}', value: 1}
          - {labels: '{alertname="MixvoteCertificateInvalid", severity="critical"}', value: 1}
          - {labels: '{alertname="MixvoteCertificateExpiring", severity="warning"}', value: 1}
