# For `promtool test rules`: those that take days.
rule_files: [../../deploy/alerts.yml]
evaluation_interval: 30m
tests:
  - name: a disk with ten days of room raises an alert on the sixth, and a level one never does
    interval: 5m
    input_series:
      - {series: 'tallyhouse_disk_free_bytes{job="tallyhouse",instance="a",group="1"}', values: 288e9-1e8x1600}
      - {series: 'tallyhouse_disk_free_bytes{job="tallyhouse",instance="b",group="1"}', values: 9e9x1600}
    promql_expr_test:
      - {expr: 'ALERTS{alertname=~"TallyhouseDisk.*"}', eval_time: 4d12h, exp_samples: []}
      - expr: count by (alertname, instance) (ALERTS{alertname=~"TallyhouseDisk.*",alertstate="firing"})
        eval_time: 5d2h
        exp_samples: [{labels: '{alertname="TallyhouseDiskFullInDays",instance="a"}', value: 1}]
