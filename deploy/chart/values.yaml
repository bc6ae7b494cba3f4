# See docs/operate/kubernetes.md.

# Built from deploy/Containerfile. There is no public one.
image: ""
imagePullSecrets: []

# These Secrets must exist. The chart makes none, so no upgrade can replace one.
credentialsSecret: mayfly # with the keys secret, token and admin-token
tlsSecret: mayfly-tls # with tls.crt, tls.key and ca.crt

# Flags of `mayfly up`, without their dashes: docs/reference/settings.md.
settings:
  routes: 20

# The servers on each machine, besides its shard, keeper and mailbox server: docs/operate/sizing.md.
launchers: 1
gateways: 1

resources:
  requests: {cpu: 4, memory: 8Gi}
  limits: {memory: 8Gi}

# Kubernetes does not let an upgrade change these.
volumes:
  data: {size: 100Gi, storageClass: ""}
  landmark: {size: 1Gi, storageClass: ""}

# The booking API's Service. The admin API's is always a ClusterIP.
service:
  type: ClusterIP
  annotations: {}

# Scrapes the cluster, and installs its alerts. It is off because it needs the Prometheus Operator's resource types.
# Turn it on wherever those are installed. See journal/decisions/kubernetes.md.
monitoring:
  enabled: false
  labels: {} # those that your Prometheus selects rules and scrape configurations by
  tokenSecret: mayfly-monitor # with the key token

# A continuous series, which the first pod takes: docs/operate/backup.md. A restore then loses only the last interval.
# It is off because it needs a bucket. Give one to any cluster with real bookings. See journal/decisions/backups-in-a-bucket.md.
backup:
  url: "" # s3://BUCKET/PREFIX
  every: 30s
  keep: 7d
  secret: mayfly-backup # its keys become variables, such as AWS_ACCESS_KEY_ID
  authorities: mayfly-authorities # a ConfigMap of the certificates that vouch for the bucket: the image has none
  # Gives the machines that secret too, for `mayfly restore --all`. It is off because their workers would inherit it.
  # Turn it on for the length of a restore. See journal/decisions/kubernetes.md.
  restoring: false
  resources:
    requests: {cpu: 100m, memory: 128Mi}

# Takes all the pods away, and keeps their volumes. It is off because nothing is then served. Turn it on for an
# upgrade that takes a full stop, or a restore. See journal/decisions/kubernetes.md.
stopped: false

clusterDomain: cluster.local
# The longest that your cluster's name servers give out a pod's old address. No pod is ready sooner.
dnsCacheSeconds: 30

nodeSelector: {}
tolerations: []
priorityClassName: ""
podAnnotations: {}
