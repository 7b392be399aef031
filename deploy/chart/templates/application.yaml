{{- if .Values.application.containers }}
{{- $labels := include "scatterback.labels" (list . "application") -}}
apiVersion: apps/v1
kind: Deployment
metadata: {name: {{ .Release.Name }}-application, labels: {{ $labels }}}
spec:
  replicas: {{ .Values.application.count }}
  selector: {matchLabels: {{ $labels }}}
  template:
    metadata: {labels: {{ $labels }}}
    spec:
      enableServiceLinks: false
      securityContext: {fsGroup: 10001}
      volumes:
        - {{ include "scatterback.proxyVolume" . }}
      initContainers:
        - {{ include "scatterback.proxy" . | indent 10 | trim }}
      containers: {{ toJson .Values.application.containers }}
{{- end }}
