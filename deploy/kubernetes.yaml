# Three nodes, one to a machine. Each pod waits until its folder has been sent: see docs/deployment.md.
apiVersion: v1
kind: Service
metadata:
  name: tallyhouse
  labels: {app.kubernetes.io/name: tallyhouse}
spec:
  clusterIP: None
  ipFamilyPolicy: PreferDualStack  # where a pod has both kinds of address, its gateways use IPv4
  publishNotReadyAddresses: true  # a node must reach its peers to become ready
  selector: {app.kubernetes.io/name: tallyhouse}
  ports:
    - {name: clients, port: 7000}
    - {name: workers, port: 7002}
---
apiVersion: v1
kind: Service
metadata:
  name: tallyhouse-http
  labels: {app.kubernetes.io/name: tallyhouse}
spec:
  selector: {app.kubernetes.io/name: tallyhouse}
  ports:
    - {name: https, port: 7001}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: tallyhouse
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: tallyhouse}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: tallyhouse
spec:
  serviceName: tallyhouse
  replicas: 3
  podManagementPolicy: Parallel  # founding, and recovery from a power cut, need every node at once
  updateStrategy: {type: OnDelete}  # with Parallel, a rolling update stops a pod while another is down
  selector:
    matchLabels: {app.kubernetes.io/name: tallyhouse}
  template:
    metadata:
      labels: {app.kubernetes.io/name: tallyhouse}
    spec:
      terminationGracePeriodSeconds: 60
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsUser: 10001
        runAsGroup: 10001
        seccompProfile: {type: RuntimeDefault}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app.kubernetes.io/name: tallyhouse}
      initContainers:
        - name: own
          image: tallyhouse:0.8.0
          command: [chown, "10001:10001", /dev/shm, /var/lib/tallyhouse]
          securityContext:
            runAsUser: 0
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL], add: [CHOWN]}
          volumeMounts: &mounts
            - {name: data, mountPath: /var/lib/tallyhouse}
            - {name: marks, mountPath: /dev/shm}
        # The folder is sent once and is not in a Secret, which would found the cluster again on an empty volume.
        - name: wait
          image: tallyhouse:0.8.0
          command: [sh, -c, "until [ -d /var/lib/tallyhouse/node ]; do sleep 1; done"]
          securityContext: &confined
            runAsNonRoot: true
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts: *mounts
      containers:
        - name: node
          image: tallyhouse:0.8.0
          securityContext: *confined
          volumeMounts: *mounts
          ports:
            - {name: clients, containerPort: 7000}
            - {name: https, containerPort: 7001}
            - {name: workers, containerPort: 7002}
          resources:  # no CPU limit: a throttled leader misses its beats
            requests: {cpu: "2", memory: 4Gi}
            limits: {memory: 8Gi}
          readinessProbe:
            httpGet: {path: /readyz, port: https, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 2
          livenessProbe:
            httpGet: {path: /healthz, port: https, scheme: HTTPS}
            periodSeconds: 10
            timeoutSeconds: 10
            failureThreshold: 6
      volumes:
        - name: marks  # in the host's memory, so that it outlives the pod and not a reboot
          hostPath: {path: /dev/shm/tallyhouse, type: DirectoryOrCreate}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 500Gi}
