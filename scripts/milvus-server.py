"""Runs a standalone Milvus, tuned for the standard workload, until SIGTERM.

Usage: milvus-server.py DIR PORT [SETTING=VALUE ...]

Writes the server's process ID to DIR/pid once it is ready. journal/performance/peers.md
gives the reason for each setting.
"""

import os
import pathlib
import signal
import sys

from milvus import MilvusServer

TUNING = {
    "proxy.timeTickInterval": 20,
    "common.gracefulTime": 2000,
    "queryNode.segcore.chunkRows": 8192,
    "queryNode.segcore.interimIndex.nlist": 32,
    "queryNode.segcore.interimIndex.nprobe": 6,
    "dataCoord.segment.maxSize": 520,
    "dataCoord.segment.expansionRate": 1.0,
    "dataCoord.compaction.max.segment": 100,
    "log.level": "error",
}

directory, port, *overrides = sys.argv[1:]
# Milvus reads any setting from the environment, even one that its file leaves out.
for setting, value in (TUNING | dict(o.split("=") for o in overrides)).items():
    os.environ[setting.upper().replace(".", "_")] = str(value)

server = MilvusServer(data_dir=directory, proxy_port=int(port), etcd_port=int(port) + 1)
signal.signal(signal.SIGTERM, lambda *_: sys.exit())
server.start()
try:
    pathlib.Path(directory, "pid").write_text(str(server.server_proc.pid))
    server.wait()
finally:
    server.stop()
