"""What a caller with a lesser token, or with none, can do to everybody else."""
import base64, os, socket, ssl, struct, time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import urlsplit

import grpc
import h2.connection
import numpy as np
import pytest
from pymilvus.grpc_gen import milvus_pb2 as milvus, schema_pb2 as schema

from conftest import attempt, create, eventually, ids, row
from scenarios import SERVICE, peak_mb

pytestmark = pytest.mark.cores(4)


@pytest.fixture
def k(up):
    """A secured cluster whose collection c has keys 0 to 9."""
    cluster = up(secure=True)
    create(cluster.client())
    cluster.client().insert("c", [row(key) for key in range(10)])
    return cluster


def test_costly_filter_ends_with_its_client(k):
    """A read token sends eight searches with 15,000 LIKE terms each, and gives up after 2 s.
    They are refused or cancelled: 5 s later the cluster uses under one core, and answers others."""
    titles = [f"a used red bicycle number {i} in fair condition" for i in range(200_000)]
    create(k.client(), "shop", dimension=128)  # uniform in 128 dimensions, so that a search reads most rows
    k.load("shop", np.random.rand(len(titles), 128), title=titles)
    reader, costly = k.client(level="read"), " or ".join(f'title like "%z{i}%"' for i in range(15_000))
    search = lambda where, wait: reader.search("shop", [[0.5] * 128], where, 10, timeout=wait)[0]

    def busy_cores():
        ticks = lambda: sum(int(t) for node in k.nodes for t in k.proc(node, "stat").split()[13:15])
        before = ticks()
        time.sleep(2)
        return (ticks() - before) / os.sysconf("SC_CLK_TCK") / 2

    assert len(search('title like "%bicycle%"', 8)) == 10 and eventually(lambda: busy_cores() < 0.5)
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda _: attempt(search, costly, 2), range(8)))
    time.sleep(5)
    busy, answers = busy_cores(), bool(attempt(search, 'title like "%bicycle%"', 5))
    assert busy < 1 and answers, f"5 s after the client left, {busy:.1f} cores are busy; other searches work: {answers}"


def connect(k, url, *protocols):
    tls = ssl.create_default_context(cafile=k.ca)
    tls.set_alpn_protocols(protocols)
    return tls.wrap_socket(socket.create_connection(("127.0.0.1", urlsplit(url).port), 10), server_hostname="localhost")


def stall(k, method, level):
    """Begins four calls that each announce a message of almost 64 MiB, and sends no more."""
    wire, http2 = connect(k, k.urls[0], "h2"), h2.connection.H2Connection()
    http2.initiate_connection()
    for stream in 1, 3, 5, 7:
        http2.send_headers(stream, [
            (":method", "POST"), (":scheme", "https"), (":path", SERVICE + method), (":authority", k.gateways[0]),
            ("content-type", "application/grpc"), ("te", "trailers"), ("authorization", base64.b64encode(k.tokens[level].encode()))])
        http2.send_data(stream, struct.pack(">BI", 0, (64 << 20) - (16 << 10)))
    wire.sendall(http2.data_to_send())
    assert http2.receive_data(wire.recv(65536)), "set-up: the gateway does not speak HTTP/2"
    wire.sendall(http2.data_to_send())
    return wire


@pytest.mark.parametrize("method, level", [("Search", "read"), ("GetVersion", "read"), ("Delete", "write")])
def test_stalled_bodies_block_nobody(k, method, level):
    """One token keeps beginning calls that announce a large message and never send it.
    Meanwhile a client with another token can connect, search and take a row down."""
    def customer(key):
        client = k.client()
        assert client.search("c", [[0.5] * 4], limit=1, timeout=5)[0]
        client.delete("c", ids=[key], timeout=5)
        assert not ids(client, among=[key])

    customer(0)
    wires = []
    for key in 1, 2, 3:
        wires.append(stall(k, method, level))
        time.sleep(1)
        try:
            customer(key)
        except Exception as error:
            pytest.fail(f"another client is shut out: {error}", pytrace=False)


