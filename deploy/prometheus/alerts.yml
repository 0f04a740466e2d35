# Alerts for one operator's nodes. The thresholds suit the default timeouts and 4,000,000 voters.
# A replica that only keeps a finished election's record available needs no peers.
groups:
  - name: mixvote
    rules:
      - alert: MixvoteHeartbeat
        expr: vector(1)
        labels: {severity: none}
        annotations:
          summary: Always fires. An outside service must raise an alert when it stops arriving.
          runbook: docs/runbook.md#a-node-is-down
      - alert: MixvoteMetricsAbsent
        expr: absent(up{job="mixvote"}) or (up{job="mixvote"} == 1 unless on (instance) mixvote_ready)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Prometheus gets no metrics of a node, so no other alert can fire.
          runbook: docs/runbook.md#a-node-is-down
      - alert: MixvoteNodeDown
        expr: up{job="mixvote"} == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: The node is stopped, paused or still replaying its log.
          runbook: docs/runbook.md#a-node-is-down
      - alert: MixvoteNodeRestarting
        expr: changes(process_start_time_seconds{job="mixvote"}[10m]) > 2
        labels: {severity: critical}
        annotations:
          summary: The node keeps restarting.
          runbook: docs/runbook.md#a-node-is-down
      - alert: MixvoteAlarm
        expr: mixvote_alarm == 1
        labels: {severity: critical}
        annotations:
          summary: There is an alarm on this node.
          runbook: docs/runbook.md#a-trustee-raises-an-alarm
      - alert: MixvotePeerAlarm
        expr: mixvote_trustee_alarm == 1
        labels: {severity: critical}
        annotations:
          summary: There is an alarm on {{ $labels.trustee }}.
          runbook: docs/runbook.md#a-trustee-raises-an-alarm
      - alert: MixvoteKeyRunsTwice
        expr: mixvote_peer_duplicate_key == 1 or mixvote_trustee_duplicate_key == 1
        labels: {severity: critical}
        annotations:
          summary: Two processes use the key of {{ or $labels.trustee (print "replica " $labels.peer) }}.
          runbook: docs/runbook.md#a-key-runs-twice
      - alert: MixvotePeerMismatch
        expr: mixvote_trustee_other_election == 1 or mixvote_trustee_other_release == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: This node and {{ $labels.trustee }} run different elections or releases.
          runbook: docs/runbook.md#a-node-runs-another-election-or-release
      - alert: MixvoteCannotVote
        expr: mixvote_voting == 0 unless on (instance) mixvote_finished == 1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: This replica does not count towards the quorum.
          runbook: docs/runbook.md#a-replica-does-not-become-ready
      - alert: MixvoteBoardNotStarted
        expr: mixvote_opening_time_seconds - time() < 86400 unless mixvote_board_time_seconds unless on (instance) mixvote_finished == 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: Polls open within a day or have opened, and this process has never seen the board run.
          runbook: docs/runbook.md#the-board-is-stalled
      - alert: MixvotePollsSuspended
        expr: mixvote_phase{phase="suspended"} == 1
        labels: {severity: critical}
        annotations:
          summary: An outage crossed the closing time, and the election waits for a decision.
          runbook: docs/runbook.md#the-polls-are-suspended
      - alert: MixvoteThresholdLost
        expr: mixvote_threshold_margin < 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Too few {{ $labels.committee }}s are available for {{ $labels.threshold }}.
          runbook: docs/runbook.md#too-many-nodes-are-gone
      - alert: MixvoteMarginExhausted
        expr: mixvote_threshold_margin == 0 and mixvote_threshold_full_margin > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: One more failed {{ $labels.committee }} would prevent {{ $labels.threshold }}.
          runbook: docs/runbook.md#too-many-nodes-are-gone
      - alert: MixvoteMixerUnreachable
        expr: mixvote_trustee_reachable{trustee=~"mixer.*"} == 0 unless on (instance) mixvote_finished == 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: This replica cannot reach {{ $labels.trustee }}.
          runbook: docs/runbook.md#a-mixer-is-slow-or-absent
      - alert: MixvoteNotReady
        expr: mixvote_ready == 0 unless on (instance) mixvote_finished == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The node has not caught up with the board.
          runbook: docs/runbook.md#a-replica-does-not-become-ready
      - alert: MixvoteBoardStalled
        # A board that is ahead of the clocks advances by a millisecond with each tick.
        expr: >-
          (time() - mixvote_board_time_seconds > 20
          or mixvote_board_time_seconds > time() and mixvote_board_time_seconds == mixvote_board_time_seconds offset 1m)
          unless on (instance) (mixvote_finished == 1 or mixvote_phase{phase="finished"} == 1)
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: The node sees no new tick, so voters may get no receipts.
          runbook: docs/runbook.md#the-board-is-stalled
      - alert: MixvoteQuorumLost
        expr: sum without (peer) (mixvote_peer_reachable) + 1 < mixvote_quorum_replicas unless on (instance) mixvote_finished == 1
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: This replica reaches too few replicas for a quorum.
          runbook: docs/runbook.md#the-board-is-stalled
      - alert: MixvotePeerUnreachable
        expr: mixvote_peer_reachable == 0 unless on (instance) mixvote_finished == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Replica {{ $labels.peer }} is unreachable.
          runbook: docs/runbook.md#a-replica-or-the-leader-fails
      - alert: MixvoteLeaderUnstable
        expr: changes(mixvote_consensus_leader[5m]) > 5
        labels: {severity: warning}
        annotations:
          summary: The leader changes often.
          runbook: docs/runbook.md#a-replica-or-the-leader-fails
      - alert: MixvoteReplicaSlow
        expr: mixvote_slow == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: This replica's disk or links are far slower than a quorum's.
          runbook: docs/runbook.md#a-replica-or-the-leader-fails
      - alert: MixvotePeerSlow
        expr: mixvote_peer_slow == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The disk or links of replica {{ $labels.peer }} are far slower than a quorum's.
          runbook: docs/runbook.md#a-replica-or-the-leader-fails
      - alert: MixvotePeerForwardsInvalidEntries
        expr: increase(mixvote_peer_invalid_entries_total[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: Replica {{ $labels.peer }} forwards entries that can never be valid.
          runbook: docs/runbook.md#a-trustee-cheats
      - alert: MixvoteConnectionQuotaExceeded
        expr: increase(mixvote_refused_node_connections_total{kind="key_quota"}[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: A trustee opens more connections than its quota allows.
          runbook: docs/runbook.md#a-trustee-cheats
      - alert: MixvoteBoardTimeAhead
        expr: mixvote_board_time_seconds - time() > 30 unless on (instance) (mixvote_finished == 1 or mixvote_phase{phase="finished"} == 1)
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: The board's time is ahead of this clock, so its timeouts and its schedule stand still.
          runbook: docs/runbook.md#a-clock-is-wrong
      - alert: MixvoteClockBehind
        expr: mixvote_clock_offset_seconds < -2
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: This clock is behind the replicas' median.
          runbook: docs/runbook.md#a-clock-is-wrong
      - alert: MixvoteClockAhead
        expr: mixvote_clock_offset_seconds > 2
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: This clock is ahead of the replicas' median.
          runbook: docs/runbook.md#a-clock-is-wrong
      - alert: MixvotePeerClockWrong
        expr: abs(mixvote_trustee_clock_offset_seconds) > 2
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The clock of {{ $labels.trustee }} differs from the replicas' median.
          runbook: docs/runbook.md#a-clock-is-wrong
      - alert: MixvoteBacklog
        expr: mixvote_pending_ballots > 5000
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: Ballots are waiting for the board.
          runbook: docs/runbook.md#ballots-queue-up-or-are-refused
      - alert: MixvoteRequestsRefused
        expr: rate(mixvote_refused_requests_total[1m]) > 10 or rate(mixvote_refused_connections_total{kind!="idle_eviction"}[1m]) > 10
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The replica is refusing requests or connections.
          runbook: docs/runbook.md#ballots-queue-up-or-are-refused
      - alert: MixvoteDiskFilling
        expr: mixvote_disk_free_bytes < 5e9
        labels: {severity: critical}
        annotations:
          summary: The data directory has less than 5 GB left.
          runbook: docs/runbook.md#a-disk-is-full
      - alert: MixvoteDutyFailing
        # A transfer that times out fails only about once a minute.
        expr: increase(mixvote_duty_failures_total[2m]) > 0
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: A duty keeps failing on a transfer or a write.
          runbook: docs/runbook.md#a-disk-is-full
      - alert: MixvoteCeremonyLate
        expr: mixvote_phase{phase="key_ceremony"} == 1 and ignoring (phase) mixvote_opening_time_seconds - time() < 3600
        labels: {severity: critical}
        annotations:
          summary: Polls open within an hour, and there is no election key.
          runbook: docs/runbook.md#the-key-ceremony-does-not-finish
      - alert: MixvotePrecomputationLate
        expr: mixvote_precomputation_finished == 0 and (mixvote_closing_time_seconds - time() < 3600) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Polls close within an hour, and this trustee is not prepared.
          runbook: docs/runbook.md#a-mixer-is-slow-or-absent
      - alert: MixvoteScalarArithmetic
        expr: sum without (state) (mixvote_arithmetic_kernels{state=~"failed|unsupported"}) > 0
        labels: {severity: warning}
        annotations:
          summary: Some arithmetic runs without vector instructions, so this node may miss its lease.
          runbook: docs/runbook.md#a-mixer-is-slow-or-absent
      - alert: MixvoteTrusteeAwaited
        expr: mixvote_awaited == 1 unless on (instance) mixvote_on_schedule == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: The election is waiting for this node.
          runbook: docs/runbook.md#a-mixer-is-slow-or-absent
      - alert: MixvoteLeaseExpired
        expr: increase(mixvote_expired_leases_total[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: A trustee did not shuffle within its lease.
          runbook: docs/runbook.md#a-mixer-is-slow-or-absent
      - alert: MixvoteTrusteeExcluded
        expr: mixvote_cascade_trustees{status="excluded"} > 0
        labels: {severity: warning}
        annotations:
          summary: A trustee published an invalid proof.
          runbook: docs/runbook.md#a-trustee-cheats
      - alert: MixvoteCountStalled
        expr: mixvote_phase{phase=~"mixing|decryption"} == 1 and ignoring (phase) time() - mixvote_wait_start_time_seconds > 300
        labels: {severity: critical}
        annotations:
          summary: The count has not advanced for five minutes.
          runbook: docs/runbook.md#too-many-nodes-are-gone
      - alert: MixvoteReloadRefused
        expr: mixvote_addresses_stale == 1 or mixvote_certificate_stale == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: A changed addresses or certificate file is invalid.
          runbook: docs/runbook.md#an-address-or-certificate-is-wrong
      - alert: MixvoteCertificateInvalid
        expr: mixvote_certificate_invalid == 1
        labels: {severity: critical}
        annotations:
          summary: Clients refuse the public certificate.
          runbook: docs/runbook.md#an-address-or-certificate-is-wrong
      - alert: MixvoteCertificateExpiring
        expr: mixvote_certificate_expiry_time_seconds - time() < 7 * 86400
        labels: {severity: warning}
        annotations:
          summary: The public certificate expires within a week.
          runbook: docs/runbook.md#an-address-or-certificate-is-wrong
