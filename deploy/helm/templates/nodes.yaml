{{- $name := .Release.Name }}
{{- $labels := include "labels" (dict "Release" .Release "component" "node") }}
{{- $rule := dict "verbs" (list "get" "patch") "resourceNames" (list (printf "%s-nodes" $name)) }}
{{ include "account" (dict "name" $name "annotations" dict "rules" (list $rule)) }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $name }}
  labels: {{ $labels }}
spec:
  clusterIP: None
  ipFamilyPolicy: PreferDualStack  # where a pod has both kinds of address, its gateways use IPv4
  publishNotReadyAddresses: true  # a node must reach its peers to become ready
  selector: {{ $labels }}
  ports:
    - {name: clients, port: 7000}
    - {name: workers, port: 7002}
    - {name: store, port: 7003}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $name }}-http
  labels: {{ $labels }}
spec:
  selector: {{ $labels }}
  ports:
    - {name: https, port: 7001}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $name }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{ $labels }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
spec:
  serviceName: {{ $name }}
  replicas: {{ .Values.nodes.count }}
  podManagementPolicy: Parallel  # founding, and recovery from a power cut, need every node at once
  updateStrategy: {type: OnDelete}  # with Parallel, a rolling update stops a pod while another is down
  selector:
    matchLabels: {{ $labels }}
  template:
    metadata:
      labels: {{ $labels }}
    spec:
      {{- include "pod" . | nindent 6 }}
      serviceAccountName: {{ $name }}
      terminationGracePeriodSeconds: 60
      nodeSelector: {{ toJson .Values.nodes.nodeSelector }}
      tolerations: {{ toJson .Values.nodes.tolerations }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{ $labels }}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: {{ .Values.nodes.unevenZones }}
          labelSelector:
            matchLabels: {{ $labels }}
      initContainers:
        - name: unpack
          image: {{ .Values.image }}
          command: [python, -c, {{ toJson (.Files.Get "seed.py") }}]
          args: [unpack, {{ $name }}, $(POD_NAME), /var/lib/tallyhouse/node]
          env:
            - name: POD_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
          securityContext: {{ include "confined" . }}
          volumeMounts:
            - {name: data, mountPath: /var/lib/tallyhouse}
      containers:
        - name: node
          image: {{ .Values.image }}
          envFrom: {{ toJson .Values.nodes.envFrom }}
          securityContext: {{ include "confined" . }}
          volumeMounts:
            - {name: data, mountPath: /var/lib/tallyhouse}
            - {name: marks, mountPath: /dev/shm}
          ports:
            - {name: clients, containerPort: 7000}
            - {name: https, containerPort: 7001}
            - {name: workers, containerPort: 7002}
            - {name: store, containerPort: 7003}
          resources: {{ toJson .Values.nodes.resources }}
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
        - name: marks  # it outlives the container, and neither the pod nor a reboot
          emptyDir: {medium: Memory}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.nodes.storageClassName }}
        storageClassName: {{ . }}
        {{- end }}
        resources:
          requests:
            storage: {{ .Values.nodes.storage }}
