# Run with: promtool test rules alerts_test.yml
rule_files: [alerts.yml]
evaluation_interval: 10s
tests:
  - name: a healthy cluster whose replicas are scraped at different moments
    interval: 10s
    input_series:
      - &up0 {series: 'up{job="harrowgate-replica", instance="r0"}', values: 1x30}
      - &up1 {series: 'up{job="harrowgate-replica", instance="r1"}', values: 1x30}
      - &up2 {series: 'up{job="harrowgate-replica", instance="r2"}', values: 1x30}
      - &normal0 {series: 'harrowgate_replica_normal{instance="r0"}', values: 1x30}
      - &normal1 {series: 'harrowgate_replica_normal{instance="r1"}', values: 1x30}
      - &normal2 {series: 'harrowgate_replica_normal{instance="r2"}', values: 1x30}
      - &primary {series: 'harrowgate_replica_primary{instance="r0"}', values: 1x30}
      - &edge {series: 'up{job="harrowgate-edge", instance="e0"}', values: 1x30}
      - &ready {series: 'harrowgate_edge_ready{instance="e0"}', values: 1x30}
      - &commit {series: 'harrowgate_replica_commit{instance="r0"}', values: 1000+1000x30}
      - {series: 'harrowgate_replica_commit{instance="r1"}', values: 100+1000x30}
      - {series: 'harrowgate_replica_writing_seconds{instance="r1"}', values: 0.02x30}
      - {series: 'harrowgate_margin{instance="r0"}', values: 1x30}
      - {series: 'harrowgate_peer_in_step{instance="r0", replica="1"}', values: 1x30}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 4m, exp_samples: []}
  - name: one write in two hundred is slow, and then one in twenty
    interval: 10s
    input_series:
      - {series: 'harrowgate_edge_answer_seconds_bucket{instance="e0", le="0.512"}', values: 0+199x60 12130+190x60}
      - {series: 'harrowgate_edge_answer_seconds_bucket{instance="e0", le="0.256"}', values: 0+199x60 12130+190x60}
      - {series: 'harrowgate_edge_answer_seconds_bucket{instance="e0", le="1.024"}', values: 0+200x121}
      - {series: 'harrowgate_edge_answer_seconds_bucket{instance="e0", le="+Inf"}', values: 0+200x121}
    promql_expr_test:
      - {expr: &slow 'count(ALERTS{alertname="HarrowgateWritesSlow", alertstate="firing"})', eval_time: 14m, exp_samples: []}
      - {expr: *slow, eval_time: 17m, exp_samples: [{labels: '{}', value: 1}]}
  - name: a replica is away for the delay, and then finds no spare
    interval: 10s
    input_series:
      - {series: 'harrowgate_healing_on{instance="r0"}', values: 1x120}
      - {series: 'harrowgate_healing_on{instance="r1"}', values: 0x120}
      - {series: 'harrowgate_healing_spares{instance="r0", state="free"}', values: 0x120}
      - {series: 'harrowgate_healing_spares{instance="r1", state="free"}', values: 0x120}
      - {series: 'harrowgate_healing_waiting{instance="r0", hold="delay"}', values: 1x60 0x60}
      - {series: 'harrowgate_healing_waiting{instance="r0", hold="no_spare"}', values: 0x60 1x60}
    promql_expr_test:
      - {expr: &healing 'count by (alertname) (ALERTS{alertname=~".*(Heal|Wanting)", alertstate="firing"})', eval_time: 9m, exp_samples: []}
      - expr: *healing
        eval_time: 17m
        exp_samples: [{labels: '{alertname="HarrowgateCannotHeal"}', value: 1}, {labels: '{alertname="HarrowgateSparesWanting"}', value: 1}]
  - name: one disk gives read errors, and another gave some before it was first scraped
    interval: 10s
    input_series: [*up0, *up1, *up2, *normal0, *normal1, *normal2, *primary, *edge, *ready,
      {series: 'harrowgate_read_errors_total{instance="r0"}', values: 0x6 3x23},
      {series: 'harrowgate_read_errors_total{instance="r1"}', values: 5x30}]
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples: [{labels: '{alertname="HarrowgateDiskReadErrors", instance="r0"}', value: 1}]
  - name: a replica that Prometheus reaches is fenced, and takes another to be
    interval: 10s
    input_series: [*up0, *up1, *up2, *normal0, *normal1, *normal2, *primary, *edge, *ready,
      {series: 'harrowgate_peer_excused{instance="r0", replica="1"}', values: 0x30},
      {series: 'harrowgate_peer_excused{instance="r0", replica="2"}', values: 1x30},
      {series: 'harrowgate_peer_excused{instance="r2", replica="1"}', values: 1x30}]
    promql_expr_test:
      - expr: count by (alertname, replica) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples: [{labels: '{alertname="HarrowgateReplicaFenced", replica="2"}', value: 1}]
  - name: every edge is down
    interval: 10s
    input_series: [*up0, *up1, *up2, *normal0, *normal1, *normal2, *primary, {series: 'up{job="harrowgate-edge", instance="e0"}', values: 0x30}]
    promql_expr_test:
      - expr: &pages 'count by (alertname) (ALERTS{severity="page", alertstate="firing"})'
        eval_time: 40s
        exp_samples: [{labels: '{alertname="HarrowgateNoEdge"}', value: 1}]
  - name: writes queue under one primary and then under the next
    interval: 10s
    input_series: [*up0, *up1, *up2, *normal0, *normal1, *normal2, *primary, *edge, *ready,
      {series: 'harrowgate_short_of_capacity{instance="r0", of="network"}', values: 1x6 0x23},
      {series: 'harrowgate_short_of_capacity{instance="r1", of="network"}', values: 0x7 1x22}]
    promql_expr_test:
      - expr: *pages
        eval_time: 150s
        exp_samples: [{labels: '{alertname="HarrowgateShortOfCapacity"}', value: 1}]
  - name: a backup's sync hangs
    interval: 10s
    input_series: [*up0, *up1, *up2, *normal0, *normal1, *normal2, *primary, *edge, *ready, {series: 'harrowgate_replica_writing_seconds{instance="r1"}', values: 0+10x30},
      {series: 'harrowgate_margin{instance="r0"}', values: 0x30}, {series: 'harrowgate_peer_in_step{instance="r0", replica="1"}', values: 0x30}]
    promql_expr_test:
      - expr: *pages
        eval_time: 20s
        exp_samples: [{labels: '{alertname="HarrowgateDiskStalled"}', value: 1}]
      - expr: *pages
        eval_time: 90s
        exp_samples: [{labels: '{alertname="HarrowgateDiskStalled"}', value: 1}, {labels: '{alertname="HarrowgateNoSpareReplica"}', value: 1}]
  - name: a backup moves at half the cluster's rate
    interval: 10s
    input_series: [*up0, *up1, *up2, *normal0, *normal1, *normal2, *primary, *edge, *ready, *commit, {series: 'harrowgate_replica_commit{instance="r1"}', values: 1000+500x30}]
    promql_expr_test:
      - expr: *pages
        eval_time: 90s
        exp_samples: [{labels: '{alertname="HarrowgateReplicaLagging"}', value: 1}]
  - name: two healthy groups, whose commit numbers are far apart
    interval: 10s
    input_series:
      - *edge
      - *ready
      - &first {series: 'harrowgate_replica_primary{instance="r0", group="0"}', values: 1x30}
      - &second {series: 'harrowgate_replica_primary{instance="r1", group="1"}', values: 1x30}
      - &heard {series: 'harrowgate_edge_group_ready{instance="e0", group="0"}', values: 1x30}
      - {series: 'harrowgate_edge_group_ready{instance="e0", group="1"}', values: 1x30}
      - {series: 'harrowgate_replica_normal{instance="r1", group="1"}', values: 1x30}
      - {series: 'harrowgate_replica_commit{instance="r0", group="0"}', values: 9000000+1000x30}
      - {series: 'harrowgate_replica_commit{instance="r1", group="1"}', values: 100+10x30}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 4m, exp_samples: []}
  - name: one of two groups is gone
    interval: 10s
    input_series: [*edge, *ready, *first, *heard, &unheard {series: 'harrowgate_edge_group_ready{instance="e0", group="1"}', values: 0x30}]
    promql_expr_test:
      - expr: *pages
        eval_time: 40s
        exp_samples: [{labels: '{alertname="HarrowgateGroupHasNoPrimary"}', value: 1}]
  - name: no edge reaches one of two groups
    interval: 10s
    input_series: [*edge, *ready, *first, *second, *heard, *unheard]
    promql_expr_test:
      - expr: *pages
        eval_time: 40s
        exp_samples: [{labels: '{alertname="HarrowgateNoEdgeForGroup"}', value: 1}]
  - name: a cold start makes the view jump
    interval: 10s
    input_series:
      - {series: 'harrowgate_replica_view{instance="r0"}', values: 3x10 1800000000000x20}
      - {series: 'harrowgate_view_changes_total{instance="r0"}', values: 3x10 2x20}
    promql_expr_test:
      - {expr: &flapping 'count(ALERTS{alertname="HarrowgateViewsFlapping"})', eval_time: 4m, exp_samples: []}
  - name: the primary keeps changing
    interval: 10s
    input_series: [{series: 'harrowgate_view_changes_total{instance="r0"}', values: 0+1x30}]
    promql_expr_test:
      - {expr: *flapping, eval_time: 4m, exp_samples: [{labels: '{}', value: 1}]}
  - name: one limit grows and another cannot
    interval: 10s
    input_series:
      - {series: 'harrowgate_table_used{instance="r0", table="topics"}', values: 80x30}
      - {series: 'harrowgate_table_limit{instance="r0", table="topics"}', values: 100 320x29}
      - {series: 'harrowgate_table_used{instance="r0", table="receipts"}', values: 80x30}
      - {series: 'harrowgate_table_limit{instance="r0", table="receipts"}', values: 100x30}
    promql_expr_test:
      - expr: count by (table) (ALERTS{alertname="HarrowgateLimitCannotGrow", alertstate="firing"})
        eval_time: 4m
        exp_samples: [{labels: '{table="receipts"}', value: 1}]
  - name: certificates end while no signer runs
    interval: 1m
    input_series:
      - {series: 'harrowgate_edge_signer_linked{instance="e0"}', values: 1x10 0x80}
      - {series: 'harrowgate_edge_certificates_ending{instance="e0"}', values: 0x10 7x80}
      - {series: 'harrowgate_edge_authority_expiry_timestamp_seconds{instance="e0"}', values: 0x10 8640000x80}
    promql_expr_test:
      - expr: &certificates 'count(ALERTS{alertname=~".*(FleetCertificatesEnding|NoSigner|AuthorityExpiring)", alertstate="firing"})'
        eval_time: 9m
        exp_samples: []
      - {expr: *certificates, eval_time: 80m, exp_samples: [{labels: '{}', value: 3}]}
  - name: a backup stops
    interval: 10s
    input_series: [*up0, *up1, *up2, *normal0, *normal1, *normal2, *primary, *edge, *ready, {series: 'harrowgate_backup_behind_seconds{instance="r0"}', values: 1+10x30}]
    promql_expr_test:
      - expr: *pages
        eval_time: 3m
        exp_samples: [{labels: '{alertname="HarrowgateBackupBehind"}', value: 1}]
  - name: a backup keeps up, and cannot delete old objects
    interval: 1m
    input_series: [{series: 'harrowgate_backup_failing{instance="r0"}', values: 1x20}]
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="HarrowgateBackupFailing", alertstate="firing"})', eval_time: 16m, exp_samples: [{labels: '{}', value: 1}]}
  - name: the archive stalls, and then loses an object
    interval: 1m
    input_series:
      - {series: 'harrowgate_archive_waiting_seconds{instance="r0"}', values: 0+60x30}
      - {series: 'harrowgate_archive_disk_lasts_seconds{instance="r0"}', values: 7200x30}
      - {series: 'harrowgate_archive_damaged{instance="r1"}', values: 0x20 1x10}
    promql_expr_test:
      - {expr: &archive 'count(ALERTS{alertname=~"HarrowgateArchive.*", alertstate="firing"})', eval_time: 9m, exp_samples: []}
      - {expr: *archive, eval_time: 12m, exp_samples: [{labels: '{}', value: 1}]}
      - {expr: *archive, eval_time: 25m, exp_samples: [{labels: '{}', value: 2}]}
  - name: a consumer stops, and another reads a rare record at once
    interval: 1m
    input_series:
      - {series: 'harrowgate_consumer_lag_seconds{instance="r0", consumer="billing"}', values: 0+60x40}
      - {series: 'harrowgate_consumer_lag_seconds{instance="r0", consumer="alarms"}', values: 0x29 86400 0x10}
      - {series: 'harrowgate_consumer_truncated{instance="r0", consumer="billing"}', values: 0x35 1x5}
    promql_expr_test:
      - {expr: &lags 'count by (consumer) (ALERTS{alertname=~"HarrowgateConsumer.*", alertstate="firing"})', eval_time: 20m, exp_samples: []}
      - {expr: *lags, eval_time: 30m, exp_samples: [{labels: '{consumer="billing"}', value: 1}]}
      - {expr: *lags, eval_time: 38m, exp_samples: [{labels: '{consumer="billing"}', value: 2}]}
  - name: a Kafka client jumps to the end
    interval: 1m
    input_series: [{series: 'harrowgate_edge_kafka_refused_commits_total{instance="e0"}', values: 0x5 3x30}]
    promql_expr_test:
      - {expr: &skipped 'count(ALERTS{alertname="HarrowgateKafkaClientSkipped"})', eval_time: 8m, exp_samples: [{labels: '{}', value: 1}]}
      - {expr: *skipped, eval_time: 25m, exp_samples: []}
  - name: a Kafka client meets a loss
    interval: 1m
    input_series: [{series: 'harrowgate_edge_kafka_losses_total{instance="e0"}', values: 0x5 1x30}]
    promql_expr_test:
      - {expr: &met 'count(ALERTS{alertname="HarrowgateKafkaClientMetLoss"})', eval_time: 8m, exp_samples: [{labels: '{}', value: 1}]}
      - {expr: *met, eval_time: 25m, exp_samples: []}
  - name: billing stops while the disk has room for 16 hours, and audit keeps up with a log that grows as fast
    interval: 1m
    input_series:
      - {series: 'harrowgate_replica_primary{instance="r0", group="0"}', values: 1x300}
      - {series: 'harrowgate_replica_primary{instance="r3", group="1"}', values: 1x300}
      - {series: 'harrowgate_log_room_bytes{instance="r0", group="0"}', values: 960-1x300}
      - {series: 'harrowgate_log_room_bytes{instance="r3", group="1"}', values: 960-1x300}
      - {series: 'harrowgate_log_pinned{instance="r0", group="0", consumer="billing"}', values: 1x300}
      - {series: 'harrowgate_log_pinned{instance="r3", group="1", consumer="audit"}', values: 1x300}
      - {series: 'harrowgate_consumer_lag_seconds{instance="r0", group="0", consumer="billing"}', values: 0+60x300}
      - {series: 'harrowgate_consumer_lag_seconds{instance="r3", group="1", consumer="audit"}', values: 2x300}
    alert_rule_test:
      - {alertname: HarrowgateReaderWillFillDisk, eval_time: 3h, exp_alerts: []}
      - alertname: HarrowgateReaderWillFillDisk
        eval_time: 4h10m
        exp_alerts:
          - exp_labels: {severity: page, group: "0", consumer: billing}
            exp_annotations: {summary: "Writes will stop within 12 hours, because consumer 'billing' has stopped or is too slow.", runbook: Full disk}
  - name: billing stops, and the archive moves its records more slowly than they come
    interval: 1m
    input_series:
      - {series: 'harrowgate_replica_primary{instance="r0"}', values: 1x300}
      - {series: 'harrowgate_archive_on{instance="r0"}', values: 1x300}
      - {series: 'harrowgate_archive_waiting_seconds{instance="r0"}', values: 60x300}
      - {series: 'harrowgate_log_capacity_bytes{instance="r0"}', values: 600x300}
      - {series: 'harrowgate_log_room_bytes{instance="r0"}', values: 400-1x300}
      - {series: 'harrowgate_log_pinned{instance="r0", consumer="billing"}', values: 1x300}
      - {series: 'harrowgate_consumer_lag_seconds{instance="r0", consumer="billing"}', values: 0+60x300}
    promql_expr_test:
      - {expr: &outrun 'count(ALERTS{alertname="HarrowgateReaderWillFillDisk", alertstate="firing"})', eval_time: 4h, exp_samples: []}
      - {expr: *outrun, eval_time: 4h20m, exp_samples: [{labels: '{}', value: 1}]}
  - name: nobody reads a topic of a cluster with one group, and another program fills a backup replica's file system
    interval: 1m
    input_series:
      - {series: 'harrowgate_replica_primary{instance="r0"}', values: 1x30}
      - {series: 'harrowgate_log_room_bytes{instance="r0"}', values: 600-1x30}
      - {series: 'harrowgate_log_pinned{instance="r0", topic="meters/1"}', values: 1x30}
      - {series: 'harrowgate_consumer_lag_seconds{instance="r0", consumer=""}', values: 0x30}
      - {series: 'harrowgate_log_bytes{instance="r1"}', values: 90x30}
      - {series: 'harrowgate_log_capacity_bytes{instance="r1"}', values: 100x30}
    alert_rule_test:
      - alertname: HarrowgateReaderWillFillDisk
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: page, topic: meters/1}
            exp_annotations: {summary: "Writes will stop within 12 hours, because nobody reads 'meters/1'.", runbook: Full disk}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="HarrowgateDiskFilling", alertstate="firing"})
        eval_time: 10m
        exp_samples: [{labels: '{instance="r1"}', value: 1}]
  - name: the checkpoints outgrow the size limit, which is then lowered
    interval: 1m
    input_series:
      - {series: 'harrowgate_log_limit_too_large{instance="r0"}', values: 1x15 0x15}
      - {series: 'harrowgate_replica_primary{instance="r0"}', values: 1x30}
    promql_expr_test:
      - {expr: &outgrown 'count(ALERTS{alertname="HarrowgateSizeLimitTooLarge", alertstate="firing"})', eval_time: 12m, exp_samples: [{labels: '{}', value: 1}]}
      - {expr: *outgrown, eval_time: 20m, exp_samples: []}
  - name: the size limit leaves the archive no room, and is then raised
    interval: 1m
    input_series:
      - {series: 'harrowgate_archive_without_room{instance="r0"}', values: 1x15 0x15}
    promql_expr_test:
      - {expr: &starved 'count(ALERTS{alertname="HarrowgateArchiveHasNoRoom", alertstate="firing"})', eval_time: 12m, exp_samples: [{labels: '{}', value: 1}]}
      - {expr: *starved, eval_time: 20m, exp_samples: []}
  - name: a Kafka group passes records that a limit has dropped
    interval: 1m
    input_series:
      - {series: 'harrowgate_consumer_truncated{instance="r0", consumer="billing@meters"}', values: 0x5 1x5}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="HarrowgateConsumerMissedRecords", alertstate="firing", severity="page"})', eval_time: 7m, exp_samples: [{labels: '{}', value: 1}]}
