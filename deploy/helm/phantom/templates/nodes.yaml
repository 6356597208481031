{{- if lt (int .Values.nodes.replicas) 2 }}{{ fail "nodes.replicas must be at least 2, to hold two copies" }}{{ end }}
{{- if and .Values.spot.replicas (not .Values.spot.nodeSelector) }}{{ fail "spot.nodeSelector must say which hosts are spot hosts" }}{{ end }}
{{- range $name, $pool := dict "node" .Values.nodes "spot" .Values.spot }}
{{- if $pool.replicas }}
{{- $role := list $ $name }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ include "phantom.name" $role }}
  labels: {{- include "phantom.labels" $role | nindent 4 }}
spec:
  replicas: {{ $pool.replicas }}
  {{- if eq $name "node" }}
  volumeClaimTemplates: {{- include "phantom.claim" (list $ $pool.storage) | nindent 4 }}
  {{- end }}
  {{- include "phantom.pods" $role | nindent 2 }}
      nodeSelector: {{ toJson $pool.nodeSelector }}
      tolerations: {{ toJson $pool.tolerations }}
      volumes: {{- include "phantom.volumes" $role | nindent 8 }}
      containers:
        - resources:
            requests: {cpu: {{ $.Values.nodes.threads | quote }}}
            limits: {memory: {{ $.Values.nodes.memory }}}
          {{- include "phantom.process" $role | nindent 10 }}
            - --threads={{ $.Values.nodes.threads }}
            - --join={{ include "phantom.each" (list $ $.Values.coordinators.replicas "ADDRESS:7401" "coordinator") }}
            {{- if eq $name "spot" }}
            - --spot
            {{- end }}
            {{- if $.Values.rackLabel }}
            - --rack=$(RACK)
            {{- end }}
{{- end }}
{{- end }}
