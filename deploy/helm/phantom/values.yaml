# Build it from the repository's Dockerfile, and push it where the cluster can pull it.
image: phantom:0.2.0
imagePullSecrets: []

# The Secret that holds the five files of `phantom credentials`. See docs/kubernetes.md.
credentialsSecret: phantom-credentials

# A Secret of AWS_*, GOOGLE_* or AZURE_* variables, for buckets. Leave it out if the pods have a role.
s3Secret: ""
serviceAccountName: default

# For loading from a shared file system. Nodes and coordinators all mount it at /input.
inputClaim: ""
# For exporting to one. They all mount it at /output, and can write there.
# Give its top folder the group 65532 and the mode 2770 first. Kubernetes otherwise gives that group to every file on it.
outputClaim: ""

# Empty for the cluster's default.
storageClass: ""

# The label that names a host's rack or zone. Two copies then never share one, and pods of each kind are spread over them.
# Pods must be given their host's label, as Kubernetes 1.35 does for topology.kubernetes.io/zone. A node without it does not start.
rackLabel: ""

# Each node needs a host to itself: a host is a failure domain, and two copies never share one.
nodes:
  replicas: 4
  threads: 8
  # The pod's limit. The node keeps itself under four fifths of it.
  memory: 32Gi
  storage: 200Gi
  nodeSelector: {}
  tolerations: []

# Further nodes of that size, on hosts that may be taken away at any time. They compute, and keep no copies.
# Taint those hosts, so that no other pod of this chart runs there.
spot:
  replicas: 0
  nodeSelector: {}
  tolerations: []

# One leads, and the others stand by.
coordinators:
  replicas: 2
  memory: 4Gi
  storage: 4Gi
  # More flags of `phantom coordinator`, such as --keep-results=7d or --load-root=s3://bucket/graphs.
  flags: []

etcd:
  image: gcr.io/etcd-development/etcd:v3.5.21
  # Fixed at installation: etcd's members do not follow a change.
  replicas: 3
  # Empty for `new` until an upgrade finds a member ready, and `existing` from then on. Set it if you only render the chart, as Argo CD does.
  clusterState: ""
  memory: 1Gi
  storage: 8Gi
  # A member cannot return with a blank disk. If hosts take their disks with them, keep etcd on some that stay.
  nodeSelector: {}
  tolerations: []
