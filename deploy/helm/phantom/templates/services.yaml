{{- range $name := compact (list "node" "coordinator" "etcd" (and .Values.spot.replicas "spot")) }}
{{- $role := list $ $name }}
---
# Gives each pod a name of its own, before it is ready too: the pods need each other to become so.
apiVersion: v1
kind: Service
metadata:
  name: {{ include "phantom.name" $role }}
  labels: {{- include "phantom.labels" $role | nindent 4 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- include "phantom.labels" $role | nindent 4 }}
  ports:
    - {name: clients, port: {{ eq $name "etcd" | ternary 2379 7400 }}}
{{- if ne $name "spot" }}
---
# There are two copies of everything, so hosts are drained one at a time.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ include "phantom.name" $role }}
  labels: {{- include "phantom.labels" $role | nindent 4 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "phantom.labels" $role | nindent 6 }}
{{- end }}
{{- end }}
