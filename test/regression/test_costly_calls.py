"""Calls that cost far more than their size, from a stranger or a lesser token."""
import base64, os, random, re, resource, select, selectors, socket, ssl, struct, time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import urlsplit

import grpc
import h2.connection
import h2.exceptions
import h2.settings
import hpack
import numpy as np
import pytest
from pymilvus.grpc_gen import common_pb2 as common, milvus_pb2 as milvus, milvus_pb2_grpc

from conftest import attempt, bug, create, eventually, ids, row
from scenarios import SERVICE, peak_mb

pytestmark = pytest.mark.cores(6)


@pytest.fixture
def k(up):
    """A secured cluster whose collection c has keys 0 to 999, all sealed."""
    cluster = up(secure=True)
    client = cluster.client()
    create(client)
    client.insert("c", [row(key) for key in range(1000)])
    client.flush("c", timeout=30)
    cluster.channels = []
    yield cluster
    for channel in cluster.channels:
        channel.close()


def frame(kind, flags, stream, payload=b""):
    """One frame of HTTP/2."""
    return struct.pack(">I", len(payload))[1:] + struct.pack(">BBI", kind, flags, stream) + payload


@bug(71)
@pytest.mark.parametrize("what", ["method", "encoding"])
def test_stranger_who_reads_no_replies(k, what):
    """With no token, one connection sends 15-byte gRPC calls that name an unknown method, or an unknown
    encoding, and reads nothing. The gateway stops reading or hangs up: its memory peaks under 1 GB."""
    raw = socket.socket()
    raw.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
    raw.settimeout(5)
    raw.connect(("127.0.0.1", int(k.gateways[0].split(":")[1])))
    tls = ssl.create_default_context(cafile=k.ca)
    tls.set_alpn_protocols(["h2"])
    wire, encoder, streams = tls.wrap_socket(raw, server_hostname="localhost"), hpack.Encoder(), iter(range(1, 1 << 31, 2))
    wire.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + frame(4, 0, 0))
    assert wire.recv(100), "set-up: the gateway does not speak HTTP/2"

    def headers(name):
        odd = [(":path", "/no/" + name)] if what == "method" else [(":path", SERVICE + "GetVersion"), ("grpc-encoding", name)]
        return encoder.encode([(":method", "POST"), (":scheme", "https"), (":authority", "x"), *odd, ("content-type", "application/grpc")], huffman=False)

    def calls(block, n):
        return b"".join(frame(1, 5, next(streams), block) for _ in range(n))  # HEADERS, which end the stream

    sent, end = 0, time.monotonic() + 40
    try:
        for _ in range(1000):  # The refusals repeat the long names, and so fill the socket's buffers.
            wire.sendall(calls(headers("z" * 12_000), 1))
        wire.sendall(calls(headers("z" * 3000), 1))
        short = headers("z" * 3000)  # now a few references to the table of headers
        while sent < 1_000_000 and peak_mb(k, "gateway-1") < 1500 and time.monotonic() < end:
            wire.sendall(calls(short, 500))
            sent += 500
            time.sleep(0.02)
    except OSError:
        pass  # The gateway has defended itself.
    time.sleep(2)
    peak = peak_mb(k, "gateway-1")
    wire.close()
    assert peak < 1000, f"{sent} calls of {len(short) + 9} bytes took the gateway to {peak} MB"
    assert ids(k.client(), among=[1]) == [1]


@bug(72)
def test_stranger_on_the_etcd_peer_port(up):
    """The meta nodes may each open 4,096 files. With no certificate, somebody opens 5,000 connections to the port between
    etcd's members on each, sends nothing, and closes them. A meta node that is restarted afterwards becomes ready, as it did before."""
    most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    if most < 6000:
        pytest.skip("this needs 6,000 file descriptors")
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    k = up(secure=True, meta=3)

    def comes_back(node):
        k.kill(node)
        k.start(node)
        return eventually(lambda: k.status(node)["ready"], 40)

    assert comes_back("meta-3"), "set-up: a meta node does not come back even with no flood"
    for node in "meta-1", "meta-2", "meta-3":
        resource.prlimit(k.nodes[node]["pid"], resource.RLIMIT_NOFILE, (4096, 4096))
        port, wires = urlsplit(k.nodes[node]["status_url"]).port + 2, []
        while len(wires) < 5000 and (wire := attempt(socket.create_connection, ("127.0.0.1", port), 3, ("127.0.0.77", 0))):
            wires.append(wire)
        time.sleep(1)
        for wire in wires:
            wire.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            wire.close()
    time.sleep(3)
    assert all(k.alive(node) for node in k.nodes), "the flood ended a process"
    assert comes_back("meta-3"), f"40 s after its restart the node is not ready; meta-1 reports the problems {k.status('meta-1').get('problems')}"


