{{- /* The Secrets that this job makes are not the chart's, so no upgrade or sync makes them again. */}}
{{- $name := .Release.Name }}
{{- $hook := dict "helm.sh/hook" "pre-install" "helm.sh/hook-delete-policy" "before-hook-creation,hook-succeeded" }}
{{- $secrets := list }}
{{- range list "nodes" "admin" "client" "worker" }}
{{- $secrets = append $secrets (printf "%s-%s" $name .) }}
{{- end }}
{{- $rules := list (dict "verbs" (list "create")) (dict "verbs" (list "get" "delete") "resourceNames" $secrets) }}
{{- $domain := printf "%s.svc.%s" .Release.Namespace .Values.clusterDomain }}
{{- $http := printf "%s-http" $name }}
{{- $hosts := list $http (printf "%s.%s.svc" $http .Release.Namespace) (printf "%s.%s" $http $domain) }}
{{ include "account" (dict "name" (printf "%s-seed" $name) "annotations" $hook "rules" $rules) }}
---
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ $name }}-seed
  annotations: {{ toJson (merge (dict "helm.sh/hook-weight" "1") $hook) }}
spec:
  template:
    spec:
      {{- include "pod" . | nindent 6 }}
      serviceAccountName: {{ $name }}-seed
      restartPolicy: Never
      containers:
        - name: seed
          image: {{ .Values.image }}
          command: [python, -c, {{ toJson (.Files.Get "seed.py") }}]
          args:
            - create
            - {{ $name }}
            - {{ concat $hosts .Values.nodes.names | join "," }}
            {{- range until (int .Values.nodes.count) }}
            - --node={{ $name }}-{{ . }}={{ $name }}-{{ . }}.{{ $name }}.{{ $domain }}:7000
            {{- end }}
            {{- range .Values.nodes.initArgs }}
            - {{ quote . }}
            {{- end }}
          envFrom: {{ toJson .Values.nodes.envFrom }}
          securityContext: {{ include "confined" . }}
          volumeMounts: [{name: scratch, mountPath: /tmp}]
      volumes: [{name: scratch, emptyDir: {medium: Memory}}]
