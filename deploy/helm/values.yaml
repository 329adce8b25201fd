image: tallyhouse:0.9.1
imagePullSecrets: []
clusterDomain: cluster.local

nodes:
  count: 3  # or 5. It cannot change after the install.
  initArgs: []  # more options for `tallyhouse init`, such as --store=s3://BUCKET
  names: []  # more host names for their certificates, such as a load balancer's
  storage: 500Gi
  storageClassName: ""
  resources:  # no CPU limit: a throttled leader misses its beats
    requests: {cpu: "2", memory: 4Gi}
    limits: {memory: 8Gi}
  envFrom: []  # such as a Secret with the store's credentials
  nodeSelector: {}
  tolerations: []
  # DoNotSchedule leaves pods pending on machines with no zone, and keeps a majority out of any one of three zones.
  unevenZones: ScheduleAnyway

# A relay on each machine with the selector's label. Its namespace must allow hostPath, and a container as root.
relays:
  enabled: false
  nodeSelector: {tallyhouse/workers: "true"}
  resources:  # no CPU limit: a throttled relay makes all of its workers late
    requests: {cpu: 200m, memory: 128Mi}
    limits: {memory: 2Gi}

# By name. Each needs an `image`, and may override any of `workerDefaults`.
workers: {}

workerDefaults:
  command: []
  env: []
  resources: {}
  nodeSelector: {}
  tolerations: []
  drainSeconds: 60  # more than the worker's grace
  replicas: 1  # the least, if it has an autoscaler
  # With `max`, an autoscaler adds a pod for each `slots` seats that are busy or waiting for this handler.
  # It reads tallyhouse_pool_wanted_slots as an external metric: see docs/deployment.md.
  autoscale: {max: 0, handler: "", slots: 1}
