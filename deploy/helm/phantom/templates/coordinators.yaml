{{- $role := list $ "coordinator" }}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ include "phantom.name" $role }}
  labels: {{- include "phantom.labels" $role | nindent 4 }}
spec:
  replicas: {{ .Values.coordinators.replicas }}
  # A catalogue that etcd has lost is saved here, and may be the last copy.
  volumeClaimTemplates: {{- include "phantom.claim" (list $ .Values.coordinators.storage) | nindent 4 }}
  {{- include "phantom.pods" $role | nindent 2 }}
      volumes: {{- include "phantom.volumes" $role | nindent 8 }}
      containers:
        - resources:
            requests: {cpu: "1"}
            limits: {memory: {{ .Values.coordinators.memory }}}
          {{- include "phantom.process" $role | nindent 10 }}
            - --etcd={{ include "phantom.each" (list $ .Values.etcd.replicas "https://ADDRESS:2379" "etcd") }}
            {{- range .Values.coordinators.flags }}
            - {{ . | quote }}
            {{- end }}
