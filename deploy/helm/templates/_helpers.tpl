{{- define "labels" -}}
{app.kubernetes.io/name: tallyhouse, app.kubernetes.io/instance: {{ .Release.Name }}, app.kubernetes.io/component: {{ .component }} }
{{- end }}

{{- define "pod" -}}
enableServiceLinks: false
imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
securityContext:
  runAsUser: 10001
  runAsGroup: 10001
  fsGroup: 10001
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
{{- end }}

{{- define "confined" -}}
{runAsNonRoot: true, allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
{{- end }}

{{/* A service account that may do only what these rules allow. */}}
{{- define "account" -}}
apiVersion: v1
kind: ServiceAccount
metadata: {name: {{ .name }}, annotations: {{ toJson .annotations }} }
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata: {name: {{ .name }}, annotations: {{ toJson .annotations }} }
rules:
{{- range .rules }}
  - {{ toJson (merge (dict "apiGroups" (list "") "resources" (list "secrets")) .) }}
{{- end }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata: {name: {{ .name }}, annotations: {{ toJson .annotations }} }
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: Role, name: {{ .name }} }
subjects: [{kind: ServiceAccount, name: {{ .name }} }]
{{- end }}
