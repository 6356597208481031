{{- if .Release.IsInstall }}
{{- $role := list $ "init" }}
# Says that the cluster is new, once every node has joined with a blank disk. A hook would only run when those are ready.
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ include "phantom.name" $role }}
  labels: {{- include "phantom.labels" $role | nindent 4 }}
spec:
  # It fails until a coordinator leads.
  backoffLimit: 1000
  template:
    metadata:
      labels: {{- include "phantom.labels" $role | nindent 8 }}
    spec:
      restartPolicy: OnFailure
      {{- include "phantom.identity" $role | nindent 6 }}
      volumes:
        - name: credentials
          secret:
            secretName: {{ .Values.credentialsSecret }}
            defaultMode: 288 # 0440
            items: [{key: ca.pem, path: ca.pem}, {key: token, path: token}]
      containers:
        - name: init
          image: {{ .Values.image | quote }}
          {{- include "phantom.confinement" $role | nindent 10 }}
          volumeMounts: [{name: credentials, mountPath: /credentials, readOnly: true}]
          args:
            - catalogue
            - init
            - --nodes={{ .Values.nodes.replicas }}
            - --cluster={{ include "phantom.each" (list $ .Values.coordinators.replicas "https://ADDRESS:7400" "coordinator") }}
            - --token-file=/credentials/token
            - --ca=/credentials/ca.pem
{{- end }}
