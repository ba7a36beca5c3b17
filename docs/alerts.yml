# Prometheus rules for Tidewater. Scrape every node's /metrics as job "tidewater".
# The promise label is a number in the list of promises; operate/alerts.md says what to do.
groups:
  - name: tidewater
    rules:
      - alert: NodeDown
        expr: up{job="tidewater"} == 0
        for: 1m
        labels: {severity: warning, promise: "9"}
        annotations: {summary: "{{ $labels.instance }} is down"}

      - alert: NodeDegraded
        expr: tidewater_node_problems > 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} reports {{ $value }} problems in its status"}

      - alert: PanicContained
        expr: increase(tidewater_panics_total[10m]) > 0
        labels: {severity: warning, promise: "13"}
        annotations: {summary: "A bug on {{ $labels.instance }} failed a call or restarted a collection"}

      - alert: LogReplicaMissing # the 3 is --log-replicas
        expr: count by (shard) (tidewater_stream_tick_age_seconds < 5) < 3
        for: 2m
        labels: {severity: warning, promise: "1"}
        annotations: {summary: "Shard {{ $labels.shard }} has only {{ $value }} current replicas"}

      - alert: LogDiskFailed
        expr: tidewater_stream_disk_failed == 1
        for: 15s
        labels: {severity: critical, promise: "1"}
        annotations: {summary: "{{ $labels.instance }} cannot write its logs"}

      - alert: SlowNode
        expr: max by (instance) (tidewater_stream_slow) == 1
        for: 1m
        labels: {severity: warning, promise: "14"}
        annotations: {summary: "{{ $labels.instance }} is far slower than the other log replicas"}

      - alert: SlowGateway
        expr: max(tidewater_stream_slow_gateways) > 0
        for: 1m
        labels: {severity: warning, promise: "14"}
        annotations: {summary: "A gateway keeps holding up deletes, and gets no leases"}

      - alert: PeersUnreachable
        expr: tidewater_node_unreachable_peers > 0
        for: 30s
        labels: {severity: warning, promise: "9"}
        annotations: {summary: "{{ $labels.instance }} cannot connect to {{ $value }} nodes that are alive"}

      - alert: ShardStalled
        expr: min by (shard) (tidewater_stream_tick_age_seconds) > 3
        for: 15s
        labels: {severity: critical, promise: "5"}
        annotations: {summary: "Shard {{ $labels.shard }} commits nothing, and refuses writes"}

      - alert: ReplicaBehind
        expr: tidewater_stream_tick_age_seconds > 5 and on (shard) min by (shard) (tidewater_stream_tick_age_seconds) < 3
        for: 2m
        labels: {severity: warning, promise: "10"}
        annotations: {summary: "{{ $labels.instance }} has not caught up with {{ $labels.shard }}"}

      - alert: ReadsFailing # a read that cannot be as fresh as it asked fails, and is never wrong
        expr: >
          sum(rate(tidewater_api_failures_total{method=~"Search|Query", code=~"unavailable|overloaded|not served here|internal error"}[2m]))
          > 0.01 * sum(rate(tidewater_api_seconds_count{method=~"Search|Query"}[2m]))
        for: 1m
        labels: {severity: critical, promise: "2"}
        annotations: {summary: Over 1% of reads fail}

      - alert: WritesFailing
        expr: >
          sum(rate(tidewater_api_failures_total{method=~"Insert|Upsert|Delete", code=~"unavailable|overloaded|outcome unknown|internal error"}[2m]))
          > 0.01 * sum(rate(tidewater_api_seconds_count{method=~"Insert|Upsert|Delete"}[2m]))
        for: 1m
        labels: {severity: critical, promise: "9"}
        annotations: {summary: Over 1% of writes fail}

      - alert: SnapshotsOld
        expr: histogram_quantile(0.99, rate(tidewater_snapshot_age_seconds_bucket[2m])) > 1
        for: 2m
        labels: {severity: warning, promise: "3"}
        annotations: {summary: "Reads at {{ $labels.instance }} are near the 2 s bound"}

      - alert: DuplicateRows
        expr: increase(tidewater_merge_duplicates_total[10m]) > 0
        labels: {severity: critical, promise: "4"}
        annotations: {summary: "{{ $labels.instance }} met a row twice, which is a bug"}

      - alert: RowsMiscounted
        expr: increase(tidewater_coordinator_miscounts_total[10m]) > 0
        labels: {severity: critical, promise: "7"}
        annotations: {summary: "A query node disagrees with another, or with the files, about a region's rows, which is a bug"}

      - alert: TakedownsSlow
        expr: histogram_quantile(0.99, rate(tidewater_stream_delete_wait_seconds_bucket[2m])) > 0.5
        for: 3m
        labels: {severity: warning, promise: "6"}
        annotations: {summary: "Deletes at {{ $labels.instance }} wait for a slow gateway"}

      - alert: RegionsNotServed
        expr: tidewater_query_regions{state="missing"} > 0 or tidewater_view_lag > 30
        for: 5m
        labels: {severity: warning, promise: "7"}
        annotations: {summary: "A copy of {{ $labels.collection }} is not keeping up with its views"}

      - alert: LoneRegions
        expr: tidewater_view_lone_regions > 0
        for: 5m
        labels: {severity: warning, promise: "9"}
        annotations: {summary: "{{ $value }} regions of {{ $labels.collection }} have one copy"}

      - alert: ZoneRisk
        expr: tidewater_coordinator_zone_risks > 0
        for: 5m
        labels: {severity: warning, promise: "9"}
        annotations: {summary: "The cluster might not survive the loss of one zone: {{ $value }} {{ $labels.kind }}"}

      - alert: RecallLow # the gauge has a sampling error of about 0.01
        expr: tidewater_search_recall{target="0.95", filter=""} < 0.94
        for: 10m
        labels: {severity: warning, promise: "8"}
        annotations: {summary: "Recall in {{ $labels.collection }} is {{ $value }} at {{ $labels.instance }}, for a limit of about {{ $labels.limit }}"}

      - alert: FilteredRecallLow
        expr: tidewater_search_recall{target="0.95", filter!=""} < 0.94
        for: 10m
        labels: {severity: warning, promise: "12"}
        annotations: {summary: "Recall in {{ $labels.collection }} is {{ $value }} at {{ $labels.instance }}, for the filter '{{ $labels.filter }}' and a limit of about {{ $labels.limit }}"}

      - alert: SealingStalled
        expr: tidewater_coordinator_seal_wait_seconds > 20
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "A collection has waited {{ $value }} s for a seal; the status of {{ $labels.instance }} says which, and why"}

      - alert: BacklogGrowing # inserts are refused at 128 MiB to 1 GiB, depending on the machines and shards
        expr: max by (shard) (tidewater_stream_backlog_bytes) > 128 * 2^20
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Sealing is not keeping up with {{ $labels.shard }}"}

      - alert: DiskNearlyFull
        expr: tidewater_disk_free_bytes < 1.25 * tidewater_disk_reserve_bytes
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "The {{ $labels.disk }} disk of {{ $labels.instance }} has {{ $value }} bytes free"}

      - alert: InsertsRefused
        expr: max by (shard) (avg_over_time(tidewater_stream_refusing_inserts[2m])) > 0.5
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.shard }} refuses inserts, for lack of disk space or because its backlog is full"}

      - alert: CallsEvicted
        expr: sum by (instance, budget) (increase(tidewater_api_evicted_calls_total[5m])) > 10 or tidewater_api_stalled_calls > 10
        for: 1m
        labels: {severity: warning, promise: "13"}
        annotations: {summary: "Clients of {{ $labels.instance }} are not sending their requests, or not reading the replies"}

      - alert: CallMemoryFull
        expr: rate(tidewater_api_budget_refusals_total[2m]) > 0.1
        for: 2m
        labels: {severity: warning, promise: "13"}
        annotations: {summary: "{{ $labels.instance }} has no memory for more {{ $labels.budget }}"}

      - alert: TooManyConnections
        expr: rate(tidewater_evicted_connections_total[2m]) > 0.1
        for: 2m
        labels: {severity: warning, promise: "13"}
        annotations: {summary: "The {{ $labels.port }} port of {{ $labels.instance }} is closing connections to make room"}

      - alert: ReadsBackedUp
        expr: tidewater_query_longest_wait_seconds > 5
        for: 1m
        labels: {severity: warning, promise: "13"}
        annotations: {summary: "{{ $labels.queue }} reads are waiting on {{ $labels.instance }}"}

      - alert: RegionCopyDamaged
        expr: increase(tidewater_query_failures_total{at="disk"}[15m]) > 0
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} found its copy of a region damaged, on disk or in memory"}

      - alert: VectorReadsFailing
        expr: rate(tidewater_query_failures_total{at="store"}[1m]) > 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "Reads on {{ $labels.instance }} cannot get their vectors from the object store"}

      - alert: ClockJumped
        expr: max by (shard) (abs(tidewater_stream_clock_offset_seconds)) > 2
        labels: {severity: warning}
        annotations: {summary: "The timestamps of {{ $labels.shard }} are {{ $value }} s from the wall clock"}

      - alert: StoreFailing
        expr: sum by (instance) (rate(tidewater_blob_requests_total{result="error"}[2m])) > 0.1
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} cannot use the object store"}

      - alert: SnapshotsEvicted
        expr: increase(tidewater_read_evicted_views_total[10m]) > 0 or increase(tidewater_query_evicted_views_total[10m]) > 0
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has taken snapshots from long reads or iterators"}

      - alert: CertificateExpiring
        expr: tidewater_certificate_remaining_seconds < 14 * 86400
        labels: {severity: warning}
        annotations: {summary: "A certificate of {{ $labels.instance }} expires within two weeks"}

      - alert: ErasureLate # rewriting begins at half the limit
        expr: tidewater_view_unerased_age_seconds > on (instance) group_left 0.75 * tidewater_coordinator_erase_within_seconds
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "Deleted rows of {{ $labels.collection }} may outstay their limit"}

      - alert: RestoreUnfinished # raise the wait if your restores take longer
        expr: max(tidewater_restoring_collections) > 0
        for: 3h
        labels: {severity: warning}
        annotations: {summary: "A collection refuses clients, because its restore has not finished"}
