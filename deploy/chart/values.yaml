# docs/kubernetes.md explains these.

# Built from this repository's Dockerfile. The tag is the chart's version, unless one is given.
image: {repository: scatterback, tag: ""}
clusterDomain: cluster.local
# Of all volumes. Empty is the cluster's default.
storageClass: ""
# Of the nodes, the coordinators and the store.
nodeSelector: {}
tolerations: []

node:
  count: 6
  # Scatterback's setting, within the container's limit below.
  memory: 4GiB
  containerMemory: 9Gi
  # There is no limit, since a node that is throttled is soon declared dead.
  cpu: 2
  disk: 48Gi
  # The pod's label that names its rack. From 1.35 on, Kubernetes copies this one from the pod's machine.
  # Empty is no racks.
  rackLabel: topology.kubernetes.io/zone
  # Without racks this must be true. It says that no two of Kubernetes's machines are guests of one host.
  separateMachines: false
  # A folder in the machine's memory that outlives the pod. Empty is for namespaces that forbid host paths,
  # where replacing all pods at once without a clean stop then counts as a power cut.
  hostMemory: /dev/shm
  flags: []

coordinator:
  flags: []

store:
  flags: []

proxy:
  # Its password is in the secret RELEASE-user-NAME, in lower case and with - for _.
  user: game
  flags: []

# With containers, the chart runs them beside a proxy, which listens on 127.0.0.1:6379.
application:
  count: 1
  containers: []
