{{- define "mayfly.selector" -}}
app.kubernetes.io/name: mayfly
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end }}

{{- define "mayfly.labels" -}}
{{ include "mayfly.selector" . }}
app.kubernetes.io/managed-by: {{ .Release.Service }}
{{- end }}

{{/* A machine's name is its pod's, followed by this. */}}
{{- define "mayfly.domain" -}}
{{ .Release.Name }}-machines.{{ .Release.Namespace }}.svc.{{ .Values.clusterDomain }}
{{- end }}

{{/*
With six machines and at most two in a zone, no zone has a majority of anything, so the file need not name zones.
It could not: which pod goes to which zone is the scheduler's choice. See journal/decisions/kubernetes.md.
*/}}
{{- define "mayfly.clusterFile" -}}
{{- $own := dict "data" "/var/lib/mayfly/data" "secret-file" "/etc/mayfly/credentials/secret" "listen" ":8080" "admin" ":8081"
  "tls" true "tls-cert" "/etc/mayfly/tls/tls.crt" "tls-key" "/etc/mayfly/tls/tls.key" -}}
[settings]
{{- range $flag, $value := $own }}
{{ $flag }} = {{ toJson $value }}
{{- end }}
{{- range $flag, $value := .Values.settings }}
{{- if hasKey $own $flag }}{{ fail (printf "settings.%s is the chart's own" $flag) }}{{ end }}
{{ $flag }} = {{ toJson $value }}
{{- end }}

[[machines]]
hosts = ["{{ .Release.Name }}-[0-5].{{ include "mayfly.domain" . }}"]
shards = 1
keepers = 1
mailboxes = 1
launchers = {{ .Values.launchers }}
gateways = {{ .Values.gateways }}
{{- end }}

{{- define "mayfly.containerSecurity" -}}
readOnlyRootFilesystem: true
allowPrivilegeEscalation: false
capabilities: {drop: [ALL]}
{{- end }}
