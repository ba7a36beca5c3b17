# A trial cluster: three nodes with every role, and an S3 server that keeps one copy.
# It has no TLS or tokens, so its ports are published only on loopback.
name: tidewater

x-keys: &keys
  AWS_ACCESS_KEY_ID: tidewater
  AWS_SECRET_ACCESS_KEY: ${TIDEWATER_S3_SECRET:-only-for-a-trial}

x-node: &node
  build: {context: .., dockerfile: deploy/Containerfile}
  entrypoint:
    - tidewater
    - node
    - --insecure
    - --bind=0.0.0.0
    - --api=0.0.0.0:19530
    - --dir=/var/lib/tidewater/node
    - --meta=node-1:7530,node-2:7530,node-3:7530
    - --store=s3://tidewater?endpoint=http://store:8333
  environment: *keys
  depends_on:
    store: {condition: service_healthy}
  restart: unless-stopped

services:
  store:
    image: chrislusf/seaweedfs:4.53
    command: [mini, -dir=/data, -bucket=tidewater]
    environment: *keys
    volumes: [store:/data]
    healthcheck: # The nodes start only once this has turned on fsync.
      test: echo 'fs.configure -locationPrefix=/buckets/ -fsync -apply' | weed shell | grep -q fsync
      start_period: 2m
      interval: 1h
    restart: unless-stopped
  node-1:
    <<: *node
    command: [--addr=node-1:7530]
    ports: [127.0.0.1:19530:19530, 127.0.0.1:7531:7531]
    volumes: [node-1:/var/lib/tidewater]
  node-2:
    <<: *node
    command: [--addr=node-2:7530]
    volumes: [node-2:/var/lib/tidewater]
  node-3:
    <<: *node
    command: [--addr=node-3:7530]
    volumes: [node-3:/var/lib/tidewater]

volumes: {store: {}, node-1: {}, node-2: {}, node-3: {}}
