{{ include "scatterback.set" (list . "store") }}
      containers:
        - {{ include "scatterback.container" (list . "store") | indent 10 | trim }}
          args:
            - store-member
            - --name=$(POD_NAME)
            {{- range until 5 }}
            {{- $host := include "scatterback.host" (list $ "store" .) }}
            - --member={{ $.Release.Name }}-store-{{ . }}={{ $host }}:2380,{{ $host }}:2379
            {{- end }}
            - --data-dir=/var/lib/scatterback/store
            - --tls-dir=/run/scatterback
            {{- include "scatterback.flags" .Values.store.flags | trim | nindent 12 }}
            - --
            # For etcd, this means the addresses of both families.
            - --listen-metrics-urls=http://0.0.0.0:2381
          resources: {requests: {cpu: 250m, memory: 512Mi}}
          volumeMounts:
            - {name: secrets, mountPath: /run/scatterback, readOnly: true}
            - {name: data, mountPath: /var/lib/scatterback}
          # It has no probe of liveness, since a member must be free to wait for the others.
          readinessProbe: {httpGet: {path: /health, port: 2381}, periodSeconds: 5, timeoutSeconds: 3}
