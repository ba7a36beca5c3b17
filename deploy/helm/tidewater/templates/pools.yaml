{{- $secured := not .Values.insecure }}
{{- range $name, $pool := .Values.pools }}
{{- $labels := printf "%s\napp.kubernetes.io/component: %s" (include "tidewater.labels" $) $name }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $.Release.Name }}-{{ $name }}
  labels: {{- $labels | nindent 4 }}
spec:
  serviceName: {{ $.Release.Name }}-nodes
  replicas: {{ $pool.replicas }}
  # A node is not ready until its peers have started. Updates still go one pod at a time.
  podManagementPolicy: Parallel
  minReadySeconds: 10
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  template:
    metadata:
      labels: {{- $labels | nindent 8 }}
        tidewater/gateway: {{ has "gateway" $pool.roles | quote }}
    spec:
      serviceAccountName: {{ $.Values.serviceAccountName | default "default" }}
      automountServiceAccountToken: false
      enableServiceLinks: false
      imagePullSecrets: {{ toJson $.Values.imagePullSecrets }}
      nodeSelector: {{ $pool.nodeSelector | default dict | toJson }}
      tolerations: {{ $pool.tolerations | default list | toJson }}
      securityContext:
        runAsNonRoot: true
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      topologySpreadConstraints:
        {{- range list "topology.kubernetes.io/zone" "kubernetes.io/hostname" }}
        - topologyKey: {{ . }}
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {{- $labels | nindent 14 }}
        {{- end }}
      containers:
        - name: tidewater
          image: {{ required "set image to one that you built from deploy/Containerfile" $.Values.image | quote }}
          args:
            - node
            - --roles={{ join "," $pool.roles }}
            - --name=$(POD_NAME)
            - --addr=$(POD_NAME){{ include "tidewater.addressSuffix" $ }}
            - --zone=$(POD_ZONE)
            - --bind=0.0.0.0
            - --api=0.0.0.0:19530
            - --cores={{ $pool.cores }}
            - --dir=/var/lib/tidewater/node
            - --meta={{ include "tidewater.metaNodes" $ }}
            - {{ required "set store to s3://BUCKET?endpoint=URL" $.Values.store | printf "--store=%s" | quote }}
            - {{ ternary "--security=/etc/tidewater" "--insecure" $secured }}
            {{- range $pool.extraArgs }}
            - {{ quote . }}
            {{- end }}
          env:
            - name: POD_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - name: POD_ZONE
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
          {{- with $.Values.storeSecret }}
          envFrom:
            - secretRef: {name: {{ . }}}
          {{- end }}
          ports:
            - {name: peer, containerPort: 7530}
            - {name: status, containerPort: 7531}
            - {name: api, containerPort: 19530}
          readinessProbe:
            httpGet: {path: /readyz, port: status, scheme: {{ ternary "HTTPS" "HTTP" $secured }}}
            periodSeconds: 2
            timeoutSeconds: 2
          livenessProbe:
            httpGet: {path: /livez, port: status, scheme: {{ ternary "HTTPS" "HTTP" $secured }}}
            periodSeconds: 10
            timeoutSeconds: 5
            failureThreshold: 12
          resources:
            requests: {cpu: {{ $pool.cores }}, memory: {{ $pool.memory }}}
            limits: {memory: {{ $pool.memory }}}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/tidewater}
            - {name: scratch, mountPath: /tmp}
            {{- if $secured }}
            - {name: security, mountPath: /etc/tidewater, readOnly: true}
            {{- end }}
      volumes:
        - {name: scratch, emptyDir: {}}
        {{- if $secured }}
        - name: security
          secret:
            secretName: {{ required "set securitySecret, or insecure=true for a trial" $.Values.securitySecret }}
            defaultMode: 0440
        {{- end }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $.Values.storageClassName }}
        storageClassName: {{ . }}
        {{- end }}
        resources: {requests: {storage: {{ $pool.disk }}}}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $.Release.Name }}-{{ $name }}
  labels: {{- $labels | nindent 4 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- $labels | nindent 6 }}
{{- end }}
