# Gives each machine its name. Machines must find each other before they are ready.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-machines
  labels: {{- include "mayfly.labels" . | nindent 4 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- include "mayfly.selector" . | nindent 4 }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "mayfly.labels" . | nindent 4 }}
  annotations: {{ toJson .Values.service.annotations }}
spec:
  type: {{ .Values.service.type }}
  selector: {{- include "mayfly.selector" . | nindent 4 }}
  ports: [{name: https, port: 8080, targetPort: booking}]
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-admin
  labels: {{- include "mayfly.labels" . | nindent 4 }}
spec:
  selector: {{- include "mayfly.selector" . | nindent 4 }}
  ports: [{name: https, port: 8081, targetPort: admin}]