@bug(73)
def test_costly_remainders_stop_no_seal(k):
    """A read token sends ten searches of 100,000 rows whose filter, of under 1 KB, takes remainders of 1e308 by tiny
    numbers. They are refused or answered, and it sends no more. A row that is written next is sealed within 20 s."""
    client, reader = k.client(), k.client(level="read")
    create(client, "shop", dimension=16)
    k.load("shop", np.random.rand(100_000, 16))

    def sealed(key):
        client.insert("shop", [{"id": key, "vector": [0.5] * 16}])
        return attempt(client.flush, "shop", timeout=20)

    assert sealed(-1), "set-up: the flush fails by itself"
    where = " or ".join("1e308 % (" * 13 + f"(id + {i}) * 1e-300" + ")" * 13 + " >= 0" for i in range(2, 8))
    for _ in range(10):
        attempt(reader.search, "shop", [[0.5] * 16], where, 10, timeout=2)
    time.sleep(2)
    assert sealed(-2), f"nothing has been sealed for 20 s; the query nodes are ready: {[k.status(n).get('ready') for n in ('query-1', 'query-2')]}"


def stub(k, level, gateway=0):
    """A connection of its own, on which every call bears a token of that level."""
    token = [("authorization", base64.b64encode(k.tokens[level].encode()))]
    credentials = grpc.composite_channel_credentials(
        grpc.ssl_channel_credentials(Path(k.ca).read_bytes()), grpc.metadata_call_credentials(lambda _, reply: reply(token, None)))
    options = [("grpc.max_receive_message_length", -1), ("grpc.use_local_subchannel_pool", 1)]
    k.channels.append(channel := grpc.secure_channel(k.gateways[gateway], credentials, options))
    return milvus_pb2_grpc.MilvusServiceStub(channel)


def search_request(vectors=1, where="", limit=1, **fields):
    values = common.PlaceholderValue(tag="$0", type=common.FloatVector, values=[np.float32([1, 2, 3, 4]).tobytes()] * vectors)
    return milvus.SearchRequest(
        collection_name="c", dsl=where, placeholder_group=common.PlaceholderGroup(placeholders=[values]).SerializeToString(),
        search_params=[{"key": "topk", "value": str(limit)}], consistency_level=common.Bounded, **fields)


@bug(75)
def test_repeated_template_is_bounded(k):
    """A read token sends one search of 79 KB, with 64 vectors and a filter that uses one long template value 1,000
    times. It is refused or answered, and the gateway's memory peaks under 1 GB."""
    request = search_request(64, " or ".join(f"a{i} == {{text}}" for i in range(1000)))
    request.expr_template_values["text"].string_val = "x" * 60_000
    call = stub(k, "read").Search.future(request, timeout=20)
    eventually(lambda: call.done() or peak_mb(k, "gateway-1") > 1500)
    call.cancel()
    peak = peak_mb(k, "gateway-1")
    assert peak < 1000, f"a request of {request.ByteSize() // 1000} KB took the gateway to {peak} MB"


@bug(76)
def test_dynamic_field_is_returned_at_its_size(k):
    """One row has a dynamic field of 60,000 "<". A read token's search of 45 KB returns it 2,500 times, which is
    150 MB. It is refused or answered, and the gateway's memory peaks under 1 GB."""
    k.client().insert("c", [{"id": 5000, "vector": [1, 2, 3, 4], "html": "<" * 60_000}])
    request = search_request(2500, output_fields=["html"])
    request.consistency_level = common.Strong
    reply = attempt(stub(k, "read").Search, request, timeout=60)
    peak = peak_mb(k, "gateway-1")
    assert peak < 1000, f"the gateway reached {peak} MB, and its reply had {reply and reply.ByteSize() // 10**6} MB"


