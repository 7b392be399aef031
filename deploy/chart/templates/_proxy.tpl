{{/* The sidecar, for a pod's initContainers, and its volume. Both take this chart's root context. */}}

{{- define "scatterback.proxy" -}}
{{ include "scatterback.container" (list . "proxy") }}
# So it starts before the application, and stops after it.
restartPolicy: Always
args:
  - proxy
  - --cluster={{ include "scatterback.domain" (list . "node") }}:7000
  - --ca-file=/run/scatterback/client-ca.pem
  - {{ print "--user=" .Values.proxy.user | quote }}
  - {{ print "--password-file=/run/scatterback/" .Values.proxy.user | quote }}
  - --metrics-addr=[$(POD_IP)]:7302
  - --public-metrics
  {{- include "scatterback.flags" .Values.proxy.flags | trim | nindent 2 }}
resources: {requests: {cpu: 250m, memory: 256Mi}}
volumeMounts: [{name: scatterback, mountPath: /run/scatterback, readOnly: true}]
ports: [{name: proxy-metrics, containerPort: 7302}]
# It has no probe of readiness, which would take every application out of service in an outage.
startupProbe: {httpGet: {path: /ready, port: 7302}, periodSeconds: 1, timeoutSeconds: 3, failureThreshold: 600}
livenessProbe: {httpGet: {path: /health, port: 7302}, periodSeconds: 10, timeoutSeconds: 5}
{{- end }}

{{- define "scatterback.proxyVolume" -}}
{{- $user := print "-user-" .Values.proxy.user | lower | replace "_" "-" -}}
{name: scatterback, secret: {secretName: {{ print .Release.Name (regexReplaceAll "-+$" $user "") | quote }}, defaultMode: 0440}}
{{- end }}
