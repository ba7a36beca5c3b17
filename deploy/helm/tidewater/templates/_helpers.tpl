{{- define "tidewater.labels" -}}
app.kubernetes.io/name: tidewater
app.kubernetes.io/instance: {{ .Release.Name }}
{{- end }}

{{/* What follows a pod's name in its --addr. */}}
{{- define "tidewater.addressSuffix" -}}
.{{ .Release.Name }}-nodes.{{ .Release.Namespace }}.svc:7530
{{- end }}

{{/* The --addr of each meta node. */}}
{{- define "tidewater.metaNodes" -}}
{{- $addresses := list }}
{{- range $name, $pool := .Values.pools }}
{{- if has "meta" $pool.roles }}
{{- range $i := until (int $pool.replicas) }}
{{- $addresses = append $addresses (printf "%s-%s-%d%s" $.Release.Name $name $i (include "tidewater.addressSuffix" $)) }}
{{- end }}
{{- end }}
{{- end }}
{{- required "some pool must have the meta role" (join "," $addresses) }}
{{- end }}
