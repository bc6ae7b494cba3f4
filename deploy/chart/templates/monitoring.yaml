{{- if .Values.monitoring.enabled }}
# Any machine answers for the whole cluster, so a ServiceMonitor, which scrapes each pod, would count everything six times.
apiVersion: monitoring.coreos.com/v1alpha1
kind: ScrapeConfig
metadata:
  name: {{ .Release.Name }}
  labels: {{ include "mayfly.labels" . | fromYaml | merge (deepCopy .Values.monitoring.labels) | toJson }}
spec:
  staticConfigs:
    - targets: ["{{ .Release.Name }}-admin.{{ .Release.Namespace }}.svc:8081"]
  relabelings:
    - {targetLabel: job, replacement: "mayfly/{{ .Release.Namespace }}/{{ .Release.Name }}"}
  scheme: HTTPS
  authorization:
    credentials: {name: {{ quote .Values.monitoring.tokenSecret }}, key: token}
  tlsConfig:
    ca:
      secret: {name: {{ quote .Values.tlsSecret }}, key: ca.crt}
---
apiVersion: monitoring.coreos.com/v1
kind: PrometheusRule
metadata:
  name: {{ .Release.Name }}
  labels: {{ include "mayfly.labels" . | fromYaml | merge (deepCopy .Values.monitoring.labels) | toJson }}
spec: {{- .Files.Get "alerts.yml" | fromYaml | toYaml | nindent 2 }}
{{- end }}
