# For `promtool test rules`: a failover pages nobody, and a lost majority does.
rule_files: [../../deploy/alerts.yml]
evaluation_interval: 15s
tests:
  - interval: 15s
    input_series:
      - {series: 'up{job="tallyhouse",instance="a"}', values: 1x60}
      - {series: 'tallyhouse_group_has_leader{job="tallyhouse",instance="a",group="1"}', values: 1 0x60}
      - {series: 'tallyhouse_group_has_leader{job="tallyhouse",instance="b",group="1"}', values: 1 0 1x37 0x20}
      - {series: 'tallyhouse_seals_total{job="tallyhouse",status="complete"}', values: 0+100x60}
      - {series: 'tallyhouse_seals_total{job="tallyhouse",status="short"}', values: 0x10 5+5x49}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 2m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 14m
        exp_samples:
          - {labels: '{alertname="TallyhouseNoLeader"}', value: 1}
          - {labels: '{alertname="TallyhouseShortRounds"}', value: 1}

  - name: every node is down
    interval: 15s
    input_series:
      - {series: 'up{job="tallyhouse",instance="a"}', values: 1 0x20}
      - {series: 'up{job="tallyhouse",instance="b"}', values: 1x10 0x10}
    promql_expr_test:
      - {expr: 'ALERTS{severity="critical"}', eval_time: 2m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing",severity="critical"})
        eval_time: 4m
        exp_samples: [{labels: '{alertname="TallyhouseDown"}', value: 1}]

  - name: every gateway is dead
    interval: 15s
    input_series:
      - {series: 'up{job="tallyhouse",instance="a"}', values: 1x20}
      - {series: 'tallyhouse_ready{job="tallyhouse",instance="a"}', values: 1 0x20}
      - {series: 'tallyhouse_ready{job="tallyhouse",instance="b"}', values: 1x10 0x10}
    promql_expr_test:
      - {expr: 'ALERTS{severity="critical"}', eval_time: 2m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing",severity="critical"})
        eval_time: 4m
        exp_samples: [{labels: '{alertname="TallyhouseNoNodeReady"}', value: 1}]

  - name: relays, open files and waiting seats
    interval: 15s
    input_series:
      - {series: 'up{job="tallyhouse",instance="a"}', values: 1x80}
      - {series: 'tallyhouse_lagging_relays{job="tallyhouse",instance="a"}', values: 0x8 40 0x19 1x50}
      - {series: 'tallyhouse_relay_linked{job="tallyhouse-relay",instance="m"}', values: 1 0 1x28 0x50}
      - {series: 'tallyhouse_certificate_expiry_time_seconds{certificate="ca"}', values: 1210200x80}  # 14 days and 10 minutes
      - {series: 'tallyhouse_process_max_files{job="tallyhouse",process="gateway"}', values: 1024x80}
      - {series: 'tallyhouse_process_open_files{job="tallyhouse",process="gateway"}', values: 300x30 624x50}
      - {series: 'tallyhouse_pool_longest_wait_seconds{job="tallyhouse",handler="h"}', values: 0+15x80}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 6m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 18m
        exp_samples:
          - {labels: '{alertname="TallyhouseRelaysLagging"}', value: 1}
          - {labels: '{alertname="TallyhouseRelayUnlinked"}', value: 1}
          - {labels: '{alertname="TallyhouseCertificateExpiring"}', value: 1}
          - {labels: '{alertname="TallyhouseOutOfFiles"}', value: 1}
          - {labels: '{alertname="TallyhouseSeatsWaiting"}', value: 1}

  - name: one round in fifty seals late from the fifth minute on
    interval: 15s
    input_series:
      - {series: 'up{job="tallyhouse",instance="a"}', values: 1x60}
      - {series: 'tallyhouse_lateness_seconds_bucket{job="tallyhouse",le="0.25"}', values: 0+100x19 1998+98x40}
      - {series: 'tallyhouse_lateness_seconds_bucket{job="tallyhouse",le="0.5"}', values: 0+100x60}
      - {series: 'tallyhouse_lateness_seconds_bucket{job="tallyhouse",le="+Inf"}', values: 0+100x60}
    promql_expr_test:
      - {expr: 'ALERTS', eval_time: 6m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 14m
        exp_samples: [{labels: '{alertname="TallyhouseP99Late"}', value: 1}]
