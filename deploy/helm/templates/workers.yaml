{{- range $pool, $own := .Values.workers }}
{{- $worker := mergeOverwrite (deepCopy $.Values.workerDefaults) $own }}
{{- $name := printf "%s-worker-%s" $.Release.Name $pool }}
{{- $labels := include "labels" (dict "Release" $.Release "component" (printf "worker-%s" $pool)) }}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ $name }}
spec:
  {{- if not $worker.autoscale.max }}
  replicas: {{ $worker.replicas }}
  {{- end }}
  selector:
    matchLabels: {{ $labels }}
  template:
    metadata:
      labels: {{ $labels }}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      imagePullSecrets: {{ toJson $.Values.imagePullSecrets }}
      terminationGracePeriodSeconds: {{ $worker.drainSeconds }}
      nodeSelector: {{ toJson $worker.nodeSelector }}
      tolerations: {{ toJson $worker.tolerations }}
      containers:
        - name: worker
          image: {{ $worker.image }}
          command: {{ toJson $worker.command }}
          resources: {{ toJson $worker.resources }}
          env:
            - {name: TALLYHOUSE_PROFILE, value: /etc/tallyhouse/worker.toml}
            {{- if $.Values.relays.enabled }}
            - {name: TALLYHOUSE_RELAY, value: /run/tallyhouse-relay/relay.sock}
            {{- end }}
            {{- range $worker.env }}
            - {{ toJson . }}
            {{- end }}
          volumeMounts:
            - {name: profile, mountPath: /etc/tallyhouse, readOnly: true}
            {{- if $.Values.relays.enabled }}
            - {name: relay, mountPath: /run/tallyhouse-relay, readOnly: true}
            {{- end }}
      volumes:
        - name: profile
          secret: {secretName: {{ $.Release.Name }}-worker}
        {{- if $.Values.relays.enabled }}
        - name: relay  # the folder and not the socket, since a restarted relay makes a new one
          hostPath: {path: /run/{{ $.Release.Name }}-relay, type: DirectoryOrCreate}
        {{- end }}
{{- if $worker.autoscale.max }}
---
apiVersion: autoscaling/v2
kind: HorizontalPodAutoscaler
metadata:
  name: {{ $name }}
spec:
  scaleTargetRef: {apiVersion: apps/v1, kind: Deployment, name: {{ $name }} }
  minReplicas: {{ $worker.replicas }}
  maxReplicas: {{ $worker.autoscale.max }}
  metrics:
    - type: External
      external:
        metric:
          name: tallyhouse_pool_wanted_slots
          selector:
            matchLabels:
              handler: {{ required "autoscale needs a handler" $worker.autoscale.handler | quote }}
        target:
          type: AverageValue
          averageValue: {{ quote $worker.autoscale.slots }}
{{- end }}
{{- end }}
