{{- $role := list $ "etcd" }}
{{- $running := lookup "apps/v1" "StatefulSet" .Release.Namespace (include "phantom.name" $role) }}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ include "phantom.name" $role }}
  labels: {{- include "phantom.labels" $role | nindent 4 }}
spec:
  replicas: {{ .Values.etcd.replicas }}
  volumeClaimTemplates: {{- include "phantom.claim" (list $ .Values.etcd.storage) | nindent 4 }}
  {{- include "phantom.pods" $role | nindent 2 }}
      nodeSelector: {{ toJson .Values.etcd.nodeSelector }}
      tolerations: {{ toJson .Values.etcd.tolerations }}
      volumes: {{- include "phantom.volumes" $role | nindent 8 }}
      containers:
        - image: {{ .Values.etcd.image | quote }}
          {{- include "phantom.container" $role | nindent 10 }}
          resources:
            requests: {cpu: 500m}
            limits: {memory: {{ .Values.etcd.memory }}}
          ports:
            - {name: clients, containerPort: 2379}
            - {name: peers, containerPort: 2380}
            - {name: metrics, containerPort: 2381}
          readinessProbe:
            httpGet: {port: metrics, path: /health}
          command: [etcd]
          args:
            - --name=$(POD)
            - --data-dir=/data/etcd
            - --initial-cluster={{ include "phantom.each" (list $ .Values.etcd.replicas "POD=https://ADDRESS:2380" "etcd") }}
            - --initial-cluster-state={{ .Values.etcd.clusterState | default (include "phantom.etcdState" $running) }}
            - --initial-advertise-peer-urls=https://$(POD).{{ include "phantom.domain" $role }}:2380
            - --advertise-client-urls=https://$(POD).{{ include "phantom.domain" $role }}:2379
            - --listen-peer-urls=https://0.0.0.0:2380
            - --listen-client-urls=https://0.0.0.0:2379
            - --listen-metrics-urls=http://0.0.0.0:2381
            # A leader writes heartbeats, and etcd keeps every revision until it is told not to.
            - --auto-compaction-retention=1h
            {{- range list "" "peer-" }}
            - --{{ . }}client-cert-auth
            - --{{ . }}trusted-ca-file=/credentials/ca.pem
            - --{{ . }}cert-file=/credentials/cert.pem
            - --{{ . }}key-file=/credentials/key.pem
            {{- end }}
            # The authority is this cluster's own, so a peer's address need not be looked up in its certificate.
            # The flag has lost its prefix in etcd 3.6.
            - --{{ regexMatch `:v?3\.([6-9]|[1-9][0-9])\.` .Values.etcd.image | ternary "" "experimental-" }}peer-skip-client-san-verification