@bug(77)
def test_flush_states_block_nobody(k):
    """A read token asks a few hundred times, at once, whether a long list of flushes has finished, and then sends
    nothing more. Five seconds later a client with another token can connect, take a row down and drop a collection."""
    create(k.client(), "spare")
    reader = stub(k, "read")
    # A flush's ticket is its millisecond, and then 21 bits of the collection's ID. A region's ID is a small number.
    ticket = 1 << 33 | reader.DescribeCollection(milvus.DescribeCollectionRequest(collection_name="c")).collectionID
    calls = []
    for tickets, regions, count in (40_000, 50_000, 110), (20_000, 0, 10), (8000, 0, 10), (4000, 0, 10), (1500, 0, 10), (400, 0, 10):
        request = milvus.GetFlushStateRequest(segmentIDs=[ticket] * tickets + [1] * regions)
        for _ in range(count):
            calls.append(reader.GetFlushState.future(request, timeout=120))
            time.sleep(0.01)
    time.sleep(5)
    try:
        client = k.client()
        client.delete("c", ids=[1], timeout=5)
        client.drop_collection("spare", timeout=5)
    except Exception as error:
        pytest.fail(f"with {sum(not call.done() for call in calls)} calls waiting, another client is shut out: {error}", pytrace=False)
    finally:
        for call in calls:
            call.cancel()


@bug(77)
def test_flush_states_with_a_write_token_block_nobody(k):
    """As above, with the token that the call has needed since bug 80. The calls are all answered within 20 s, and none is denied."""
    writer = stub(k, "write")
    ticket = 1 << 33 | writer.DescribeCollection(milvus.DescribeCollectionRequest(collection_name="c")).collectionID
    states = milvus.GetFlushStateRequest(segmentIDs=[ticket + (i << 21) for i in range(40_000)])
    flushes = milvus.FlushRequest(collection_names=["c"] * 40_000)
    calls = [call.future(request, timeout=20) for call, request in ((writer.GetFlushState, states), (writer.Flush, flushes)) for _ in range(10)]
    answered = [call for call in calls if not call.exception() and call.result().status.code == 0]
    assert len(answered) == len(calls), f"{len(answered)} of {len(calls)} calls were answered in 20 s"


def cpu_until_idle(k):
    """The processor time that the first gateway uses from now until it is idle, or has used 10 s."""
    used = lambda: sum(int(t) for t in k.proc("gateway-1", "stat").split()[13:15]) / os.sysconf("SC_CLK_TCK")
    before = last = used()
    for _ in range(15):
        time.sleep(4)
        last, previous = used(), last
        if last - previous < 0.2 or last - before > 10:
            break
    return last - before


def nested(innermost, keys):
    """The filter ((innermost or id in [...]) or id in [...]) ..., 120 deep, with 20 of those keys in each list."""
    choose = random.Random(1)
    for _ in range(120):
        innermost = f"({innermost} or id in {choose.sample(keys, 20)})"
    return innermost


@bug(74)
def test_nested_key_lists_end_with_their_client(k):
    """A read token sends one query whose filter lists a million keys inside 120 levels of `or`, and gives up after 2 s.
    The gateway then spends under 5 s of processor time on it. The same keys in one flat list are the control."""
    reader = stub(k, "read")

    def spent_after_leaving(where):
        query = milvus.QueryRequest(collection_name="c", expr=where)
        query.expr_template_values["many"].array_val.long_data.data.extend(range(0, 2_000_000, 2))
        attempt(reader.Query, query, timeout=2)
        return cpu_until_idle(k)

    odd = range(1, 2_000_000, 2)
    assert spent_after_leaving(f"id in {{many}} or id in {random.sample(odd, 2400)}") < 3, "set-up: even a flat list is slow"
    spent = spent_after_leaving(nested("id in {many}", odd))
    assert spent < 5, f"the gateway had used {spent:.0f} s of processor time since the client left, when the test stopped watching"


