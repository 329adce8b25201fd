{{- if .Values.relays.enabled }}
{{- $labels := include "labels" (dict "Release" .Release "component" "relay") }}
apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: {{ .Release.Name }}-relay
spec:
  updateStrategy:  # the new relay starts beside the old one, which then passes its workers on
    rollingUpdate: {maxSurge: 10%, maxUnavailable: 0}
  selector:
    matchLabels: {{ $labels }}
  template:
    metadata:
      labels: {{ $labels }}
    spec:
      nodeSelector: {{ toJson .Values.relays.nodeSelector }}
      tolerations: [{operator: Exists}]  # workers' machines are often tainted, as spot or GPU machines
      terminationGracePeriodSeconds: 10
      automountServiceAccountToken: false
      {{- include "pod" . | nindent 6 }}
      initContainers:
        - name: own
          image: {{ .Values.image }}
          command: [chown, "10001:10001", /run/tallyhouse-relay]
          securityContext:
            runAsUser: 0
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL], add: [CHOWN]}
          volumeMounts:
            - {name: socket, mountPath: /run/tallyhouse-relay}
      containers:
        - name: relay
          image: {{ .Values.image }}
          args:
            - relay
            - --profile=/etc/tallyhouse/worker.toml
            - --listen=/run/tallyhouse-relay/relay.sock
            - --take-over
            - --metrics=[$(POD_IP)]:7003
          env:
            - name: POD_IP  # of either family
              valueFrom: {fieldRef: {fieldPath: status.podIP}}
          securityContext: {{ include "confined" . }}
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
          resources: {{ toJson .Values.relays.resources }}
      volumes:
        - name: socket
          hostPath: {path: /run/{{ .Release.Name }}-relay, type: DirectoryOrCreate}
        - name: profile
          secret: {secretName: {{ .Release.Name }}-worker}
{{- end }}
