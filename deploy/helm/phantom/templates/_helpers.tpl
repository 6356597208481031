{{/* Each of these takes (list $ ROLE), where ROLE is node, spot, coordinator, etcd or init. */}}

{{- define "phantom.name" -}}
{{ (first .).Release.Name }}-{{ last . }}
{{- end }}

{{/* A pod's address is POD.DOMAIN. */}}
{{- define "phantom.domain" -}}
{{ include "phantom.name" . }}.{{ (first .).Release.Namespace }}.svc
{{- end }}

{{- define "phantom.labels" -}}
app.kubernetes.io/name: phantom
app.kubernetes.io/instance: {{ (first .).Release.Name | quote }}
app.kubernetes.io/component: {{ last . }}
{{- end }}

{{/* As whom a pod runs. */}}
{{- define "phantom.identity" -}}
serviceAccountName: {{ (first .).Values.serviceAccountName }}
imagePullSecrets: {{ toJson (first .).Values.imagePullSecrets }}
# etcd would read a Service's ETCD_* variables as settings.
enableServiceLinks: false
securityContext:
  runAsNonRoot: true
  runAsUser: 65532
  runAsGroup: 65532
  fsGroup: 65532
  # Some drivers would otherwise change the group and the mode of every file of a shared volume at each mount.
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
{{- end }}

{{- define "phantom.confinement" -}}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
{{- end }}

{{/* A StatefulSet's fields, down to those of its pod that all three roles share. */}}
{{- define "phantom.pods" -}}
serviceName: {{ include "phantom.name" . }}
podManagementPolicy: Parallel
selector:
  matchLabels: {{- include "phantom.labels" . | nindent 4 }}
template:
  metadata:
    labels: {{- include "phantom.labels" . | nindent 6 }}
  spec:
    {{- include "phantom.identity" . | nindent 4 }}
    affinity:
      podAntiAffinity:
        requiredDuringSchedulingIgnoredDuringExecution:
          - topologyKey: kubernetes.io/hostname
            labelSelector:
              matchLabels: {{- include "phantom.labels" . | nindent 16 }}
    {{- if (first .).Values.rackLabel }}
    topologySpreadConstraints:
      - topologyKey: {{ (first .).Values.rackLabel | quote }}
        maxSkew: 1
        # The catalogue survives a rack only if etcd does. Other pods may crowd into the racks that are up.
        whenUnsatisfiable: {{ eq (last .) "etcd" | ternary "DoNotSchedule" "ScheduleAnyway" }}
        labelSelector:
          matchLabels: {{- include "phantom.labels" . | nindent 12 }}
    {{- end }}
{{- end }}

{{- define "phantom.container" -}}
name: {{ last . }}
{{ include "phantom.confinement" . }}
env:
  - name: POD
    valueFrom: {fieldRef: {fieldPath: metadata.name}}
  - name: HOST
    valueFrom: {fieldRef: {fieldPath: spec.nodeName}}
  {{- with (first .).Values.rackLabel }}
  - name: RACK
    valueFrom: {fieldRef: {fieldPath: {{ printf "metadata.labels['%s']" . | quote }}}}
  {{- end }}
volumeMounts:
  - {name: data, mountPath: /data}
  - {name: credentials, mountPath: /credentials, readOnly: true}
  {{- if and (first .).Values.inputClaim (ne (last .) "etcd") }}
  - {name: input, mountPath: /input, readOnly: true}
  {{- end }}
  {{- if and (first .).Values.outputClaim (ne (last .) "etcd") }}
  - {name: output, mountPath: /output}
  {{- end }}
{{- end }}

{{/* A node's or a coordinator's container, down to the flags that they share. */}}
{{- define "phantom.process" -}}
{{ include "phantom.container" . }}
image: {{ (first .).Values.image | quote }}
{{- with (first .).Values.s3Secret }}
envFrom: [{secretRef: {name: {{ . | quote }}}}]
{{- end }}
ports:
  - {name: clients, containerPort: 7400}
  - {name: peers, containerPort: 7401}
# A node is ready once it has joined, and missing copies are rebuilt.
# A standby fails /readyz, and a rolling update would wait for it for ever.
readinessProbe:
  httpGet: {scheme: HTTPS, port: clients, path: {{ eq (last .) "coordinator" | ternary "/healthz" "/readyz" }}}
args:
  - {{ last . | replace "spot" "node" }}
  - --dir=/data
  - --credentials=/credentials
  - --name=$(POD)
  - --machine=$(HOST)
  - --bind=0.0.0.0
  - --advertise=$(POD).{{ include "phantom.domain" . }}
  - --tls=on
  - --http-port=7400
  - --port=7401
{{- end }}

{{/* Each role sees only the credentials that it needs. */}}
{{- define "phantom.volumes" -}}
{{- $own := dict "etcd" list "node" (list "secret") "spot" (list "secret") "coordinator" (list "secret" "token") -}}
- name: credentials
  secret:
    secretName: {{ (first .).Values.credentialsSecret }}
    defaultMode: 288 # 0440
    items:
      {{- range concat (list "ca.pem" "cert.pem" "key.pem") (get $own (last .)) }}
      - {key: {{ . }}, path: {{ . }}}
      {{- end }}
{{- if eq (last .) "spot" }}
- {name: data, emptyDir: {}}
{{- end }}
{{- if and (first .).Values.inputClaim (ne (last .) "etcd") }}
- name: input
  persistentVolumeClaim: {claimName: {{ (first .).Values.inputClaim }}, readOnly: true}
{{- end }}
{{- if and (first .).Values.outputClaim (ne (last .) "etcd") }}
- name: output
  persistentVolumeClaim: {claimName: {{ (first .).Values.outputClaim }}}
{{- end }}
{{- end }}

{{/* Takes etcd's StatefulSet as the cluster has it, or an empty dict. Once a member has been ready, etcd exists for good. */}}
{{- define "phantom.etcdState" -}}
{{- $hasFormed := or (dig "status" "readyReplicas" 0 .) (toJson (dig "spec" dict .) | contains "--initial-cluster-state=existing") -}}
{{- if $hasFormed }}existing{{ else }}new{{ end -}}
{{- end }}

{{/* Takes (list $ SIZE). */}}
{{- define "phantom.claim" -}}
- metadata: {name: data}
  spec:
    accessModes: [ReadWriteOnce]
    {{- with (first .).Values.storageClass }}
    storageClassName: {{ . }}
    {{- end }}
    resources: {requests: {storage: {{ last . }}}}
{{- end }}

{{/* Takes (list $ COUNT FORMAT ROLE), and gives FORMAT of each pod's name and address, with commas between. */}}
{{- define "phantom.each" -}}
{{- $role := list (first .) (last .) -}}
{{- $format := index . 2 -}}
{{- range $i := until (int (index . 1)) -}}
{{- $pod := printf "%s-%d" (include "phantom.name" $role) $i -}}
{{- if $i }},{{ end -}}
{{- $format | replace "POD" $pod | replace "ADDRESS" (printf "%s.%s" $pod (include "phantom.domain" $role)) -}}
{{- end -}}
{{- end }}
