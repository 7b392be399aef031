{{/* Unless it says otherwise, each of these takes a list of the root context and a role. */}}

{{- define "scatterback.name" }}{{ (first .).Release.Name }}-{{ last . }}{{ end }}

{{- define "scatterback.domain" -}}
{{ include "scatterback.name" . }}.{{ (first .).Release.Namespace }}.svc.{{ (first .).Values.clusterDomain }}
{{- end }}

{{- define "scatterback.labels" -}}
{app.kubernetes.io/name: scatterback, app.kubernetes.io/instance: {{ (first .).Release.Name | quote }}, app.kubernetes.io/component: {{ last . }}}
{{- end }}

{{/* It takes a value. Helm reads a number in a file as a float, and would print a large one with an exponent. */}}
{{- define "scatterback.text" }}{{ if kindIs "float64" . }}{{ toJson . }}{{ else }}{{ . }}{{ end }}{{ end }}

{{/*
It takes the name of a setting and its size. A pod would refuse the same units, but only once it is rolled.
*/}}
{{- define "scatterback.checkSize" }}
{{- $size := include "scatterback.text" (last .) | trim | trimSuffix "/s" }}
{{- if regexMatch "^([0-9]{1,5}|[0-9]*[.][0-9]*) *B?$" $size | and (ne $size "0") }}
{{- fail (printf "%s: %s means bytes, which is too few: add a unit, such as MB or Gi" (first .) $size) }}
{{- else if not (regexMatch "^[0-9.]+ *(B|[kKMGT]B|(?i:[kmgt]ib?))?$" $size) }}
{{- fail (printf "%s: %s is ambiguous: write Gi or Mi for powers of 1024, or GB or MB for powers of 1000" (first .) $size) }}
{{- end }}
{{- end }}

{{/* It takes a role's further flags, and lists them. */}}
{{- define "scatterback.flags" }}
{{- range regexFindAll "--(memory|disk-rate|job-memory|buffer-memory)[= ][^ ]*" (join " " .) -1 }}
{{- include "scatterback.checkSize" (regexSplit "[= ]" . 2) }}
{{- end }}
{{- range . }}
- {{ quote . }}
{{- end }}
{{- end }}

{{/* A pod's host name. The list also has its number. */}}
{{- define "scatterback.host" -}}
{{ include "scatterback.name" (initial .) }}-{{ last . }}.{{ include "scatterback.domain" (initial .) }}
{{- end }}

{{/* It takes the root context. */}}
{{- define "scatterback.coordinators" -}}
{{ range until 3 }}{{ if . }},{{ end }}{{ include "scatterback.host" (list $ "coordinator" .) }}:7200{{ end }}
{{- end }}

{{/* A role's names, its budget, and its set of pods up to the pod's own settings. */}}
{{- define "scatterback.set" -}}
{{- $values := (first .).Values }}
{{- $name := include "scatterback.name" . }}
{{- $labels := include "scatterback.labels" . -}}
apiVersion: v1
kind: Service
metadata: {name: {{ $name }}, labels: {{ $labels }}}
spec:
  clusterIP: None
  # They must find each other in order to become ready.
  publishNotReadyAddresses: true
  selector: {{ $labels }}
---
# Saved writes survive two failures. Upkeep may use one of them.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: {{ $name }}, labels: {{ $labels }}}
spec:
  maxUnavailable: 1
  selector: {matchLabels: {{ $labels }}}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: {{ $name }}, labels: {{ $labels }}}
spec:
  serviceName: {{ $name }}
  replicas: {{ get (dict "node" $values.node.count "coordinator" 3 "store" 5) (last .) }}
  podManagementPolicy: Parallel
  # A rolling update ignores the budget, and would take a pod while another is down. The script `roll` evicts them.
  updateStrategy: {type: OnDelete, rollingUpdate: null}
  selector: {matchLabels: {{ $labels }}}
  {{- with get (dict "node" $values.node.disk "store" "4Gi") (last .) }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: {{ include "scatterback.text" . | quote }}}}
        {{- with $values.storageClass }}
        storageClassName: {{ . | quote }}
        {{- end }}
  {{- end }}
  template:
    metadata: {labels: {{ $labels }}}
    spec:
      enableServiceLinks: false
      automountServiceAccountToken: false
      securityContext: {fsGroup: 10001, fsGroupChangePolicy: OnRootMismatch}
      nodeSelector: {{ toJson $values.nodeSelector }}
      tolerations: {{ toJson $values.tolerations }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector: {matchLabels: {{ $labels }}}
      {{- with $values.node.rackLabel }}
      topologySpreadConstraints:
        - topologyKey: {{ . | quote }}
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          labelSelector: {matchLabels: {{ $labels }}}
      {{- end }}
      volumes:
        - {name: secrets, secret: {secretName: {{ $name }}, defaultMode: 0440}}
{{- end }}

{{/* What all containers have, up to their variables. */}}
{{- define "scatterback.container" -}}
{{- $root := first . -}}
name: {{ last . }}
image: {{ printf "%s:%s" $root.Values.image.repository ($root.Values.image.tag | default $root.Chart.AppVersion | include "scatterback.text") | quote }}
securityContext:
  runAsUser: 10001
  runAsNonRoot: true
  readOnlyRootFilesystem: true
  allowPrivilegeEscalation: false
  capabilities: {drop: [ALL]}
  seccompProfile: {type: RuntimeDefault}
env:
  - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
  - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
{{- if has (last .) (list "coordinator" "proxy") }}
  - {name: SCATTERBACK_CLUSTER_NAME, value: {{ printf "%s.%s" $root.Release.Name $root.Release.Namespace | quote }}}
{{- end }}
{{- end }}

{{/* It takes the port for metrics. */}}
{{- define "scatterback.probes" -}}
ports: [{name: metrics, containerPort: {{ . }}}]
# The cluster notices a hung process by itself, so the restart need not be quick.
livenessProbe: {httpGet: {path: /health, port: {{ . }}}, periodSeconds: 10, timeoutSeconds: 5, failureThreshold: 12}
{{- end }}
