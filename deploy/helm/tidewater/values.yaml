# The image that you built from deploy/Containerfile, with its tag. Required.
image: ""
imagePullSecrets: []

# The object store, as s3://BUCKET?endpoint=URL. Required.
store: ""
# A Secret with AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY. Or add credentials=iam to the store's URL, and name a service account that has a role.
storeSecret: ""
serviceAccountName: ""

# A Secret with ca.pem, node.pem, node-key.pem and tokens, from `tidewater certs`. Required, unless insecure is set.
securitySecret: ""
# Lets anybody who reaches a pod read, write and drop. Use it only for a trial.
insecure: false

service:
  type: ClusterIP
storageClassName: ""

# Each pool is a StatefulSet. The pods with the meta role run etcd, and their number cannot change later.
# A pool may also have a nodeSelector, tolerations, and extraArgs for `tidewater node`.
pools:
  meta: {roles: [meta], replicas: 3, cores: 1, memory: 2Gi, disk: 10Gi}
  stream: {roles: [stream], replicas: 3, cores: 2, memory: 8Gi, disk: 50Gi}
  gateway: {roles: [gateway], replicas: 2, cores: 4, memory: 8Gi, disk: 1Gi}
  query: {roles: [query], replicas: 3, cores: 4, memory: 16Gi, disk: 100Gi}
  index: {roles: [index], replicas: 2, cores: 2, memory: 8Gi, disk: 1Gi}