@bug(73, case="remainders")
@bug(74, case="nested_lists")
@pytest.mark.parametrize("what", ["nested_lists", "remainders"])
def test_odd_filter_holds_up_no_search(k, what):
    """A read token keeps eight searches of 64 vectors in flight. Their filter lists 14,400 keys inside 120 levels of `or`,
    or takes 20 remainders of 1e308 by tiny numbers. Another token sends 20 plain searches a second through the other gateway.
    Under a tenth of them fail or take over half a second. The control is the same filter with one flat list, or with ordinary numbers."""
    reader, buyer = stub(k, "read"), stub(k, "admin", gateway=1)
    even, odd = [*range(-8000, 8000, 2), *range(8000, 12_000)], range(-7999, 8000, 2)
    remainders = lambda large, small: f"{large} % (" * 20 + f"(id + 2) * {small}" + ")" * 20 + " < 0"
    control, costly = {
        "nested_lists": (f"id in {even + random.sample(odd, 2400)}", nested(f"id in {even}", odd)),
        "remainders": (remainders("1e6", "1.1"), remainders("1e308", "1e-300"))}[what]

    def plain_search():
        began = time.monotonic()
        return buyer.Search(search_request(), timeout=30).status.reason, time.monotonic() - began

    def beside(where):
        request, calls, probes = search_request(64, where), [], []
        with ThreadPoolExecutor(100) as pool:
            for _ in range(200):
                calls = [call for call in calls if not call.done()]
                calls += [reader.Search.future(request, timeout=20) for _ in range(8 - len(calls))]
                time.sleep(0.05)
                probes.append(pool.submit(plain_search))
            for call in calls:
                call.cancel()
        return [(reason, round(took, 1)) for reason, took in (probe.result() for probe in probes) if reason or took > 0.5]

    assert len(beside(control)) <= 2, "set-up: the machine is too busy"
    bad = beside(costly)
    assert len(bad) < 20, f"of 200 plain searches, {len(bad)} were slow or failed, and {sum(bool(r) for r, _ in bad)} failed, as in {max(bad)}"


@bug(79)
def test_reply_is_not_built_for_a_client_that_left(k):
    """A read token asks for 1,024 dynamic fields of 600,000 hits, in rows that have 30, and leaves as soon as the
    rows have been found. The gateway then spends under 5 s of processor time on it."""
    client = k.client()
    client.insert("c", [row(key, **{f"f{i:04}": i for i in range(30)}) for key in range(2000)])
    client.flush("c", timeout=30)
    found = lambda: re.search(r"^tidewater_snapshot_age_seconds_count (.*)", k.page("gateway-1", "/metrics"), re.M)[1]
    reads = found()
    call = stub(k, "read").Search.future(search_request(300, limit=2000, output_fields=[f"f{i:04}" for i in range(29, 1053)]), timeout=60)
    assert eventually(lambda: call.done() or found() != reads, 50), "set-up: the search did not end"
    call.cancel()
    spent = cpu_until_idle(k)
    assert spent < 5, f"the gateway had used {spent:.0f} s of processor time since the client left, when the test stopped watching"


