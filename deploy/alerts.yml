# Prometheus alert rules. They expect every node to be scraped under job="tallyhouse",
# and any relays under job="tallyhouse-relay".
# docs/monitoring.md has the scrape settings.
groups:
  - name: tallyhouse
    rules:
      - alert: TallyhouseDown
        expr: absent(up{job="tallyhouse"} == 1)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "No node can be scraped. The cluster is down, or the scrape's token or addresses are wrong."

      - alert: TallyhouseNoNodeReady
        expr: max by (job) (tallyhouse_ready) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No node is ready, as when no gateway runs. `tallyhouse status` says what each waits for."

      - alert: TallyhouseNoLeader
        expr: max by (job, group) (tallyhouse_group_has_leader) == 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "Group {{ $labels.group }} has no leader. `tallyhouse status` says what it waits for."

      - alert: TallyhouseSealsOverdue
        expr: sum by (job) (increase(tallyhouse_overdue_seals_total[5m])) > 0
        labels: {severity: critical}
        annotations:
          summary: "Rounds sealed over a second past their deadline. Look for a lost majority or a slow disk."

      - alert: TallyhouseDiskTrouble
        expr: max by (job, instance) (tallyhouse_replica_alarm) == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "The disk of {{ $labels.instance }} is full, stalled or damaged. See `tallyhouse status`."

      - alert: TallyhouseStoreOutOfReach
        expr: tallyhouse_store_alarm == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot reach the store for large values. See `tallyhouse status`."

      - alert: TallyhouseNodeDown
        expr: up{job="tallyhouse"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot be scraped. Check that it runs, and the token."

      - alert: TallyhouseNodeNotReady
        expr: tallyhouse_ready == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is still recovering or cut off. Restart no other node meanwhile."

      - alert: TallyhouseDiskFilling
        expr: min by (job, instance) (predict_linear(tallyhouse_disk_free_bytes[1h], 6 * 3600)) < 2 ^ 30
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} will have under 1 GiB free in 6 hours. Add disk, or `tallyhouse job trim`."

      - alert: TallyhouseDiskFullInDays
        expr: >
          min by (job, instance) (predict_linear(tallyhouse_disk_free_bytes[12h], 5 * 86400)) < 2 ^ 30
          and on (job, instance) tallyhouse_disk_free_bytes offset 3h
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} will be full within 5 days. `tallyhouse du` says which jobs fill it."

      - alert: TallyhouseTeamShareFull
        expr: max by (job) (tallyhouse_full_teams) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "A team has filled its share of the disks, and can open no round. See `tallyhouse du`."

      - alert: TallyhouseCertificateExpiring
        expr: tallyhouse_certificate_expiry_time_seconds - time() < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The {{ $labels.certificate }} certificate of {{ $labels.instance }} expires within 14 days. Renew it."

      - alert: TallyhouseShortRounds
        expr: >
          sum by (job) (rate(tallyhouse_seals_total{status="short"}[5m]))
          / sum by (job) (rate(tallyhouse_seals_total[5m])) > 0.01
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Over 1% of rounds are short. The dashboard lists the jobs, with the cause."

      # Set this bound to what your jobs need. Promise 3 allows a second.
      - alert: TallyhouseP99Late
        expr: histogram_quantile(0.99, sum by (job, le) (rate(tallyhouse_lateness_seconds_bucket[5m]))) > 0.25
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Over 1% of rounds seal 0.25 s past their deadlines. Compare the times of commits and syncs."

      - alert: TallyhouseJobBlocked
        expr: max by (job, name) (tallyhouse_job_blocked) == 1
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "Job {{ $labels.name }} has been held back for half an hour. `tallyhouse job show` says why."

      - alert: TallyhouseStartsSkipped
        expr: sum by (job) (increase(tallyhouse_skipped_starts_total[5m])) > 0
        labels: {severity: warning}
        annotations:
          summary: "Periodic jobs missed starts, for lack of a majority, of room or of CPU. The job's info says which."

      - alert: TallyhouseFleetShrank
        expr: max by (job) (tallyhouse_live_workers) < 0.5 * max by (job) (max_over_time(tallyhouse_live_workers[15m]))
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Under half of the workers of the last 15 minutes are live."

      - alert: TallyhouseSeatsWaiting
        expr: max by (job, handler, tags) (tallyhouse_pool_longest_wait_seconds) > 600
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Work for {{ $labels.handler }} has waited 10 minutes for slots. Add workers."

      - alert: TallyhouseRelaysLagging
        expr: max by (job) (avg_over_time((tallyhouse_lagging_relays > bool 0)[5m:])) > 0.25
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Relays keep falling behind. `tallyhouse status` names them. Give them more CPU."

      - alert: TallyhouseOverPacketBudget
        expr: tallyhouse_over_packet_budget == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "A node has more relays and direct workers than its network is sized for. Add nodes."

      - alert: TallyhouseRelayUnlinked
        expr: tallyhouse_relay_linked == 0 or up{job="tallyhouse-relay"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The relay on {{ $labels.instance }} is down or reaches no node, so its workers dial the nodes."

      - alert: TallyhouseOutOfFiles
        expr: tallyhouse_process_open_files > 0.9 * (tallyhouse_process_max_files - 400)
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.process }} on {{ $labels.instance }} is near the limit on open files, past which it turns workers away. Raise the limit."

      - alert: TallyhouseLiveCountUnknown
        expr: max by (job) (tallyhouse_live_known) == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "No node knows the live count. The catalog may have lost its majority, or no gateway runs."

      - alert: TallyhouseLeadersFlapping
        expr: sum by (job, group) (increase(tallyhouse_elections_won_total[10m])) > 10
        labels: {severity: warning}
        annotations:
          summary: "Shard {{ $labels.group }} keeps changing leader. Look for starved CPUs or packet loss."

      - alert: TallyhouseProcessSaturated
        expr: rate(tallyhouse_process_cpu_seconds_total[5m]) > 0.8
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.process }} on {{ $labels.instance }} is near one whole core. Add gateways or nodes."

      - alert: TallyhouseProcessRestarting
        expr: changes(tallyhouse_process_start_time_seconds[15m]) > 3
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.process }} on {{ $labels.instance }} keeps restarting. See the node's log."