def field(number, payload):
    """The protobuf encoding of one length-delimited field."""
    varint = lambda n: bytes([n]) if n < 128 else bytes([n & 127 | 128]) + varint(n >> 7)
    return varint(number << 3 | 2) + varint(len(payload)) + payload


def bomb(method, n):
    """A Search with n empty vectors, or a Query whose template value is n empty arrays. Each takes two bytes."""
    if method == "Search":
        group, limit = field(1, field(3, b"") * n), [{"key": "topk", "value": "1"}]
        return milvus.SearchRequest(collection_name="c", placeholder_group=group, search_params=limit).SerializeToString()
    arrays = field(schema.TemplateArrayValue.ARRAY_DATA_FIELD_NUMBER, field(1, b"") * n)
    entry = field(1, b"a") + field(2, field(schema.TemplateValue.ARRAY_VAL_FIELD_NUMBER, arrays))
    query = milvus.QueryRequest(collection_name="c", expr="id in {a}")
    return query.SerializeToString() + field(query.EXPR_TEMPLATE_VALUES_FIELD_NUMBER, entry)


@pytest.mark.parametrize("method", ["Query", "Search"])
def test_decoding_is_bounded(k, method):
    """A read token sends one request of 63 MiB that is made of 33 million empty elements.
    The gateway's memory peaks under 1 GB, and it goes on serving."""
    token = [("authorization", base64.b64encode(k.tokens["read"].encode()))]
    with grpc.secure_channel(k.gateways[0], grpc.ssl_channel_credentials(Path(k.ca).read_bytes())) as channel:
        send = channel.unary_unary(SERVICE + method)
        assert send(bomb(method, 1), timeout=8, metadata=token) and peak_mb(k, "gateway-1") < 500
        reply = send.future(bomb(method, 63 << 19), timeout=120, metadata=token)
        assert eventually(lambda: reply.done() or peak_mb(k, "gateway-1") > 2000, 60)
    if (peak := peak_mb(k, "gateway-1")) >= 1000:
        k.kill("gateway-1")  # before it takes the machine's memory
        pytest.fail(f"the gateway passed {peak} MB")
    assert ids(k.client()) == list(range(10))


def test_status_port_headers_are_bounded(k):
    """With no token, 300 connections each send a status port almost 1 MB of headers, and never finish.
    The node's memory peaks under 300 MB, and it goes on serving."""
    headers = b"GET /status HTTP/1.1\r\nHost: localhost\r\n" + b"".join(b"%x:\r\n" % i for i in range(125_000))
    assert k.status("stream-1")["ready"] and peak_mb(k, "stream-1") < 150

    def begin(_):
        wire = attempt(connect, k, k.nodes["stream-1"]["status_url"], "http/1.1")
        attempt(lambda: wire.sendall(headers))
        return wire

    with ThreadPoolExecutor(100) as pool:
        wires = [wire for wire in pool.map(begin, range(300)) if wire]
    assert wires
    eventually(lambda: peak_mb(k, "stream-1") > 1000, 8)
    peak = peak_mb(k, "stream-1")
    for wire in wires:
        wire.close()
    assert peak < 300, f"the node passed {peak} MB"
    assert eventually(lambda: k.status("stream-1")["ready"])


def test_foreign_host_on_loopback(up):
    """A web page whose name now resolves to 127.0.0.1 asks an unsecured loopback cluster to drop a collection.
    The request is refused, and one addressed to localhost still works."""
    k = up()
    client, port = k.client(), urlsplit(k.urls[0]).port

    def drop(name, host):
        page = {"Host": f"{host}:{port}", "Origin": f"http://{host}:{port}", "Sec-Fetch-Site": "same-origin"}
        create(client, name)
        attempt(k.rest, "collections/drop", {"collectionName": name}, headers=page)
        return not client.has_collection(name)

    assert drop("mine", "localhost")
    assert not drop("victim", "evil.test"), "a request for the host evil.test dropped the collection"
