# A relay on each machine that has the label tallyhouse/workers=true. See docs/relay.md.
apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: tallyhouse-relay
spec:
  updateStrategy:  # the new relay starts beside the old one, which then passes its workers on
    rollingUpdate: {maxSurge: 10%, maxUnavailable: 0}
  selector:
    matchLabels: {app.kubernetes.io/name: tallyhouse-relay}
  template:
    metadata:
      labels: {app.kubernetes.io/name: tallyhouse-relay}
    spec:
      nodeSelector: {tallyhouse/workers: "true"}
      tolerations: [{operator: Exists}]  # workers' machines are often tainted, as spot or GPU machines
      terminationGracePeriodSeconds: 10
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsUser: 10001
        runAsGroup: 10001
        seccompProfile: {type: RuntimeDefault}
      initContainers:
        - name: own
          image: tallyhouse:0.8.0
          command: [chown, "10001:10001", /run/tallyhouse-relay]
          securityContext:
            runAsUser: 0
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL], add: [CHOWN]}
          volumeMounts:
            - {name: socket, mountPath: /run/tallyhouse-relay}
      containers:
        - name: relay
          image: tallyhouse:0.8.0
          args:
            - relay
            - --profile=/etc/tallyhouse/worker.toml
            - --listen=/run/tallyhouse-relay/relay.sock
            - --take-over
            - --metrics=[$(POD_IP)]:7003
          env:
            - name: POD_IP  # of either family
              valueFrom: {fieldRef: {fieldPath: status.podIP}}
          securityContext:
            runAsNonRoot: true
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: socket, mountPath: /run/tallyhouse-relay}
            - {name: profile, mountPath: /etc/tallyhouse, readOnly: true}
          ports:
            - {name: metrics, containerPort: 7003}
          readinessProbe:  # it passes once the relay has a link, and so paces a rollout
            httpGet: {path: /readyz, port: metrics}
            periodSeconds: 2
            timeoutSeconds: 2
          livenessProbe:  # not /healthz, or an outage of the cluster would restart every relay
            httpGet: {path: /metrics, port: metrics}
            periodSeconds: 10
            timeoutSeconds: 10
            failureThreshold: 6
          resources:  # no CPU limit: a throttled relay makes all of its workers late
            requests: {cpu: 200m, memory: 128Mi}
            limits: {memory: 2Gi}
      volumes:
        - name: socket
          hostPath: {path: /run/tallyhouse-relay, type: DirectoryOrCreate}
        - name: profile
          secret: {secretName: tallyhouse-worker}