@bug(78)
def test_slow_readers_block_no_small_search(k):
    """A read token makes 19 gets whose replies repeat 60 MB of field names, and reads each at 2.5 MB a second.
    Meanwhile another token's searches for 100 rows with their fields, which need 40 KB, are answered."""
    tls = ssl.create_default_context(cafile=k.ca)
    tls.set_alpn_protocols(["h2"])
    wire = tls.wrap_socket(socket.create_connection(("127.0.0.1", int(k.gateways[0].split(":")[1])), 20), server_hostname="localhost")
    http2, streams, granted = h2.connection.H2Connection(), [], 0
    http2.initiate_connection()
    http2.update_settings({h2.settings.SettingCodes.INITIAL_WINDOW_SIZE: 0, h2.settings.SettingCodes.MAX_FRAME_SIZE: 1 << 20})
    http2.max_inbound_frame_size = 1 << 20
    http2.increment_flow_control_window(1 << 30)
    get = milvus.QueryRequest(collection_name="c", expr="id == 1", output_fields=[f"f{i}".ljust(60_000, "x") for i in range(1000)]).SerializeToString()
    body = memoryview(struct.pack(">BI", 0, len(get)) + get)

    def pump(every):
        """Lets each reply send one more megabyte, if that many seconds have passed, and takes what has come."""
        nonlocal granted
        if time.monotonic() > granted + every:
            granted = time.monotonic()
            for stream in streams:
                attempt(http2.increment_flow_control_window, 1 << 20, stream)
        wire.sendall(http2.data_to_send())
        while wire.pending() or select.select([wire], [], [], 0.001)[0]:
            data = wire.recv(1 << 20)
            if not data:
                raise ConnectionError
            http2.receive_data(data)

    def ask(stream, every):
        http2.send_headers(stream, [
            (":method", "POST"), (":scheme", "https"), (":path", SERVICE + "Query"), (":authority", k.gateways[0]),
            ("content-type", "application/grpc"), ("te", "trailers"), ("authorization", base64.b64encode(k.tokens["read"].encode()))])
        rest = body
        while rest:
            while n := min(len(rest), http2.local_flow_control_window(stream), http2.max_outbound_frame_size):
                http2.send_data(stream, bytes(rest[:n]))
                rest = rest[n:]
            pump(every)
        streams.append(stream)

    buyer, search, reasons = stub(k, "admin"), search_request(limit=100, output_fields=["*"]), []
    assert not buyer.Search(search, timeout=8).status.code, "set-up: the search fails by itself"
    try:
        for i in range(19):
            ask(2 * i + 1, every=5 if i < 17 else 0.4)
        for _ in range(20):
            call, end = buyer.Search.future(search, timeout=8), time.monotonic() + 0.25
            while not call.done() or time.monotonic() < end:
                pump(0.4)
            reasons.append(call.result().status.reason)
    except (OSError, h2.exceptions.StreamClosedError):
        pass  # The gateway has defended itself.
    wire.close()
    refused = [reason for reason in reasons if reason]
    assert len(refused) <= 2, f"{len(refused)} of {len(reasons)} small searches in 5 s failed: {refused[0]}"


@bug(80)
def test_read_token_cannot_compact(k):
    """A read token is refused a compaction, which is for admins. It then asks for the state of a compaction that
    nobody has started, with a number that it made up. No region is rewritten."""
    client, reader = k.client(), stub(k, "read")
    regions = lambda: [(s.segmentID, s.num_rows) for s in reader.GetPersistentSegmentInfo(milvus.GetPersistentSegmentInfoRequest(collectionName="c")).infos]
    assert eventually(lambda: client.describe_index("c", "vector")["pending_index_rows"] == 0), "set-up: the regions did not settle"
    client.delete("c", ids=[1])
    client.flush("c", timeout=30)
    time.sleep(2)
    before = regions()
    assert reader.ManualCompaction(milvus.ManualCompactionRequest(collection_name="c")).status.code, "set-up: a read token may compact"
    time.sleep(4)
    assert regions() == before, "set-up: the collection was compacted by itself"
    # A compaction's number is its millisecond, here in 2039, and then 21 bits of the collection's ID.
    number = 1 << 62 | reader.DescribeCollection(milvus.DescribeCollectionRequest(collection_name="c")).collectionID
    reader.GetCompactionState(milvus.GetCompactionStateRequest(compactionID=number))
    assert not eventually(lambda: regions() != before, 4), f"a read token had the regions {before} rewritten as {regions()}"


