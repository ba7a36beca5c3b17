# Gives each pod a stable name. Nodes must reach each other before they are ready.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-nodes
  labels: {{- include "tidewater.labels" . | nindent 4 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- include "tidewater.labels" . | nindent 4 }}
  ports:
    - {name: peer, port: 7530}
    - {name: status, port: 7531}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "tidewater.labels" . | nindent 4 }}
spec:
  type: {{ .Values.service.type }}
  selector: {{- include "tidewater.labels" . | nindent 4 }}
    tidewater/gateway: "true"
  ports:
    - {name: api, port: 19530}
