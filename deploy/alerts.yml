# Example Prometheus alerts for Mayfly.
#
# Any machine's admin port answers /metrics for the whole cluster, so scrape one
# address (a load balancer in front of a few is best), or counts are doubled:
#
#   scrape_configs:
#     - job_name: mayfly
#       authorization: {credentials_file: /etc/prometheus/mayfly-token}
#       static_configs: [{targets: ["mayfly.example.com:8081"]}]
#
# That file has a secret whose line in MAYFLY_ADMIN_TOKEN_FILE is
# `name=prometheus allow=monitor token=SECRET`, so it can change nothing.
#
# Workers die all the time, and leaders move with them. Neither is an alert.
groups:
  - name: mayfly-customers # what customers feel: wake someone
    rules:
      - alert: MayflyRoutesNotServing
        # A scrape can catch a route in mid-election, so it must be every scrape.
        expr: mayfly_routes - mayfly_routes_serving > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} routes have no leader whose writes commit"
          description: "`mayfly status` names them and says why. mayfly_routes_down{cause} counts them by reason."

      - alert: MayflyCatalogNotServing
        # After a restart nobody may know of any route, so the alert above stays silent.
        expr: mayfly_catalog_serving == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The catalog of routes is down, so no record can catch up, and every route may be down too"
          description: "`mayfly status` says why, and what to do. If a machine has died in a power cut, see `mayfly trust-disks`."

      - alert: MayflyNoGateway
        expr: max without (process) (mayfly_server_up{process=~"gateway-.*"}) == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "No gateway answers, so no call reaches any route"
          description: "Start `mayfly up` on a gateway's machine."

      - alert: MayflyNoKeeper
        expr: mayfly_keepers_unreachable == mayfly_keepers
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "No keeper answers, so no worker is replaced and nothing is known of the routes"
          description: "Routes stop as their workers reach the end of their lives. Start `mayfly up` on a keeper's machine."

      - alert: MayflyCallsUndecided
        expr: |
          sum(rate(mayfly_gateway_requests_total{op!="ready", status=~"429|5.."}[5m]))
            / sum(rate(mayfly_gateway_requests_total{op!="ready"}[5m])) > 0.01
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $value | humanizePercentage }} of calls end without an answer"
          description: "429 means overload, and 503 or 504 a route without a quorum."

      - alert: MayflyStateMachinePanics
        expr: sum without (machine) (increase(mayfly_machine_panics_total[5m])) > 0
        labels: {severity: page}
        annotations:
          summary: "The state machine has panicked, and those calls have failed"
          description: "The routes carry on. The launchers' logs have each call's route, scope and ID, and the stack."

      - alert: MayflyMessagesOverdue
        expr: max(mayfly_messages_overdue) > 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} messages between routes have had no reply"
          description: "`mayfly status` names each sender, and the route that it has waited for longest."

      - alert: MayflyAlarms
        expr: max(mayfly_alarms) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} journeys are broken, or other things need an operator"
          description: "`mayfly status` names the routes. `mayfly journeys ROUTE --broken` lists a route's: change or refund each."

      - alert: MayflyWritesSlow
        expr: |
          histogram_quantile(0.99, sum by (le) (rate(mayfly_gateway_request_duration_seconds_bucket{kind="write"}[5m]))) > 0.05
        for: 15m
        labels: {severity: page}
        annotations:
          summary: "Write p99 is {{ $value | humanizeDuration }}, over the 50 ms target"
          description: "Compare mayfly_store_service_seconds_total and mayfly_cpu_seconds_total with a good day's."

      - alert: MayflyUnobserved
        # The second half is for a Prometheus that also watches another cluster, under another job.
        expr: absent(mayfly_routes) or (group by (job) (up{job=~"mayfly.*"}) unless on (job) mayfly_routes and on () mayfly_routes)
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "The admin port does not answer, so no other alert can fire"
          description: "The whole cluster may be down, or its machines may not have joined it. `mayfly status` says which."

  - name: mayfly-margin # nobody feels it yet, but there is less to spare
    rules:
      - alert: MayflyNodesNotVoting
        # Routine replacements keep well under 1% of nodes out.
        expr: sum(mayfly_nodes{role=~"absent|recovering"}) / sum(mayfly_nodes) > 0.01
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value | humanizePercentage }} of nodes cannot vote"
          description: "Recovering nodes wait for their store shard, or are refilling it. Absent ones wait for a worker."

      - alert: MayflyNodesInTrouble
        # Their routes may well serve, with less to spare.
        expr: mayfly_nodes_troubled > 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} nodes cannot do their part ({{ $labels.cause }})"
          description: "`mayfly status` names them and says why."

      - alert: MayflyShardOrGatewayDown
        expr: mayfly_server_up == 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.process }} does not answer"
          description: "A route survives two such shards, and not three. docs/operate/replace-a-disk.md says how to replace one."

      - alert: MayflyStoreShardFailing
        expr: sum by (process) (rate(mayfly_store_errors_total[5m])) > 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.process }} fails or sheds {{ $value | humanize }} calls a second"
          description: "Its disk may be full or slow. A route survives two such shards, and not three."

      - alert: MayflyDiskFilling
        expr: mayfly_store_disk_full == 1 or mayfly_store_free_bytes < mayfly_store_file_bytes / 4
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "The disk of {{ $labels.process }} is full, or has less room than a quarter of its files"
          description: "Make room. A route survives two full shards, and not three."

      - alert: MayflyDiskDamaged
        expr: mayfly_store_lost_values > 0 or increase(mayfly_store_losses_total[1h]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "The disk of {{ $labels.process }} has lost values"
          description: "Their nodes repair them from peers. Look at the disk's health."

      - alert: MayflyMachinesUnreachable
        expr: mayfly_machines_unreachable > 0 or mayfly_keepers_unreachable > 0 or mayfly_launchers_failing > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "A machine, keeper or launcher does not answer"

      - alert: MayflyLaunchesRationed
        expr: mayfly_workers_queued > 0 and sum without (machine) (rate(mayfly_launches_throttled_total[5m])) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} workers are waiting for the platform to start them"
          description: "Add launchers, raise the platform's limit, or lengthen --lifetime."

      - alert: MayflyWorkersCrashing
        expr: sum without (machine) (increase(mayfly_workers_crashed_total[10m])) > 0
        labels: {severity: ticket}
        annotations:
          summary: "Workers have exited with an error"
          description: "Kills and timeouts do not count here. The launcher's log has the worker's last words."

      - alert: MayflyServersRestarting
        expr: sum without (machine) (increase(mayfly_server_restarts_total[15m])) > 3
        labels: {severity: ticket}
        annotations:
          summary: "A shard, mailbox server, launcher, keeper or gateway keeps dying"

      - alert: MayflyElectionChurn
        # Retirements cost a route about one election a lifetime: 6 to 8 an hour at 10m.
        expr: sum(rate(mayfly_elections_total[15m])) * 3600 / sum(mayfly_routes) > 60
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "Routes hold {{ $value | humanize }} elections an hour each"
          description: "Starved machines and lost mail make healthy leaders look dead. See mayfly_workers_silent_total."

      - alert: MayflyRecordsCannotMove
        expr: mayfly_records_to_move > 0 and sum without (machine) (increase(mayfly_records_moved_total[15m])) == 0 and sum without (machine) (increase(mayfly_move_copied_bytes_total[15m])) == 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} records stay on shards that are silent or draining"
          description: "`mayfly drain` says why. The cluster may need another shard, or more room."

      - alert: MayflyBackupsAreBehind
        # For `mayfly backup --every`. Shards forget the last backup when they restart, hence the ranges.
        # A range with a date in the future gives way to the present value, which fires if it is that date.
        expr: abs(time() - max((max_over_time(mayfly_backup_timestamp_seconds[1d]) < time() + 60 or mayfly_backup_timestamp_seconds) > 0)) > 60 + 2 * max(max_over_time(mayfly_backup_interval_seconds[1d]) > 0)
        labels: {severity: ticket}
        annotations:
          summary: "The latest of the continuous backups is {{ $value | humanizeDuration }} old"
          description: "See that `mayfly backup` runs, and what it prints. It may need room, or more --bandwidth."

      - alert: MayflyBackupIsOld
        expr: abs(time() - max((max_over_time(mayfly_backup_timestamp_seconds[7d]) < time() + 60 or mayfly_backup_timestamp_seconds) > 0)) > 26 * 3600
        labels: {severity: ticket}
        annotations:
          summary: "The latest whole backup is {{ $value | humanizeDuration }} old"