@bug(71)
@pytest.mark.parametrize("level, connections", [(None, 600), ("read", 1), ("read", 300)])
def test_many_callers_who_read_no_replies(k, level, connections):
    """Connections with no token, or with a read token, send short calls that name an unknown encoding, and read nothing.
    The gateway's memory peaks under 1 GB, and an honest client is served meanwhile."""
    tls = ssl.create_default_context(cafile=k.ca)
    tls.set_alpn_protocols(["h2"])
    token = [("authorization", base64.b64encode(k.tokens[level].encode()).decode())] if level else []
    headers = [(":method", "POST"), (":scheme", "https"), (":authority", "x"), (":path", SERVICE + "GetVersion"),
               ("grpc-encoding", "z" * 3000), ("content-type", "application/grpc"), *token]
    encoder = hpack.Encoder()
    first, short = encoder.encode(headers, huffman=False), encoder.encode(headers, huffman=False)
    calls = frame(1, 5, 1, first) + b"".join(frame(1, 5, stream, short) for stream in range(3, 2_000_000, 2))
    unsent = {}
    for _ in range(connections):
        raw = socket.socket()
        raw.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        raw.connect(("127.0.0.1", int(k.gateways[0].split(":")[1])))
        wire = tls.wrap_socket(raw, server_hostname="localhost")
        wire.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + frame(4, 0, 0))
        wire.setblocking(False)
        unsent[wire] = memoryview(calls)
    end = time.monotonic() + 15
    while time.monotonic() < end and peak_mb(k, "gateway-1") < 1500:
        for wire, rest in unsent.items():
            unsent[wire] = rest[int(attempt(wire.send, rest[:8192]) or 0):]
        time.sleep(0.002)
    served, peak = attempt(lambda: ids(k.client(), among=[1])), peak_mb(k, "gateway-1")
    for wire in unsent:
        wire.close()
    assert peak < 1000 and served == [1], f"the gateway reached {peak} MB, and an honest query gave {served}"


def flood_beside_takedowns(k, connections, opening, data, protocol="h2", reads=False):
    """For 10 s each connection sends the data as fast as it is taken, while an honest client deletes rows and searches.
    Returns that client's slowest round in seconds, or infinity if a call failed."""
    most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    tls, client, unsent = ssl.create_default_context(cafile=k.ca), k.client(level="write"), {}
    tls.set_alpn_protocols([protocol])
    for _ in range(connections):
        wire = tls.wrap_socket(socket.create_connection(("127.0.0.1", int(k.gateways[0].split(":")[1]))), server_hostname="localhost")
        wire.sendall(opening)
        wire.setblocking(False)
        unsent[wire] = memoryview(data)
    end = time.monotonic() + 10

    def honest():
        slowest = 0
        while (began := time.monotonic()) < end:
            if attempt(client.delete, "c", ids=[1], timeout=8) is None or attempt(client.search, "c", [[1, 2, 3, 4]], timeout=8) is None:
                return float("inf")
            slowest = max(slowest, time.monotonic() - began)
            time.sleep(0.02)
        return slowest

    with ThreadPoolExecutor() as pool:
        slowest = pool.submit(honest)
        while time.monotonic() < end and peak_mb(k, "gateway-1") < 3000:
            for wire, rest in unsent.items():
                unsent[wire] = rest[int(attempt(wire.send, rest[:16384]) or 0):]
                while reads and attempt(wire.recv, 65536):
                    pass
            time.sleep(0.001)
    for wire in unsent:
        wire.close()
    return slowest.result()


PREFACE = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"


@bug(134)
@pytest.mark.parametrize("what", ["settings", "requests"])
def test_strangers_who_flood_the_api(k, what):
    """With no token, 900 connections send HTTP/2 settings, or REST requests, without a pause. A takedown and a search take under 2 s."""
    if what == "settings":
        slowest = flood_beside_takedowns(k, 900, PREFACE + frame(4, 0, 0), frame(4, 0, 0, struct.pack(">HI", 99, 1) * 2730) * 1000)
    else:
        request = b"POST /v2/vectordb/collections/list HTTP/1.1\r\nHost: x\r\nContent-Length: 0\r\n\r\n"
        slowest = flood_beside_takedowns(k, 900, request, request * 200_000, "http/1.1", reads=True)
    assert slowest < 2, f"a takedown and a search took {slowest:.1f} s"


@bug(135)
@pytest.mark.parametrize("what", ["reset", "unread"])
def test_read_token_that_floods_the_api(k, what):
    """With a read token, 100 connections send short calls without a pause. They reset each at once, or give it 400 headers
    and no window for its reply. A takedown and a search take under 2 s, and the gateway's memory peaks under 1 GB."""
    headers = [(":method", "POST"), (":scheme", "https"), (":authority", "x"), (":path", SERVICE + "GetVersion"),
               ("content-type", "application/grpc"), ("authorization", base64.b64encode(k.tokens["read"].encode()).decode())]
    if what == "unread":
        headers += [(f"a{i % 60}", "b") for i in range(400)]
    encoder = hpack.Encoder()
    first, short = encoder.encode(headers, huffman=False), encoder.encode(headers, huffman=False)
    ending = lambda stream: frame(3, 0, stream, struct.pack(">I", 8)) if what == "reset" else b""
    calls = b"".join(frame(1, 5, stream, short if stream > 1 else first) + ending(stream) for stream in range(1, 200_000, 2))
    slowest = flood_beside_takedowns(k, 100, PREFACE + frame(4, 0, 0, struct.pack(">HI", 4, 0)), calls)
    peak = peak_mb(k, "gateway-1")
    assert slowest < 2 and peak < 1000, f"a takedown and a search took {slowest:.1f} s, and the gateway reached {peak} MB"


