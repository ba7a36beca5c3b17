"""Conditions and guards must get through a proxy that has its default settings."""
import json
import os
import shutil
import socket
import subprocess
import time
import uuid

import grpc
import pytest
from pymilvus import DataType, MilvusException

from conftest import bug, eventually, free_ports, ids, row
from programs import go_program
from scenarios import bare_schema, rest_call
from test_older_sdks import python_with
from test_retries import CallProxy


def retry_id():
    now = int(time.time() * 1000)
    return f"tidewater-retry:{uuid.uuid4().hex}:{now + 100_000}:{now}"


def start_proxy(k, name):
    """Puts nginx or HAProxy in front of the first gateway, as an HTTP/2 proxy, and returns its address."""
    program, port, config = shutil.which(name, path=os.environ["PATH"] + ":/usr/sbin"), free_ports(), k.dir / f"{name}.conf"
    if not program:
        (pytest.fail if os.environ.get("CI") else pytest.skip)(f"set-up: {name} is not installed")
    if name == "nginx":
        temporary = " ".join(f"{kind}_temp_path {k.dir}/{kind};" for kind in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
        config.write_text(f"""daemon off; master_process off; pid {k.dir}/nginx.pid; error_log stderr; events {{}}
            http {{ access_log off; {temporary} server {{ listen 127.0.0.1:{port} http2; location / {{ grpc_pass grpc://{k.gateways[0]}; }} }} }}""")
        k.spawn([program, "-e", "stderr", "-c", config])
    else:
        config.write_text(f"""global\n maxconn 100\n nbthread 1\ndefaults\n mode http\n timeout connect 1m\n timeout client 1m\n timeout server 1m
            listen gateways\n bind 127.0.0.1:{port} proto h2\n server first {k.gateways[0]} proto h2\n""")
        k.spawn([program, "-db", "-f", config])
    assert eventually(lambda: not socket.create_connection(("127.0.0.1", port)).close()), f"set-up: {name} did not start"
    return f"127.0.0.1:{port}"


def own_client(k, address):
    """Returns a function that makes one call of Tidewater's Go client, and gives {"result": ...} or {"error": ...}."""
    process = k.spawn([go_program("own", "conditions_own.go"), address], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)

    def call(op, name="c", **more):
        print(json.dumps({"op": op, "name": name, **more}), file=process.stdin, flush=True)
        return json.loads(process.stdout.readline())
    return call


def listings(k):
    """Makes c with rows 1 and 2 at version 5, and returns a client and a snapshot that has them."""
    client = k.client()
    client.create_collection("c", schema=bare_schema(client, 4).add_field("version", DataType.INT64))
    rest_call(k, "entities/insert", collectionName="c", data=[row(key, version=5) for key in (1, 2)])
    assert ids(client) == [1, 2], "set-up: the rows were not written"
    return client, client.search("c", [row(1)["vector"]], consistency_level="Strong").get_session_ts()


@bug(2080)
@bug(2081)
@pytest.mark.parametrize("proxy", ["nginx", "haproxy"])
def test_conditions_get_through_a_real_proxy(up, proxy):
    k = up(gateways=1)
    (other, snapshot), address = listings(k), start_proxy(k, proxy)
    seller, python = own_client(k, address), k.client(url="http://" + address)
    assert seller("read", key=1) == {"result": 1}, "set-up: the read failed"

    k.rest("entities/upsert", {"collectionName": "c", "data": [row(1, version=6)]})
    reply = seller("delete_if_unchanged")
    assert ids(other) == [1, 2] and "have changed" in reply["error"], f"DeleteIfUnchanged erased a row that was rewritten: {reply}"
    k.rest("entities/delete", {"collectionName": "c", "filter": "id in [1]"})
    reply = seller("insert_if_unchanged")
    assert ids(other) == [2] and "have changed" in reply["error"], f"InsertIfUnchanged undid a takedown: {reply}"

    for form in ("{since}", "{once} {since}", "{since} {once}", "{once} reason:sold {since}"):
        request_id = form.format(since=f"if_unchanged_since:{snapshot}", once=retry_id())
        with pytest.raises(MilvusException, match="have changed"):
            python.upsert("c", [row(1, version=7)], client_request_id=request_id)

    assert "result" in seller("delete_versioned", key=2, version=4), "a versioned delete failed"
    python.delete("c", ids=[2], client_request_id=retry_id() + " write_condition:version:gt:4")
    assert ids(other) == [2], "a delete of an older version erased a row"
    assert "result" in seller("delete_versioned", key=2, version=6) and ids(other) == [], "a delete of a newer version spared a row"


@bug(2095)
def test_condition_of_pymilvus_2_4_behind_nginx(up):
    """That SDK names its request ID client_request_id, as Java does, and nginx drops it."""
    k = up(gateways=1)
    (other, snapshot), address = listings(k), start_proxy(k, "nginx")
    k.rest("entities/upsert", {"collectionName": "c", "data": [row(1, version=6)]})
    script = f"""from pymilvus import MilvusClient
client = MilvusClient("http://{address}")
print("connected", flush=True)
client.delete("c", ids=[1], client_request_id="if_unchanged_since:{snapshot}")"""
    done = subprocess.run([python_with("2.4.15"), "-c", script], capture_output=True, text=True, timeout=120, check=False)
    assert "connected" in done.stdout, f"set-up: {done.stderr[-1000:]}"
    assert ids(other) == [1, 2], "a conditional delete erased a row that was rewritten"


class SwitchingProxy(CallProxy):
    """Once `between` is set, sends the next write to the first gateway, calls that, and sends the write to the second."""
    between = None

    def service(self, details):
        def forward(request, _):
            headers = [pair for pair in details.invocation_metadata if pair[0] != "user-agent"]
            reply = self.channels[0].unary_unary(details.method)(request, metadata=headers)
            if details.method.endswith(("Insert", "Delete", "TruncateCollection")) and self.between:
                between, self.between = self.between, None
                between()
                reply = self.channels[1].unary_unary(details.method)(request, metadata=headers)
            return reply
        return grpc.unary_unary_rpc_method_handler(forward)


@bug(2082)
def test_proxys_copy_of_a_go_clients_write_at_another_gateway(up):
    k = up()
    admin, proxy = k.client(), SwitchingProxy(k.gateways)
    admin.create_collection("c", 4)
    admin.create_collection("auto", 4, auto_id=True)
    moderator = own_client(k, proxy.address)
    for key, op in enumerate(("delete_where", "truncate"), start=1):
        proxy.between = lambda key=key: k.rest("entities/insert", {"collectionName": "c", "data": [row(key, seller=7)]})
        reply = moderator(op, filter="seller == 7")
        assert not proxy.between, "set-up: the write was not sent twice"
        assert key in ids(admin), f"the copy of a {op} erased a later listing, and replied {reply}"
    proxy.between = lambda: None
    reply = moderator("insert_new", "auto")
    assert len(ids(admin, "auto")) == 1, f"the copy of an InsertNew stored a second row, and replied {reply}"
    proxy.server.stop(0)


@bug(2083)
def test_backslash_in_a_pasted_list_of_documents(up):
    """The first filter is the one by which LlamaIndex finds the rows of a document that it is to delete."""
    client = up(gateways=1).client()
    client.create_collection("c", schema=bare_schema(client, 4).add_field("doc_id", DataType.VARCHAR, max_length=64))
    client.create_collection("dynamic", 4)
    for name in ("c", "dynamic"):
        client.insert(name, [row(1, doc_id=r"data\notes.txt"), row(2, doc_id="two\nlines")])
        for call in (client.query, client.delete):
            with pytest.raises(MilvusException, match="backslash"):
                call(name, filter=r'doc_id in ["other","data\notes.txt"]')
        found = client.query(name, r'doc_id in ["data\\notes.txt","two\nlines"]', ["id"], consistency_level="Strong")
        assert [r["id"] for r in found] == [1, 2], "a list that was escaped missed a row"
