# The chart's etcd never formed after a failed installation

**State:** mended in the templates. No Kubernetes cluster has run it.

**How it showed.** An installation that failed before etcd had formed, say for a wrong storage class, was mended by `helm upgrade`. Every member then waited for a cluster that had never existed.

**Cause.** The chart took any upgrade as proof that etcd exists.

**Fix.** It looks the StatefulSet up, and says `existing` only once a member has been ready or it has said so before. `etcd.clusterState` is still there for tools that only render the chart.
With it came a `nodeSelector` and `tolerations` for etcd, the flag that etcd 3.6 renamed, and `fsGroupChangePolicy`.

**Test.** `python/tests/test_deploy.py`, which renders the templates with Helm.