@bug(153)
def test_read_token_that_resets_calls_from_many_connections(k):
    """As above, but 900 connections reset each call at once. A takedown and a search still take under 2 s."""
    headers = [(":method", "POST"), (":scheme", "https"), (":authority", "x"), (":path", SERVICE + "GetVersion"),
               ("content-type", "application/grpc"), ("authorization", base64.b64encode(k.tokens["read"].encode()).decode())]
    encoder = hpack.Encoder()
    first, short = encoder.encode(headers, huffman=False), encoder.encode(headers, huffman=False)
    reset = lambda stream: frame(3, 0, stream, struct.pack(">I", 8))
    calls = b"".join(frame(1, 5, stream, short if stream > 1 else first) + reset(stream) for stream in range(1, 200_000, 2))
    slowest = flood_beside_takedowns(k, 900, PREFACE + frame(4, 0, 0, struct.pack(">HI", 4, 0)), calls)
    assert slowest < 2, f"a takedown and a search took {slowest:.1f} s"


@bug(135)
def test_read_token_that_resets_calls_after_they_have_begun(k):
    """As above, but each call sends no request, and is reset 300 calls later, when its handler is waiting for one."""
    headers = [(":method", "POST"), (":scheme", "https"), (":authority", "x"), (":path", SERVICE + "GetVersion"),
               ("content-type", "application/grpc"), ("authorization", base64.b64encode(k.tokens["read"].encode()).decode())]
    encoder = hpack.Encoder()
    first, short = encoder.encode(headers, huffman=False), encoder.encode(headers, huffman=False)
    ending = lambda stream: frame(3, 0, stream - 600, struct.pack(">I", 8)) if stream > 600 else b""
    calls = b"".join(frame(1, 4, stream, short if stream > 1 else first) + ending(stream) for stream in range(1, 200_000, 2))
    slowest = flood_beside_takedowns(k, 100, PREFACE + frame(4, 0, 0, struct.pack(">HI", 4, 0)), calls)
    peak = peak_mb(k, "gateway-1")
    assert slowest < 2 and peak < 1000, f"a takedown and a search took {slowest:.1f} s, and the gateway reached {peak} MB"


@bug(172)
def test_idle_strangers_on_the_ports_between_nodes(k):
    """With no certificate, somebody keeps 3,500 silent connections open to each of two log nodes, which are a majority.
    A gateway that is restarted meanwhile takes a row down within 20 s."""
    most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    if most < 8000:
        pytest.skip("this needs 8,000 file descriptors")
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    wires = selectors.DefaultSelector()

    def connect(port):
        wire = socket.socket()
        wire.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        wire.setblocking(False)
        wire.bind(("127.0.0.78", 0))
        wire.connect_ex(("127.0.0.1", port))
        wires.register(wire, selectors.EVENT_READ, port)

    def restart_and_delete():
        time.sleep(3)
        k.kill("gateway-1")
        k.start("gateway-1")
        return eventually(lambda: k.rest("entities/delete", {"collectionName": "c", "filter": "id in [1]"}, timeout=5), 20)

    for node in k.replicas()[:2]:
        for _ in range(3500):
            connect(urlsplit(k.nodes[node]["status_url"]).port - 1)
    with ThreadPoolExecutor() as pool:
        deleted = pool.submit(restart_and_delete)
        while not deleted.done():
            for closed, _ in wires.select(0.05):
                wires.unregister(closed.fileobj).fileobj.close()
                connect(closed.data)
    for left in list(wires.get_map().values()):
        left.fileobj.close()
    assert deleted.result(), "the restarted gateway could not take a row down in 20 s"
