# Example alerts for one operator's nodes. The thresholds suit the default timeouts and 4,000,000 voters.
groups:
  - name: mixvote
    rules:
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
          summary: An alarm has stopped the trustee.
          runbook: docs/runbook.md#a-trustee-raises-an-alarm
      - alert: MixvoteNotReady
        expr: mixvote_ready == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The node has not caught up with the board.
          runbook: docs/runbook.md#a-replica-does-not-become-ready
      - alert: MixvoteBoardStalled
        expr: time() - mixvote_board_time_seconds > 20
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: The node sees no new tick, so voters may get no receipts.
          runbook: docs/runbook.md#the-board-is-stalled
      - alert: MixvoteQuorumLost
        expr: sum without (peer) (mixvote_peer_reachable) + 1 < mixvote_quorum_replicas
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: This replica reaches too few replicas for a quorum.
          runbook: docs/runbook.md#the-board-is-stalled
      - alert: MixvotePeerUnreachable
        expr: mixvote_peer_reachable == 0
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
      - alert: MixvoteClockBehind
        expr: mixvote_board_time_seconds - timestamp(mixvote_board_time_seconds) > 2
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: This clock is behind the board's.
          runbook: docs/runbook.md#a-clock-is-wrong
      - alert: MixvoteClockAhead
        expr: (timestamp(mixvote_board_time_seconds) - mixvote_board_time_seconds > 4) <= 20
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: This clock is ahead of the board's, or the node lags behind the log.
          runbook: docs/runbook.md#a-clock-is-wrong
      - alert: MixvoteBacklog
        expr: mixvote_pending_ballots > 5000
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: Ballots are waiting for the board.
          runbook: docs/runbook.md#ballots-queue-up-or-are-refused
      - alert: MixvoteRequestsRefused
        expr: rate(mixvote_refused_requests_total[1m]) > 10 or rate(mixvote_refused_connections_total[1m]) > 10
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
      - alert: MixvoteTrusteeAwaited
        expr: mixvote_awaited == 1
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
          runbook: docs/runbook.md#too-many-mixers-are-gone
      - alert: MixvoteReloadRefused
        expr: mixvote_addresses_stale == 1 or mixvote_certificate_stale == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: A changed addresses or certificate file is invalid.
          runbook: docs/runbook.md#an-address-or-certificate-is-wrong
      - alert: MixvoteCertificateExpiring
        expr: mixvote_certificate_expiry_time_seconds - time() < 7 * 86400
        labels: {severity: warning}
        annotations:
          summary: The public certificate expires within a week.
          runbook: docs/runbook.md#an-address-or-certificate-is-wrong
