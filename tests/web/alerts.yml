# For `promtool test rules`: a failover pages nobody, and a lost majority does.
rule_files: [../../deploy/alerts.yml]
evaluation_interval: 15s
tests:
  - interval: 15s
    input_series:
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
