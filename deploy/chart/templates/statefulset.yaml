{{- $image := required "set image to one that you have built from deploy/Containerfile" .Values.image -}}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "mayfly.labels" . | nindent 4 }}
spec:
  replicas: {{ ternary 0 6 .Values.stopped }}
  serviceName: {{ .Release.Name }}-machines
  # So that one pod which cannot be scheduled keeps no other from starting. Updates still take one at a time.
  podManagementPolicy: Parallel
  selector:
    matchLabels: {{- include "mayfly.selector" . | nindent 6 }}
  template:
    metadata:
      labels: {{- include "mayfly.labels" . | nindent 8 }}
      annotations: {{ merge (dict "checksum/cluster-file" (include "mayfly.clusterFile" . | sha256sum)) .Values.podAnnotations | toJson }}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
      nodeSelector: {{ toJson .Values.nodeSelector }}
      tolerations: {{ toJson .Values.tolerations }}
      priorityClassName: {{ quote .Values.priorityClassName }}
      terminationGracePeriodSeconds: 60
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{- include "mayfly.selector" . | nindent 18 }}
      # At most two in a zone, whatever the others have: with fewer zones than minDomains, the skew counts from none.
      # A skew of 1 would let no second pod back into a zone while another zone is down.
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 2
          minDomains: 7
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {{- include "mayfly.selector" . | nindent 14 }}
      containers:
        # Nothing here founds a cluster: empty volumes look the same on the first day as after they have been lost.
        - name: mayfly
          image: {{ quote $image }}
          args: [up, --cluster, /etc/mayfly/cluster/cluster.toml, --machine, "$(POD).{{ include "mayfly.domain" . }}"]
          env:
            - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: MAYFLY_TOKEN_FILE, value: /etc/mayfly/credentials/token}
            - {name: MAYFLY_ADMIN_TOKEN_FILE, value: /etc/mayfly/credentials/admin-token}
            - {name: XDG_STATE_HOME, value: /var/lib/mayfly-state}
          {{- if .Values.backup.restoring }}
          envFrom: [{secretRef: {name: {{ quote .Values.backup.secret }}}}]
          {{- end }}
          ports:
            - {name: booking, containerPort: 8080}
            - {name: admin, containerPort: 8081}
          startupProbe:
            httpGet: {scheme: HTTPS, port: admin, path: /livez}
            periodSeconds: 1
            timeoutSeconds: 5
            failureThreshold: 600
          livenessProbe:
            httpGet: {scheme: HTTPS, port: admin, path: /livez}
            periodSeconds: 5
            timeoutSeconds: 5
            failureThreshold: 6
            terminationGracePeriodSeconds: 10 # an `up` that hangs will not stop by itself
          readinessProbe:
            httpGet: {scheme: HTTPS, port: admin, path: /readyz/machine}
            initialDelaySeconds: {{ add .Values.dnsCacheSeconds 3 }} # Mayfly itself uses an answer for up to 2 s
            periodSeconds: 1
            timeoutSeconds: 5
            failureThreshold: 5
          lifecycle:
            preStop: # while the Services stop sending it connections
              sleep: {seconds: 5}
          resources: {{ toJson .Values.resources }}
          securityContext: {{- include "mayfly.containerSecurity" . | nindent 12 }}
          volumeMounts:
            - {name: data, mountPath: /var/lib/mayfly}
            - {name: landmark, mountPath: /var/lib/mayfly-state}
            - {name: cluster, mountPath: /etc/mayfly/cluster, readOnly: true}
            - {name: credentials, mountPath: /etc/mayfly/credentials, readOnly: true}
            - {name: tls, mountPath: /etc/mayfly/tls, readOnly: true}
            {{- if .Values.backup.restoring }}
            - {name: authorities, mountPath: /etc/ssl/certs, readOnly: true}
            {{- end }}
        {{- with .Values.backup }}{{ if .url }}
        - name: backup
          image: {{ quote $image }}
          args: [backup, --data, /var/lib/mayfly/data, {{ quote .url }}, --every, {{ quote .every }}, --keep, {{ quote .keep }}, --sidecar, {{ $.Release.Name }}-0]
          envFrom: [{secretRef: {name: {{ quote .secret }}}}]
          resources: {{ toJson .resources }}
          securityContext: {{- include "mayfly.containerSecurity" $ | nindent 12 }}
          volumeMounts:
            - {name: data, mountPath: /var/lib/mayfly, readOnly: true}
            - {name: credentials, mountPath: /etc/mayfly/credentials, readOnly: true}
            - {name: authorities, mountPath: /etc/ssl/certs, readOnly: true}
        {{- end }}{{ end }}
      volumes:
        {{- if or .Values.backup.url .Values.backup.restoring }}
        - name: authorities
          configMap: {name: {{ quote .Values.backup.authorities }}}
        {{- end }}
        - name: cluster
          configMap: {name: {{ .Release.Name }}}
        # The keys are listed because the workers' sandbox hides only the files that `up` knows of.
        - name: credentials
          secret:
            secretName: {{ quote .Values.credentialsSecret }}
            defaultMode: 288 # 0440
            items: [{key: secret, path: secret}, {key: token, path: token}, {key: admin-token, path: admin-token}]
        - name: tls
          secret:
            secretName: {{ quote .Values.tlsSecret }}
            defaultMode: 288
            items: [{key: tls.crt, path: tls.crt}, {key: tls.key, path: tls.key}, {key: ca.crt, path: ca.crt}]
  volumeClaimTemplates:
    {{- range $name, $volume := .Values.volumes }}
    - metadata:
        name: {{ $name }}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $volume.storageClass }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests: {storage: {{ quote $volume.size }}}
    {{- end }}
