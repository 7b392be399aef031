{{- if lt (int .Values.node.count) 6 }}
{{- fail "node.count must be at least 6, so that writes go on while one node is evicted and another fails" }}
{{- end }}
{{- if not (or .Values.node.rackLabel (eq (toString .Values.node.separateMachines) "true")) }}
{{- fail "without node.rackLabel, one host could get all copies of a write: set node.separateMachines=true if no two of your machines are guests of one" }}
{{- end }}
{{- range $name := list "containerMemory" "disk" }}
{{- if regexMatch "^([0-9]{1,6}|[0-9.]+m)$" (include "scatterback.text" (get $.Values.node $name)) }}
{{- fail (printf "node.%s: to Kubernetes this means bytes or their thousandths: give a unit such as Gi" $name) }}
{{- end }}
{{- end }}
{{- include "scatterback.checkSize" (list "node.memory" .Values.node.memory) -}}
{{ include "scatterback.set" (list . "node") }}
        {{- if .Values.node.hostMemory }}
        - {name: notes, hostPath: {path: {{ quote .Values.node.hostMemory }}, type: Directory}}
        {{- else }}
        - {name: notes, emptyDir: {medium: Memory}}
        {{- end }}
      # On SIGTERM it hands its slots to other nodes, and gives up by itself if that makes no progress.
      terminationGracePeriodSeconds: 1800
      containers:
        - {{ include "scatterback.container" (list . "node") | indent 10 | trim }}
            - {name: SCATTERBACK_MACHINE, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
            {{- with .Values.node.rackLabel }}
            - {name: SCATTERBACK_RACK, valueFrom: {fieldRef: {fieldPath: "metadata.labels['{{ . }}']"}}}
            {{- end }}
          args:
            - node
            - --name=$(POD_NAME)
            - --peer-addr=[$(POD_IP)]:7100
            - --client-addr=[$(POD_IP)]:7000
            - --metrics-addr=[$(POD_IP)]:7300
            - --public-metrics
            - --coordinators={{ include "scatterback.coordinators" . }}
            # The path names its notes in /dev/shm, which the nodes of other clusters may share.
            - --data-dir=/var/lib/scatterback/{{ .Release.Namespace }}.$(POD_NAME)
            - --memory={{ include "scatterback.text" .Values.node.memory }}
            - --tls-dir=/run/scatterback
            - --users-file=/run/scatterback/users.toml
            {{- include "scatterback.flags" .Values.node.flags | trim | nindent 12 }}
          resources:
            requests: {cpu: {{ quote .Values.node.cpu }}, memory: {{ include "scatterback.text" .Values.node.containerMemory | quote }}}
            limits: {memory: {{ include "scatterback.text" .Values.node.containerMemory | quote }}}
          volumeMounts:
            - {name: secrets, mountPath: /run/scatterback, readOnly: true}
            - {name: data, mountPath: /var/lib/scatterback}
            - {name: notes, mountPath: /dev/shm}
          {{- include "scatterback.probes" 7300 | nindent 10 }}
          # The budget lets no other node go until the copies that this one took with it are back.
          readinessProbe: {httpGet: {path: /copied, port: 7300}, periodSeconds: 2, timeoutSeconds: 3}
