{{ include "scatterback.set" (list . "coordinator") }}
      containers:
        - {{ include "scatterback.container" (list . "coordinator") | indent 10 | trim }}
            # With these, the operator's tools work in this container.
            - {name: SCATTERBACK_COORDINATORS, value: {{ include "scatterback.coordinators" . | quote }}}
            - {name: SCATTERBACK_TLS_DIR, value: /run/scatterback}
          args:
            - coordinator
            - --name=$(POD_NAME)
            - --peer-addr=[$(POD_IP)]:7200
            - --metrics-addr=[$(POD_IP)]:7301
            - --public-metrics
            - --initial-nodes={{ .Values.node.count }}
            {{- range until 5 }}
            - --etcd={{ include "scatterback.host" (list $ "store" .) }}:2379
            {{- end }}
            {{- include "scatterback.flags" .Values.coordinator.flags | trim | nindent 12 }}
          resources: {requests: {cpu: 500m, memory: 512Mi}}
          volumeMounts: [{name: secrets, mountPath: /run/scatterback, readOnly: true}]
          {{- include "scatterback.probes" 7301 | nindent 10 }}
          readinessProbe: {httpGet: {path: /ready, port: 7301}, periodSeconds: 2, timeoutSeconds: 3}
