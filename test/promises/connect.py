"""Connections to the cluster under test. They use TLS and a token when TIDEWATER_CA and TIDEWATER_TOKEN are set, as Tidewater's own commands do."""
import base64
import functools
import http.client
import os
import ssl
import subprocess
import urllib.request

import grpc
from pymilvus import MilvusClient

TOKEN_NAME = "promise-check"


def make_secrets(folder, hosts):
    """Makes a cluster's certificates and tokens, which this process and its later children then use."""
    subprocess.run([os.environ["TIDEWATER"], "certs", folder, "--hosts", ",".join(hosts)], check=True, capture_output=True)
    tokens = folder / "tokens"
    admin = next(line.split()[1] for line in tokens.read_text().splitlines() if line.startswith("admin "))
    tokens.write_text(f"admin {admin} {TOKEN_NAME}\n")
    os.environ.update(TIDEWATER_CA=str(folder / "ca.pem"), TIDEWATER_TOKEN=admin)
    tls_context.cache_clear()


def authority():
    return os.environ.get("TIDEWATER_CA")


@functools.cache
def tls_context():
    return ssl.create_default_context(cafile=authority())


def scheme():
    return "https://" if authority() else "http://"


def http_headers():
    return {"Authorization": "Bearer " + os.environ["TIDEWATER_TOKEN"]} if authority() else {}


def grpc_metadata():
    return [("authorization", base64.b64encode(os.environ["TIDEWATER_TOKEN"].encode()).decode())] if authority() else []


def channel(address, options):
    if not authority():
        return grpc.insecure_channel(address, options)
    with open(authority(), "rb") as file:
        return grpc.secure_channel(address, grpc.ssl_channel_credentials(file.read()), options)


def http_connection(address, timeout):
    if not authority():
        return http.client.HTTPConnection(address, timeout=timeout)
    return http.client.HTTPSConnection(address, timeout=timeout, context=tls_context())


def sdk(address, timeout=2, **options):
    if authority():
        options.update(token=os.environ["TIDEWATER_TOKEN"], server_pem_path=authority())
    return MilvusClient(scheme() + address, dedicated=True, timeout=timeout, **options)


def open_url(url, timeout, body=None):
    request = urllib.request.Request(url, body, http_headers(), method="GET" if body is None else "PUT")
    return urllib.request.urlopen(request, timeout=timeout, context=tls_context() if authority() else None)
