# For one cluster, scraped as in prometheus.yml. Each "runbook" names a section of docs/manual/recover.md.
groups:
  - name: harrowgate
    rules:
      - alert: HarrowgateNoPrimary
        expr: absent(harrowgate_replica_primary == 1)
        for: 20s
        labels: {severity: page}
        annotations:
          summary: The cluster has no primary, and acknowledges nothing.
          runbook: Lost quorum
      - alert: HarrowgateGroupHasNoPrimary
        expr: count by (group) (harrowgate_edge_group_ready) unless on(group) harrowgate_replica_primary == 1
        for: 20s
        labels: {severity: page}
        annotations:
          summary: "Group {{ $labels.group }} has no primary, and acknowledges nothing to its gateways."
          runbook: Lost quorum
      - alert: HarrowgateNoEdgeForGroup
        expr: max by (group) (harrowgate_edge_group_ready) == 0 and on(group) harrowgate_replica_primary == 1
        for: 20s
        labels: {severity: page}
        annotations:
          summary: "No edge reaches the primary of group {{ $labels.group }}, so its gateways are not served."
          runbook: Edges down
      - alert: HarrowgateNoSpareReplica
        expr: harrowgate_peer_in_step == 0 and on(instance) (harrowgate_margin <= 0 and harrowgate_replica_primary == 1)
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "One more replica down would stall writes. Replica {{ $labels.replica }} is down or not in step."
          runbook: Slow or stalled replica
      - alert: HarrowgateCannotHeal
        expr: sum without (instance) (harrowgate_healing_waiting{hold=~"network|no_spare"}) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "A lost replica is not being rebuilt, for the reason {{ $labels.hold }}. harrowgate status says more."
          runbook: Dead disk or machine
      - alert: HarrowgateSparesWanting
        expr: (harrowgate_healing_spares{state="free"} == 0 or harrowgate_healing_spares{state="unreachable"} > 0) and on(instance) harrowgate_healing_on == 1
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: No spare is free, or one does not answer. harrowgate heal lists them.
          runbook: Dead disk or machine
      - alert: HarrowgateShortOfCapacity
        expr: max without (instance) (max_over_time(harrowgate_short_of_capacity[30s])) == 1
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "Writes keep queueing, mostly for the {{ $labels.of }}."
          runbook: Short of capacity
      - alert: HarrowgateWritesSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(harrowgate_edge_answer_seconds_bucket[1m]))) > 0.5
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "One write in a hundred waits over {{ $value | humanizeDuration }} for the cluster. harrowgate status may say why."
          runbook: Short of capacity
      - alert: HarrowgateSecondCopy
        expr: max without (instance) (harrowgate_replica_copies) > 0
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: A second process runs as one of the replicas, and is shut out. harrowgate status says where.
          runbook: Slow or stalled replica
      - alert: HarrowgateNoEdge
        expr: absent(harrowgate_edge_ready == 1) and on() harrowgate_replica_primary == 1
        for: 20s
        labels: {severity: page}
        annotations:
          summary: No edge is ready, so no gateway or consumer is served.
          runbook: Edges down
      - alert: HarrowgateHalfTheEdgesDown
        expr: count(harrowgate_edge_ready == 1) <= count(up{job="harrowgate-edge"}) / 2
        for: 2m
        labels: {severity: page}
        annotations:
          summary: Half the edges or more are not ready, and the rest may not hold the fleet.
          runbook: Edges down
      - alert: HarrowgateDiskStalled
        expr: harrowgate_replica_writing_seconds > 5
        labels: {severity: page}
        annotations:
          summary: "The disk of {{ $labels.instance }} has not finished a write in {{ $value | humanizeDuration }}."
          runbook: Slow or stalled replica
      # Replicas are scraped at different moments, so each is compared with where its group was.
      - alert: HarrowgateReplicaLagging
        expr: >-
          harrowgate_replica_commit < on(group) group_left max by (group) (harrowgate_replica_commit offset 15s)
          and harrowgate_replica_normal == 1
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} is many seconds behind. If a quorum needs it, writes stop until it catches up."
          runbook: Slow or stalled replica
      - alert: HarrowgateDiskNotWhole
        expr: harrowgate_replica_whole == 0
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} still lacks records that it should hold."
          runbook: Dead disk or machine
      - alert: HarrowgateDiskReadErrors
        expr: increase(harrowgate_read_errors_total[1h]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "The disk of {{ $labels.instance }} gives read errors. Its peers mend what they hide, but replace it if they go on."
          runbook: Dead disk or machine
      - alert: HarrowgateReplicaFenced
        expr: max without (instance) (harrowgate_peer_excused and on(instance) harrowgate_replica_primary == 1) == 1
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "Replica {{ $labels.replica }} is silent or stores nothing, so it is fenced, and cannot stand in for one that fails."
          runbook: Lost site
      - alert: HarrowgateNodeDown
        expr: up{job=~"harrowgate-.+"} == 0 or harrowgate_healthy == 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
          runbook: Dead disk or machine
      - alert: HarrowgateReplicaNotServing
        expr: harrowgate_replica_normal == 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is running but has not rejoined."
          runbook: Dead disk or machine
      - alert: HarrowgateNodeRestarting
        expr: changes(process_start_time_seconds{job=~"harrowgate-.+"}[15m]) > 3
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} keeps restarting. The last line of each run's log says why."
          runbook: Dead disk or machine
      # A shortage brings a few changes by design. The view's own number is no measure, since a cold start makes it jump.
      - alert: HarrowgateViewsFlapping
        expr: max(increase(harrowgate_view_changes_total[10m])) > 10
        labels: {severity: ticket}
        annotations:
          summary: The primary keeps changing. Look for a slow disk, a lossy link or a starved CPU.
          runbook: Lost quorum
      - alert: HarrowgateDiskFilling
        expr: harrowgate_log_bytes / (harrowgate_log_capacity_bytes > 0) > 0.8
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has used {{ $value | humanizePercentage }} of the room that its disk budget and its file system leave for writes."
          runbook: Full disk
      # Records that have been read are kept for a while, so a log that grows is no sign of trouble unless its reader is behind.
      # An archive that keeps up leaves well over a quarter of the room.
      - alert: HarrowgateReaderWillFillDisk
        expr: >-
          max by (group, consumer, topic, followed_prefix) (
            harrowgate_log_pinned == 1
            and on(instance) harrowgate_replica_primary == 1
            and on(instance) predict_linear(harrowgate_log_room_bytes[30m], 12 * 3600) < 0
            unless on(instance, consumer) harrowgate_consumer_lag_seconds{consumer!=""} < 300
            unless on(instance) (harrowgate_archive_on == 1 and harrowgate_log_room_bytes > harrowgate_log_capacity_bytes / 4)
          )
        for: 5m
        labels: {severity: page}
        annotations:
          summary: >-
            Writes will stop within 12 hours, because
            {{ if $labels.consumer }}consumer '{{ $labels.consumer }}' has stopped or is too slow{{ else }}nobody reads '{{ $labels.topic }}{{ $labels.followed_prefix }}'{{ end }}.
          runbook: Full disk
      - alert: HarrowgateSizeLimitTooLarge
        expr: max by (group) (harrowgate_log_limit_too_large and on(instance) harrowgate_replica_primary == 1) == 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: The disk budget has no room for retention --max-size beside the checkpoints. harrowgate status gives the size that fits.
          runbook: Full disk
      - alert: HarrowgateDiskFull
        expr: harrowgate_log_full == 1
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has no room for new writes."
          runbook: Full disk
      - alert: HarrowgateRegistrationsWaiting
        expr: max(harrowgate_edge_longest_wait_seconds) > 10
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "Gateways wait {{ $value | humanizeDuration }} for a session."
          runbook: Reconnect storm
      - alert: HarrowgateEdgeNearlyFull
        expr: harrowgate_edge_connections / harrowgate_edge_connections_limit > 0.85
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has little room for the connections of a lost edge or a storm."
          runbook: Reconnect storm
      - alert: HarrowgateEdgeNotReady
        expr: >-
          (harrowgate_edge_ready == 0 and on() harrowgate_replica_primary == 1)
          or (harrowgate_edge_group_ready == 0 and on(group) harrowgate_replica_primary == 1)
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} cannot reach the primary."
          runbook: Lost quorum
      - alert: HarrowgateHistoryLost
        expr: max(harrowgate_history_lost) == 1
        labels: {severity: page}
        annotations:
          summary: The cluster appears to have started from old copies of its disks, and has lost what followed them. See harrowgate status.
          runbook: The cluster doubts its disks
      - alert: HarrowgateRestoreUnfinished
        expr: max(harrowgate_restore_unfinished) == 1
        for: 15m
        labels: {severity: page}
        annotations:
          summary: The cluster was salvaged or upgraded with a stop, and keeps read records until you run harrowgate restore finish. After a salvage it also withholds waiting commands.
          runbook: Go back in time
      - alert: HarrowgateBackupBehind
        expr: max(harrowgate_backup_behind_seconds) > 30
        for: 2m
        labels: {severity: page}
        annotations:
          summary: A backup has stopped, is failing or cannot keep up. harrowgate status says which.
          runbook: Backup or standby behind
      - alert: HarrowgateArchiveWillFillDisk
        expr: min by (group) (harrowgate_archive_disk_lasts_seconds and on(instance) harrowgate_archive_waiting_seconds > 600) / 3600
        labels: {severity: page}
        annotations:
          summary: Unread records have ceased to move to the archive, and writes will stop in about {{ $value | printf "%.1f" }} hours. harrowgate status says why.
          runbook: Archive stalled or damaged
      - alert: HarrowgateArchiveDamaged
        expr: max by (group) (harrowgate_archive_damaged) == 1
        for: 2m
        labels: {severity: page}
        annotations:
          summary: An object with the only copy of unread records is missing or damaged. harrowgate status names it.
          runbook: Archive stalled or damaged
      - alert: HarrowgateArchiveHasNoRoom
        expr: min by (group) (harrowgate_archive_without_room) == 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: The size limit counts archived records too, and is within the disk budget. A stopped reader loses records that the archive was to keep, so raise retention --max-size.
          runbook: Archive stalled or damaged
      - alert: HarrowgateArchiveUnreadable
        expr: harrowgate_archive_unreadable == 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: A replica cannot read the archive's store, so readers of old records may wait. harrowgate status says why.
          runbook: Archive stalled or damaged
      - alert: HarrowgateStandbyBehind
        expr: up{job="harrowgate-standby"} == 0 or harrowgate_standby_ready == 0 or harrowgate_standby_behind_seconds > 30
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: A node of the standby is down or behind, or could not be promoted. harrowgate standby status says why.
          runbook: Backup or standby behind
      - alert: HarrowgateBackupFailing
        expr: max(harrowgate_backup_failing) == 1
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: A backup keeps failing at one of its tasks, or lacks archived records. harrowgate status says which.
          runbook: Backup or standby behind
      - alert: HarrowgateBackupGap
        expr: max(harrowgate_backup_gap) == 1
        labels: {severity: ticket}
        annotations:
          summary: A backup has missed a part of the log for good. harrowgate status gives the times that it cannot restore.
          runbook: Backup or standby behind
      - alert: HarrowgateLimitCannotGrow
        expr: max by (table) (harrowgate_table_used / harrowgate_table_limit) > 0.75
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "The {{ $labels.table }} are near a limit that cannot grow. Run harrowgate status for the cause and the remedy."
      - alert: HarrowgateTablesNeedDisk
        expr: max(harrowgate_checkpoints_bytes / harrowgate_log_budget_bytes) > 0.5
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: The fleet's checkpoints take over half of the disk budget. Raise disk_budget on every replica.
      - alert: HarrowgateTablesNeedMemory
        expr: max(harrowgate_tables_bytes / harrowgate_tables_limit_bytes) > 0.75
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: The fleet will soon outgrow a replica's memory. Run harrowgate status to see which.
      - alert: HarrowgateClockWrong
        expr: abs(harrowgate_clock_off_seconds) > 2
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The clock of {{ $labels.instance }} differs from most replicas'. If most become wrong, records get wrong dates."
      - alert: HarrowgateDateStepped
        expr: abs(harrowgate_date_step_seconds) > 2 and changes(harrowgate_date_step_seconds[1h]) > 0
        labels: {severity: ticket}
        annotations:
          summary: Most replicas' clocks were set, and records are dated by them. Check that they are right.
      - alert: HarrowgateFleetCertificatesEnding
        expr: max(harrowgate_edge_certificates_ending) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} gateways and consumers have under a tenth of their certificate's life left."
          runbook: Expiring certificates
      - alert: HarrowgateConsumerBehind
        expr: max by (consumer) (harrowgate_consumer_lag_seconds) > 15 * 60
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Consumer '{{ $labels.consumer }}' is {{ $value | humanizeDuration }} behind."
          runbook: Consumer behind
      - alert: HarrowgateConsumerMissedRecords
        expr: max by (consumer) (harrowgate_consumer_truncated) == 1
        labels: {severity: page}
        annotations:
          summary: "A retention limit or a discard has dropped records that consumer '{{ $labels.consumer }}' had not read."
          runbook: Consumer behind
      - alert: HarrowgateKafkaClientSkipped
        expr: increase(harrowgate_edge_kafka_refused_commits_total[10m]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "A Kafka client has skipped records, which its consumer group still holds. The log of {{ $labels.instance }} names it. Restart it, and it goes on from its group's offsets."
          runbook: Full disk
      - alert: HarrowgateKafkaClientMetLoss
        expr: increase(harrowgate_edge_kafka_losses_total[10m]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "A Kafka client has asked for records that are gone, and was given an error. The log of {{ $labels.instance }} names it."
          runbook: Consumer behind
      - alert: HarrowgateNoSigner
        expr: harrowgate_edge_signer_linked == 0
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: "No signer reaches {{ $labels.instance }}, so no certificate is renewed there."
          runbook: Expiring certificates
      - alert: HarrowgateAuthorityExpiring
        expr: min(harrowgate_edge_authority_expiry_timestamp_seconds > 0) - time() < 365 * 86400
        labels: {severity: ticket}
        annotations:
          summary: "The cluster's authority, and so every certificate, expires in {{ $value | humanizeDuration }}."
          runbook: Expiring certificates
      - alert: HarrowgateCertificateExpiring
        expr: harrowgate_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: ticket}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}."
          runbook: Expiring certificates
