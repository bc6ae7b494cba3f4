apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "mayfly.labels" . | nindent 4 }}
data:
  cluster.toml: |
    {{- include "mayfly.clusterFile" . | nindent 4 }}
