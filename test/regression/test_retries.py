"""A resent or late call never undoes a later one."""
import fcntl, itertools, json, os, queue, select, socket, subprocess, sys, threading, time, types, uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from signal import SIGCONT, SIGSTOP
from unittest import mock

import grpc
import pytest
from pymilvus import Collection, DataType, connections, utility
from pymilvus.client.grpc_handler import GrpcHandler
from pymilvus.grpc_gen import milvus_pb2, milvus_pb2 as milvus, milvus_pb2_grpc

from challenges import ChallengeFilter
from conftest import attempt, bug, create, eventually, ids, row
from scenarios import background, live_keys, metric, node_sdk, rows_within, stub_of, upsert_request


def reconnecting_surely(register=GrpcHandler._internal_register):
    """About once in 400 on busy cores, pymilvus's new channel is given the connection that has just broken, and it gives the call up
    without resending it. That Connect reaches no server, so repeating it plays the same scenario as the other 399."""
    def repeated(*args, **kwargs):
        try:
            return register(*args, **kwargs)
        except grpc.RpcError as error:
            if not error.details().startswith("Stream removed"):
                raise
            time.sleep(0.05)
            return register(*args, **kwargs)
    return mock.patch.object(GrpcHandler, "_internal_register", repeated)


class Relay:
    """Stands before a gateway like a load balancer, and can die between a request and its reply. `mute` loses challenges too."""

    def __init__(self, gateway):
        self.listener, self.sockets, self.mute, self.losing = socket.create_server(("127.0.0.1", 0)), [], False, False
        self.address = "127.0.0.1:%d" % self.listener.getsockname()[1]
        self.lost = threading.Event()  # set once lose_reply has withheld a reply
        threading.Thread(target=self.accept, args=[gateway.split(":")], daemon=True).start()

    def accept(self, gateway):
        while near := self.listener.accept()[0]:
            if far := attempt(socket.create_connection, gateway):
                self.sockets += [near, far]
                for ends in (near, far, False), (far, near, True):
                    threading.Thread(target=attempt, args=(self.pump, *ends), daemon=True).start()

    def pump(self, source, sink, replies):
        sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        challenges = ChallengeFilter()
        while data := source.recv(65536):
            if replies and self.losing:
                data = challenges.passing(data)
                if challenges.has_final_reply() or data and self.mute:
                    self.lost.set()
            if not (replies and self.mute):
                sink.sendall(data)

    def lose_reply(self, call, meanwhile, even_a_challenge=False):
        """Makes the call, withholds its final reply during `meanwhile`, then breaks the connection: the SDK resends."""
        self.lost.clear()
        self.losing, self.mute = True, even_a_challenge
        with reconnecting_surely(), ThreadPoolExecutor() as pool:
            pending = pool.submit(attempt, call)
            meanwhile()
            assert not pending.done(), "set-up: the call ended before its connection broke"
            broken, self.sockets, self.losing, self.mute = self.sockets, [], False, False
            for s in broken:
                attempt(s.shutdown, socket.SHUT_RDWR)


def take_down_once_listed(client, key):
    assert eventually(lambda: ids(client, among=[key]), every=0)
    client.delete("c", ids=[key])
    assert not ids(client, among=[key])


def can_list_again(client, key):
    return eventually(lambda: client.insert("c", [row(key, edition=2)], timeout=8) and ids(client, among=[key]), 10)


def test_pymilvus_insert_retry_after_takedown(up):
    """An insert applies but its reply is lost; the row is taken down; pymilvus resends the insert by itself.
    The row stays deleted, and a new insert of that key still works."""
    k = up()
    moderator, relay = k.client(1), Relay(k.gateways[0])
    create(moderator)
    seller = k.client(url="http://" + relay.address)
    seller.insert("c", [row(1)])
    relay.lose_reply(lambda: seller.insert("c", [row(2)], timeout=20), lambda: (time.sleep(1), take_down_once_listed(moderator, 2)))
    assert ids(moderator) == [1], "the resent insert brought back a row that was taken down"
    assert can_list_again(moderator, 2)


NODE_SELLER = """
const {MilvusClient} = require('@zilliz/milvus2-sdk-node');
const client = new MilvusClient({address: process.argv[1], logLevel: 'error'});
require('readline').createInterface({input: process.stdin}).on('line', key =>
  client.insert({collection_name: 'c', data: [{id: +key, vector: [1, 1, 0, 0]}]})
    .catch(() => {}).then(() => console.log('done')));
"""


def test_node_insert_retry_after_takedown(up):
    """The same with the Node SDK, and a takedown that comes within moments of the insert.
    The row stays deleted, and a new insert of that key still works."""
    folder = node_sdk()
    k = up()
    moderator, relay = k.client(1), Relay(k.gateways[0])
    create(moderator)
    seller = k.spawn(["node", "-e", NODE_SELLER, relay.address], cwd=folder, bufsize=0, stdin=subprocess.PIPE, stdout=subprocess.PIPE)

    def insert(key):
        seller.stdin.write(b"%d\n" % key)
        while select.select([seller.stdout], [], [], 30)[0] and seller.stdout.readline() not in (b"done\n", b""):
            pass

    insert(1)
    assert ids(moderator) == [1]
    for key in range(2, 7):
        relay.lose_reply(lambda: insert(key), lambda: (take_down_once_listed(moderator, key), time.sleep(0.5)))
    back = ids(moderator, among=range(2, 7))
    assert not back, f"resent inserts brought back {len(back)} of 5 rows that were taken down"
    assert can_list_again(moderator, 2)


def test_delete_retry_after_new_insert(up):
    """A delete applies but its reply is lost; the key is inserted anew; pymilvus resends the delete by itself.
    The new row survives, and a new delete of it still works."""
    k = up()
    seller, relay = k.client(1), Relay(k.gateways[0])
    create(seller)
    moderator = k.client(url="http://" + relay.address)
    moderator.insert("c", [row(1), row(2)])
    moderator.delete("c", ids=[1])

    def list_again():
        assert eventually(lambda: ids(seller) == []) and can_list_again(seller, 2)

    relay.lose_reply(lambda: moderator.delete("c", ids=[2], timeout=20), list_again)
    assert ids(seller) == [2], "the resent delete erased a later, acknowledged insert"
    assert eventually(lambda: seller.delete("c", ids=[2]) and ids(seller) == [], 10)


@pytest.mark.parametrize("api, pause", [("rest", 1), ("pymilvus", 33)])
def test_late_insert_from_paused_gateway(up, api, pause):
    """Inserts time out at a paused gateway, are sent through the other, and are taken down. The first wakes.
    The rows stay deleted."""
    k = up()
    a, b, keys = k.client(0), k.client(1), list(range(10, 40))
    create(a)
    send = {"rest": lambda key, wait: k.rest("entities/insert", {"collectionName": "c", "data": [row(key)]}, timeout=wait),
            "pymilvus": lambda key, wait: a.insert("c", [row(key)], timeout=wait)}[api]
    send(1, 8)
    k.signal("gateway-1", SIGSTOP)
    time.sleep(0.1)
    assert not any(attempt(send, key, 0.3) for key in keys)
    b.insert("c", [row(key) for key in keys])
    b.delete("c", ids=keys)
    assert ids(b) == [1]
    time.sleep(pause)
    k.signal("gateway-1", SIGCONT)
    assert eventually(lambda: send(2, 8))
    time.sleep(2)
    back = ids(b, among=keys)
    assert not back, f"{len(back)} of 30 rows that were taken down came back"


def test_identical_rows_can_be_inserted_again(up):
    """A script inserts rows, deletes one and inserts them again; then the whole script is run again.
    Nothing was retried, so every call succeeds. This passes today, and must survive the fixes above."""
    k = up()
    create(k.client())
    rows = [row(1), row(2)]
    for gateway in 0, 0, 1:
        client = k.client(gateway)
        for _ in range(2):
            client.insert("c", rows)
            assert ids(client) == [1, 2]
            client.delete("c", ids=[1])
            assert ids(client) == [2]
        client.close()


@bug(38)
def test_node_drops_two_indexes_at_once(up):
    """Promise.all([dropIndex(a), dropIndex(b)]) in the Node SDK sends two different calls with the same identifier
    and send time, as here. An index whose drop was acknowledged is gone."""
    k = up()
    client = k.client()
    schema = client.create_schema().add_field("id", DataType.INT64, is_primary=True).add_field("vector", DataType.FLOAT_VECTOR, dim=4)
    indexes = client.prepare_index_params()
    for name in "a", "b":
        schema.add_field(name, DataType.INT64)
        indexes.add_index(name, index_type="INVERTED", index_name=name)
    client.create_collection("c", schema=schema, num_shards=1)
    client.create_index("c", indexes)
    time.sleep(1)
    with grpc.insecure_channel(k.gateways[0], [("grpc.primary_user_agent", "grpc-node-js/1.14.0")]) as channel:
        node, now = milvus_pb2_grpc.MilvusServiceStub(channel), lambda: ("client-request-unixmsec", str(int(time.time() * 1000)))
        metadata = [("identifier", str(node.Connect(milvus.ConnectRequest(), metadata=[now()]).identifier)), now()]
        calls = {name: node.DropIndex.future(milvus.DropIndexRequest(collection_name="c", index_name=name), metadata=metadata) for name in "ab"}
        dropped = {name for name, call in calls.items() if call.result().code == 0}
    assert dropped, "set-up: both drops were refused"
    left = dropped & set(client.list_indexes("c"))
    assert not left, f"the drops of {sorted(dropped)} were acknowledged, and {sorted(left)} is still there"


def test_clock_jump(up):
    """Two stream nodes' clocks are a day ahead for one second, and then right again.
    Within 20 s, a takedown with a retry ID works, and a deleted key can be inserted anew."""
    k = up()
    client = k.client()
    create(client)
    client.insert("c", [row(key) for key in range(4)])

    def take_down(key):
        retry_id = f"tidewater-retry:{uuid.uuid4().hex}:{int(time.time() * 1000) + 60_000}"
        return client.delete("c", ids=[key], client_request_id=retry_id, timeout=8)

    def delete_and_insert(key):
        k.rest("entities/delete", {"collectionName": "c", "filter": f"id in [{key}]"})
        time.sleep(1)
        return client.insert("c", [row(key, edition=uuid.uuid4().hex)], timeout=8)

    assert take_down(0) and delete_and_insert(1)
    skewed = k.replicas()[:2]
    k.failpoint(skewed, "clock", "shift 24h")
    time.sleep(1)
    k.failpoint(skewed, "clock", "")
    works = {"takedown": eventually(lambda: take_down(2), 20), "insert": eventually(lambda: delete_and_insert(3), 5)}
    assert all(works.values()), f"with every clock right again, these work: {works}"
    assert ids(client) == [1, 3]


class Balancer:
    """A TCP load balancer. New connections go to `gateway`. Requests take `delay` seconds to cross it, and `losing` loses final replies."""

    def __init__(self, gateway):
        self.listener, self.gateway, self.sockets = socket.create_server(("127.0.0.1", 0)), gateway, []
        self.address, self.delay, self.losing = "127.0.0.1:%d" % self.listener.getsockname()[1], 0, False
        self.url = "http://" + self.address
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        while near := self.listener.accept()[0]:
            if far := attempt(socket.create_connection, self.gateway.split(":")):
                self.sockets += [near, far]
                for source, sink in (near, far), (far, near):
                    sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    pieces = queue.SimpleQueue()
                    for job in (self.read, source, pieces, source is near), (self.write, sink, pieces):
                        threading.Thread(target=attempt, args=job, daemon=True).start()

    def read(self, source, pieces, requests):
        challenges = ChallengeFilter()
        while data := source.recv(1 << 20):
            if not requests and self.losing:
                data = challenges.passing(data)
            pieces.put((time.monotonic() + self.delay * requests, data))

    def write(self, sink, pieces):
        while piece := pieces.get():
            time.sleep(max(piece[0] - time.monotonic(), 0))
            sink.sendall(piece[1])

    def cut(self):
        broken, self.sockets, self.losing, self.delay = self.sockets, [], False, 0
        for s in broken:
            attempt(s.shutdown, socket.SHUT_RDWR)

    def lose_reply(self, call, meanwhile):
        """Makes the call, withholds its final reply during `meanwhile`, then breaks the connection: the SDK resends."""
        self.losing = True
        pending = background(call)
        meanwhile()
        assert not pending.done(), "set-up: the call ended before its connection broke"
        self.cut()
        return pending.result()


@bug(21)
def test_resent_upsert_spares_a_later_upsert(up):
    """An upsert applies but its connection breaks before the reply. Another client reads the row and upserts a new price.
    pymilvus resends the first upsert by itself. The later, acknowledged price stands: a write applies once at most."""
    k = up()
    other, balancer = k.client(1), Balancer(k.gateways[0])
    create(other)
    seller = k.client(url=balancer.url)
    seller.upsert("c", [row(1, price=10)])
    price = lambda: other.query("c", "id == 1", ["price"], consistency_level="Strong")[0]["price"]

    def change_price():
        assert eventually(lambda: price() == 20, every=0.01), "set-up: the upsert did not apply"
        time.sleep(1)
        other.upsert("c", [row(1, price=30)])

    balancer.lose_reply(lambda: seller.upsert("c", [row(1, price=20)], timeout=20), change_price)
    assert price() == 30, "the resent upsert applied twice, and overwrote a later acknowledged one"


@bug(23)
@pytest.mark.parametrize("api", ["rest", "pymilvus"])
def test_abandoned_delete_from_paused_gateway(up, api):
    """Deletes of one key each time out at a paused gateway. The client deletes the keys in one call through the other gateway,
    and a second later they are inserted anew. The first gateway wakes. The new rows stay."""
    k = up()
    a, b, keys = k.client(0), k.client(1), list(range(10, 30))
    create(a)
    b.insert("c", [row(key) for key in [1, 2, *keys]])
    send = {"rest": lambda key, wait: k.rest("entities/delete", {"collectionName": "c", "filter": f"id in [{key}]"}, timeout=wait),
            "pymilvus": lambda key, wait: a.delete("c", ids=[key], timeout=wait)}[api]
    send(1, 8)
    k.signal("gateway-1", SIGSTOP)
    time.sleep(0.1)
    assert not any(attempt(send, key, 0.2) for key in keys), "set-up: a paused gateway answered"
    b.delete("c", ids=keys)
    time.sleep(1)
    b.insert("c", [row(key, edition=2) for key in keys])
    assert ids(b, among=keys) == keys, "set-up: no new insert"
    k.signal("gateway-1", SIGCONT)
    assert eventually(lambda: send(2, 8))
    time.sleep(2)
    lost = 20 - len(ids(b, among=keys))
    assert not lost, f"{lost} of 20 acknowledged rows were erased by deletes whose callers had left before the rows were sent"


class CallProxy(grpc.GenericRpcHandler):
    """An HTTP/2 proxy, as Envoy and nginx are. It keeps one connection to each gateway, and sends calls to number `turn`."""

    def __init__(self, gateways):
        self.channels, self.turn, self.fates = [grpc.insecure_channel(g) for g in gateways], 0, queue.SimpleQueue()
        self.server = grpc.server(ThreadPoolExecutor(16), handlers=[self], options=[
            ("grpc.http2.min_ping_interval_without_data_ms", 1000), ("grpc.http2.max_ping_strikes", 0), ("grpc.keepalive_permit_without_calls", 1)])
        self.address = "127.0.0.1:%d" % self.server.add_insecure_port("127.0.0.1:0")
        self.url = "http://" + self.address
        self.server.start()

    def service(self, details):
        def forward(request, context):
            headers = [h for h in details.invocation_metadata if h[0] != "user-agent"]
            left = context.time_remaining()
            fate = details.method.endswith(("Insert", "Upsert", "Delete", "DropCollection")) and attempt(self.fates.get_nowait)
            try:
                reply = self.channels[self.turn].unary_unary(details.method)(request, metadata=headers, timeout=left if left < 1e6 else None)
            except grpc.RpcError:
                if fate:  # The gateway challenged this attempt, so the fate is for the next.
                    self.fates.put(fate)
                raise
            if fate:
                context.abort(fate(), "upstream reset")
            return reply
        return grpc.unary_unary_rpc_method_handler(forward)

    def lose_reply(self, call, meanwhile, code=grpc.StatusCode.UNAVAILABLE):
        """Forwards the call, withholds its final reply during `meanwhile`, then fails that one call: the SDK resends."""
        applied, fail = threading.Event(), threading.Event()
        self.fates.put(lambda: (applied.set(), fail.wait(), code)[2])
        pending = background(call)
        try:
            assert applied.wait(20), "set-up: the call did not reach the proxy"
            meanwhile()
            assert not pending.done(), "set-up: the call ended before it was reset"
        finally:
            fail.set()
        return pending.result()


@pytest.fixture
def proxy():
    """Starts a CallProxy before the given cluster."""
    made = []
    yield lambda k: made.append(CallProxy(k.gateways)) or made[-1]
    for p in made:
        p.server.stop(0)
    for alias, _ in connections.list_connections():
        attempt(connections.disconnect, alias)


def orm(address):
    """Connects pymilvus's ORM, and returns the connection's alias."""
    connections.connect(alias := uuid.uuid4().hex, uri="http://" + address)
    return alias


def list_again(client, key):
    """Waits for a delete of the key to show, and then inserts it anew."""
    assert eventually(lambda: not ids(client, among=[key]), every=0.01), "set-up: the delete did not apply"
    assert eventually(lambda: client.insert("c", [row(key, edition=2)], timeout=8)) and ids(client, among=[key]), "set-up: no new insert"


@bug(26)
@pytest.mark.parametrize("sdk", ["client", "orm"])
def test_resent_delete_behind_http2_proxy(up, proxy, sdk):
    """Behind an HTTP/2 proxy, on a connection 11 s old, a delete applies and its call is reset (client) or fails as unavailable (orm).
    Meanwhile the key is inserted anew. pymilvus resends the delete. The new row stays."""
    k = up()
    seller, p = k.client(1), proxy(k)
    create(seller)
    seller.insert("c", [row(1), row(2)])
    if sdk == "client":
        client = k.client(url=p.url)
        delete, code = lambda key: client.delete("c", ids=[key], timeout=20), grpc.StatusCode.INTERNAL  # what RST_STREAM becomes
    else:
        collection = Collection("c", using=orm(p.address))
        delete, code = lambda key: collection.delete(f"id in [{key}]", timeout=20), grpc.StatusCode.UNAVAILABLE
    delete(1)
    time.sleep(11)
    p.lose_reply(lambda: delete(2), lambda: (time.sleep(1), list_again(seller, 2)), code)
    assert ids(seller) == [2], "the resent delete erased a later, acknowledged insert"


@bug(24)
@pytest.mark.parametrize("cause", ["own_size", "bulk_delete"])
def test_resent_delete_that_the_shard_has_forgotten(up, proxy, cause):
    """A delete applies, its reply is lost, one of its keys is inserted anew, and pymilvus connects again and resends it. Either it has
    230,000 keys itself, or it has one and somebody else deletes 230,000 other keys meanwhile. The new row stays."""
    k = up()
    seller, p, many = k.client(1), proxy(k), list(range(1000, 231_000))
    create(seller)
    moderator = k.client(url=p.url)
    moderator.insert("c", [row(2)])

    def meanwhile():
        assert eventually(lambda: ids(seller) == []), "set-up: the delete did not apply"
        if cause == "bulk_delete":
            k.rest("entities/delete", {"collectionName": "c", "filter": f"id in {many}"})
        list_again(seller, 2)

    p.lose_reply(lambda: moderator.delete("c", ids=[2] + many * (cause == "own_size"), timeout=30), meanwhile)
    assert ids(seller) == [2], "the resent delete erased a later, acknowledged insert"


@bug(25)
def test_resent_delete_racing_a_new_insert(up):
    """A delete applies and its connection breaks. While the gateway judges the resent delete, with query nodes that take 0.3 s
    to read, the key is inserted anew and acknowledged. The new row stays, since the delete has applied once already."""
    k = up()
    seller, balancer = k.client(1), Balancer(k.gateways[0])
    create(seller)
    seller.insert("c", [row(key) for key in range(100)])
    seller.flush("c")
    time.sleep(2)
    moderator, lost = k.client(url=balancer.url), []
    moderator.delete("c", ids=[99])
    for key in range(5):
        def meanwhile():
            assert eventually(lambda: not ids(seller, among=[key])), "set-up: the delete did not apply"
            time.sleep(0.5)
            k.failpoint(["query-1", "query-2"], "query/read", "sleep 300ms")
            body = json.dumps({"collectionName": "c", "data": [row(key, edition=2)]}).encode()
            inserts.append(background(lambda: time.sleep(0.15) or json.loads(k.http(k.urls[1] + "/v2/vectordb/entities/insert", body))))

        inserts = []
        balancer.lose_reply(lambda: moderator.delete("c", ids=[key], timeout=20), meanwhile)
        acknowledged = (inserts[0].result() or {}).get("code") == 0
        k.failpoint(["query-1", "query-2"], "query/read", "")
        lost += [key] * (acknowledged and not ids(seller, among=[key]))
    assert not lost, f"resent deletes that had applied before erased {len(lost)} of 5 later, acknowledged inserts"


def make_anew(client):
    """Waits for a drop of c to show, and then makes it again, with key 9."""
    assert eventually(lambda: not client.has_collection("c"), every=0.01), "set-up: the drop did not apply"
    create(client)
    client.insert("c", [row(9)])


def survived(client):
    return client.has_collection("c") and ids(client) == [9]


@bug(26)
def test_resent_drop_behind_http2_proxy(up, proxy):
    """Behind an HTTP/2 proxy that balances calls, the ORM's drop applies and its gateway dies before the reply. Another client
    makes the collection anew and fills it. pymilvus resends the drop, which reaches the other gateway. The new collection stays."""
    k = up()
    owner, p = k.client(1), proxy(k)
    create(owner)
    alias = orm(p.address)
    for p.turn in 1, 0:
        Collection("c", using=alias).insert([row(p.turn)])
    time.sleep(11)

    def meanwhile():
        k.kill("gateway-1")
        p.turn = 1
        make_anew(owner)

    p.lose_reply(lambda: utility.drop_collection("c", using=alias, timeout=30), meanwhile)
    assert survived(owner), "the resent drop destroyed the new collection"


@bug(35)
def test_resent_drop_after_many_drops(up):
    """A drop applies and its connection breaks. The collection is made anew and filled, and a clean-up job drops 260 other names.
    pymilvus resends the first drop. The new collection stays."""
    k = up()
    owner, balancer = k.client(1), Balancer(k.gateways[0])
    create(owner)
    admin = k.client(url=balancer.url)

    def meanwhile():
        make_anew(owner)
        for i in range(260):
            owner.drop_collection(f"scratch{i}")

    balancer.lose_reply(lambda: admin.drop_collection("c", timeout=30), meanwhile)
    assert survived(owner), "the resent drop destroyed the new collection"


@bug(36)
def test_resent_drop_with_a_wrong_clock(up):
    """The second gateway's wall clock is a minute fast. A drop applies through the first, whose connection breaks. The collection
    is made anew and filled. pymilvus resends the drop, and the load balancer picks the second gateway. The new collection stays."""
    k = up()
    k.failpoint(["gateway-2"], "clock", "shift 1m")
    owner, balancer = k.client(0), Balancer(k.gateways[0])
    create(owner)
    admin, balancer.gateway = k.client(url=balancer.url), k.gateways[1]
    balancer.lose_reply(lambda: admin.drop_collection("c", timeout=20), lambda: make_anew(owner))
    assert survived(owner), "the resent drop destroyed the new collection"


def take_down(client, key):
    assert eventually(lambda: ids(client, among=[key]), every=0), "set-up: the insert did not apply"
    client.delete("c", ids=[key])
    assert not ids(client, among=[key]), "set-up: the delete did not apply"


@bug(26)
def test_resent_insert_through_another_gateway(up, proxy):
    """Behind an HTTP/2 proxy that balances calls, the ORM's insert applies and its gateway dies before the reply. The row is
    taken down. pymilvus resends the insert, which reaches the other gateway. The row stays deleted."""
    k = up()
    moderator, p = k.client(1), proxy(k)
    create(moderator)
    seller = Collection("c", using=orm(p.address))
    for p.turn in 1, 0:
        seller.insert([row(p.turn)])
    time.sleep(11)

    def meanwhile():
        k.kill("gateway-1")
        p.turn = 1
        time.sleep(1)
        take_down(moderator, 2)

    p.lose_reply(lambda: seller.insert([row(2)], timeout=20), meanwhile)
    assert ids(moderator) == [0, 1], "the resent insert brought back a row that was taken down"


@bug(26)
@pytest.mark.parametrize("case", ["second_thread", "auto_ids"])
def test_resent_insert_after_a_reset_call(up, proxy, case):
    """Behind an HTTP/2 proxy, on a connection 11 s old, MilvusClient's insert applies and its call is reset. The row is taken down.
    Either another thread has written since, or the collection has auto IDs. pymilvus resends the insert. The row stays deleted."""
    k = up()
    moderator, p, auto = k.client(1), proxy(k), case == "auto_ids"
    moderator.create_collection("c", dimension=4, metric_type="L2", auto_id=auto)
    seller = k.client(url=p.url)
    insert = lambda tag: seller.insert("c", [{"vector": [tag, 1.0, 0.0, 0.0], "tag": tag, **({} if auto else {"id": tag})}], timeout=20)
    found = lambda: [r["id"] for r in moderator.query("c", "tag == 2", ["id"], consistency_level="Strong")]
    insert(1)
    time.sleep(11)

    def meanwhile():
        auto or insert(3)
        time.sleep(1)
        assert found(), "set-up: the insert did not apply"
        moderator.delete("c", ids=found())
        assert not found(), "set-up: the delete did not apply"

    p.lose_reply(lambda: insert(2), meanwhile, grpc.StatusCode.INTERNAL)
    assert not found(), "the resent insert brought back a row that was taken down"


@bug(27)
def test_first_attempt_overtaken_by_its_retry(up):
    """One gateway's messages take 170 ms to leave. An insert reaches it, the connection breaks, pymilvus resends it through the other
    gateway, and it is acknowledged. The row is then taken down at once. The first attempt does not bring it back."""
    k = up()
    moderator, back, played = k.client(1), [], 0
    create(moderator)
    balancers = [Balancer(k.gateways[0]) for _ in range(8)]
    sellers = [k.client(url=balancer.url) for balancer in balancers]
    time.sleep(11)
    for key, (seller, balancer) in enumerate(zip(sellers, balancers)):
        seller.insert("c", [row(1000 + key)])
        balancer.gateway = k.gateways[1]
        k.failpoint(["gateway-1"], "link/to/*", "sleep 170ms")
        threading.Timer(0.015, balancer.cut).start()
        if attempt(seller.insert, "c", [row(key)], timeout=8) and attempt(moderator.delete, "c", ids=[key], timeout=8):
            played += 1
            time.sleep(0.5)
            back += ids(moderator, among=[key])
        k.failpoint(["gateway-1"], "link/to/*", "")
        time.sleep(2)
    assert played >= 4, "set-up: the calls failed"
    assert not back, f"{len(back)} of {played} rows were back, after an acknowledged insert and then an acknowledged delete"


@bug(28)
@pytest.mark.parametrize("since", ["connect", "later"])
def test_timed_out_insert_on_a_slow_link(up, since):
    """A client's requests take 1.5 s to arrive, since before it connected or for the last few seconds. Its insert times out after
    0.3 s, is sent through the other gateway, and is taken down. Then the first attempt arrives. The row stays deleted."""
    k = up()
    other, balancer, back = k.client(1), Balancer(k.gateways[0]), []
    create(other)
    balancer.delay = 1.5 * (since == "connect")
    seller = k.client(url=balancer.url)
    seller.insert("c", [row(100)], timeout=20)
    time.sleep(11)
    balancer.delay = 1.5
    for key in range(101, 104):
        seller.insert("c", [row(key)], timeout=20)
    for key in range(3):
        assert not attempt(seller.insert, "c", [row(key)], timeout=0.3), "set-up: the link is not slow"
        other.insert("c", [row(key)])
        take_down(other, key)
        time.sleep(2)
        back += ids(other, among=[key])
    assert not back, f"{len(back)} of 3 rows that were taken down came back"


@bug(29)
def test_rest_insert_that_waited_in_a_load_balancer(up):
    """A TCP load balancer queues a REST insert until its client has hung up. The row is sent through the other gateway, and taken
    down. The balancer then opens a connection, delivers the request and passes on the close. The row stays deleted."""
    k = up()
    other, keys = k.client(1), list(range(10))
    create(other)
    k.rest("entities/insert", {"collectionName": "c", "data": [row(100)]})
    for key in keys:
        body = json.dumps({"collectionName": "c", "data": [row(key)]}).encode()
        queued = b"POST /v2/vectordb/entities/insert HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s" % (len(body), body)
        other.insert("c", [row(key)])
        take_down(other, key)
        time.sleep(0.5)
        with socket.create_connection(k.gateways[0].split(":")) as wire:
            wire.sendall(queued)
    time.sleep(1)
    back = ids(other, among=keys)
    assert not back, f"{len(back)} of 10 rows were brought back by requests whose client had hung up"


NODE_RETRYING_SELLER = """
const {MilvusClient} = require('@zilliz/milvus2-sdk-node');
const client = new MilvusClient({address: process.argv[1], logLevel: 'error'});
require('readline').createInterface({input: process.stdin}).on('line', key =>
  client.upsert({collection_name: 'c', data: [{id: +key, vector: [1, 1, 0, 0]}]})
    .catch(() => {}).then(() => console.log('done')));
"""


@bug(30)
def test_node_retry_while_log_clocks_are_set_back(up):
    """A Node upsert is lost on its way. A second later the row is taken down, and the SDK then resends the upsert through the other
    gateway. The row stays deleted, and so it does after the stream nodes' wall clocks have been set back by a minute."""
    folder = node_sdk()
    k = up()
    moderator = k.client(1)
    create(moderator)

    def comes_back(key):
        balancer = Balancer(k.gateways[0])
        seller = k.spawn(["node", "-e", NODE_RETRYING_SELLER, balancer.address], cwd=folder, bufsize=0, stdin=subprocess.PIPE, stdout=subprocess.PIPE)

        def upsert():
            seller.stdin.write(b"%d\n" % key)
            while select.select([seller.stdout], [], [], 30)[0] and seller.stdout.readline() not in (b"done\n", b""):
                pass

        upsert()
        time.sleep(0.5)
        balancer.delay, balancer.gateway = 60, k.gateways[1]
        balancer.lose_reply(upsert, lambda: (time.sleep(1), take_down(moderator, key), time.sleep(0.5)))
        return ids(moderator, among=[key])

    assert not comes_back(1), "set-up: the row came back with right clocks too"
    k.failpoint(k.streams, "clock", "shift -1m")
    time.sleep(8)
    assert not comes_back(2), "the resent upsert brought back a row that was taken down"


@bug(32)
def test_identical_upserts_resent_by_two_threads(up, proxy):
    """Two threads of one client upsert the same row, as when a message is delivered twice. Both apply, and the row is taken down.
    Then their calls fail as unavailable, 10 to 30 ms apart, and pymilvus resends both. The row stays deleted."""
    k = up()
    moderator, p, back = k.client(1), proxy(k), []
    create(moderator)
    for key, gap in enumerate([0.012, 0.016, 0.020, 0.024, 0.028]):
        seller, fail = Collection("c", using=orm(p.address)), threading.Event()
        for wait in 0, gap:
            p.fates.put(lambda wait=wait: (fail.wait(20), time.sleep(wait), grpc.StatusCode.UNAVAILABLE)[2])
        pending = [background(seller.upsert, [row(key)], timeout=20) for _ in range(2)]
        time.sleep(1)
        take_down(moderator, key)
        fail.set()
        [call.result() for call in pending]
        back += ids(moderator, among=[key])
    assert not back, f"{len(back)} of 5 rows that were taken down came back"


@bug(34)
def test_resent_insert_into_a_restored_collection(up):
    """An insert applies and its connection breaks. The row is taken down, and the collection is dropped and restored from an earlier
    backup. pymilvus resends the insert. The row stays deleted."""
    k = up()
    moderator, balancer = k.client(1), Balancer(k.gateways[0])
    create(moderator)
    seller = k.client(url=balancer.url)
    seller.insert("c", [row(1)])
    k.cli("backup", "c", k.dir / "backups")

    def meanwhile():
        take_down(moderator, 2)
        moderator.drop_collection("c")
        k.cli("restore", "c", k.dir / "backups")
        assert ids(moderator) == [1], "set-up: the restore is wrong"

    balancer.lose_reply(lambda: seller.insert("c", [row(2)], timeout=30), meanwhile)
    assert ids(moderator) == [1], "the resent insert brought back a row that was taken down"


@bug(33)
@pytest.mark.minutes(6)
@pytest.mark.cores(2)
def test_slow_resent_insert_five_minutes_after_takedown(up, proxy):
    """An insert with no timeout, as is pymilvus's default, applies, and a proxy sits on its reply. The row is taken down.
    After 305 s the proxy gives up, and pymilvus connects again and resends the insert. The row stays deleted. This takes 5 minutes."""
    k = up()
    moderator, p = k.client(1), proxy(k)
    create(moderator)
    seller = k.client(url=p.url)
    seller.insert("c", [row(1)])
    p.lose_reply(lambda: seller.insert("c", [row(2)]), lambda: (take_down(moderator, 2), time.sleep(305)))
    assert ids(moderator) == [1], "the resent insert brought back a row that was taken down"


ASYNC_MODERATOR = """
import asyncio, sys
from pymilvus import AsyncMilvusClient
async def main():
    await AsyncMilvusClient(sys.argv[1]).delete("c", ids=[1])
    print("confirmed")
asyncio.run(main())
"""


def pymilvus_3_0_2():
    """The environment of a process that uses that version. Tests that run side by side install it once."""
    folder = os.path.join(os.environ["REGRESSION_CACHE"], "pymilvus-3.0.2")
    install = [sys.executable, "-m", "pip", "install", "--no-deps", "--target", folder, "pymilvus==3.0.2", "orjson"]
    with open(folder + ".lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not os.path.isdir(folder) and not attempt(subprocess.run, install, check=True, capture_output=True, timeout=120):
            pytest.skip("pip could not install pymilvus 3.0.2")
    return dict(os.environ, PYTHONPATH=folder)


@bug(39)
def test_async_takedown_with_pymilvus_3_0_2(up):
    """With no fault, a script takes a row down with AsyncMilvusClient of pymilvus 3.0.2, the version that the documents name.
    The seller lists it again, and the script is run again. Nothing was retried, so the second takedown succeeds too."""
    environment, k = pymilvus_3_0_2(), up()
    seller = k.client(1)
    create(seller)
    for edition in 1, 2:
        assert eventually(lambda: seller.insert("c", [row(1, edition=edition)])), "set-up: no insert"
        done = subprocess.run([sys.executable, "-c", ASYNC_MODERATOR, k.urls[0]], env=environment,
                              capture_output=True, text=True, timeout=60)
        assert "confirmed" in done.stdout or edition == 2, f"set-up: {done.stderr}"
        assert "confirmed" in done.stdout and not ids(seller), f"the row is still on sale: {done.stderr.splitlines()[-1:]}"


@bug(97)
@pytest.mark.parametrize("second", ["upsert", "delete"])
def test_retry_id_that_is_used_for_another_write(up, second):
    """An application makes one retry ID for a job, and passes it to both of the job's calls. That is its mistake, but a call that
    is acknowledged has taken effect: the second is applied, or else refused."""
    client = up().client()
    create(client)
    client.insert("c", [row(0)])
    once = {"client_request_id": f"tidewater-retry:{uuid.uuid4().hex}:{int(time.time() * 1000) + 60_000}"}
    client.upsert("c", [row(1)], **once)
    if second == "upsert":
        reply = attempt(client.upsert, "c", [row(2), row(3)], **once)
        assert not reply or ids(client) == [0, 1, 2, 3], f"the reply was {reply}, but the keys are {ids(client)}"
    else:
        reply = attempt(client.delete, "c", ids=[0], **once)
        assert not reply or ids(client) == [1], f"the reply was {reply}, but the keys are {ids(client)}"


def lag(stub, name):
    """How many seconds before a write was sent it is stamped."""
    sent, reply = time.time(), stub.Upsert(upsert_request(0, name=name), timeout=10)
    assert reply.status.code == 0, f"set-up: {reply.status.reason}"
    return sent - (reply.timestamp >> 18) / 1000


def pause_the_majority(k):
    """Makes twelve collections of one shard. Pauses two of the three stream nodes for 5 s, one just after the other, and wakes them
    in the same order. Repeats that until some collection's timestamps are behind, or six times, and returns the worst one's name.
    No clock is ever wrong."""
    client, stub, names = k.client(), stub_of(k), [f"c{i}" for i in range(12)]
    for name in names:
        create(client, name)
    for _ in range(6):
        second, first, _ = sorted(k.streams, key=lambda node: -len(k.status(node).get("leader_of", [])))
        k.signal(first, SIGSTOP)
        time.sleep(0.25)
        k.signal(second, SIGSTOP)
        time.sleep(5)
        k.signal(first, SIGCONT)
        time.sleep(1.5)
        k.signal(second, SIGCONT)
        time.sleep(1)
        behind, name = max((lag(stub, name), name) for name in names)
        if behind > 2:
            break
    return name


@bug(107)
def test_timestamps_after_a_pause_of_the_majority(up):
    """Two replicas of a shard are paused for 5 s. Ten seconds after all are well again, writes and snapshots are within a second of the
    wall clock (P9, P17, P23)."""
    k = up(gateways=1)
    name, stub = pause_the_majority(k), stub_of(k)
    time.sleep(10)
    write = lag(stub, name)
    sent, reply = time.time(), stub.Query(milvus_pb2.QueryRequest(collection_name=name, expr="id == 0", consistency_level="Strong"), timeout=8)
    assert reply.status.code == 0, f"set-up: {reply.status.reason}"
    read = sent - (reply.session_ts >> 18) / 1000
    assert write < 1 and read < 1, f"a write is stamped {write:.1f} s before it was sent, and a strong query's snapshot is {read:.1f} s old"


def delayed_insert_undoes_a_takedown(k, name):
    """Has a proxy hold a REST insert for 2 s, in the middle of which its key is taken down. Returns whether the row is back."""
    k.rest("entities/insert", body := {"collectionName": name, "data": [row(7)]})
    sent = {"client-request-unixmsec": str(int(time.time() * 1000))}
    time.sleep(1)
    k.rest("entities/delete", {"collectionName": name, "filter": "id == 7"})
    time.sleep(1)
    attempt(k.rest, "entities/insert", body, headers=sent)
    return 7 in live_keys(k, name)


@bug(107)
def test_delayed_insert_after_a_pause_of_the_majority(up):
    """Two replicas of a shard are paused for 5 s. When all is well again, a REST insert that gives its send time is held up for 2 s, and its
    key is taken down meanwhile. The insert is refused, as it is in a cluster that was never paused (P42)."""
    k = up(gateways=1)
    create(k.client())
    assert not delayed_insert_undoes_a_takedown(k, "c"), "set-up: the insert was not refused even before the pause"
    name = pause_the_majority(k)
    time.sleep(5)
    assert not delayed_insert_undoes_a_takedown(k, name), "an insert that was sent a second before a takedown brought the row back"


@bug(31)
def test_expired_retry_id_after_a_start_with_a_slow_clock(up):
    """An insert with a retry ID applies, the row is taken down, and the ID expires. After an outage of a few seconds, one replica
    starts while its clock is ten minutes slow. The clock is put right at once, and that replica is elected. A late attempt
    with the same ID then arrives. The write applies once at most, so the row stays deleted.
    The simulator finds this too: -run TestZones -seed 73000451 -seeds 1, and -run TestStagedInserts -seed 75002165 -seeds 1."""
    k = up()
    client = k.client()
    create(client)
    retry_id = f"tidewater-retry:{uuid.uuid4().hex}:{int(time.time() * 1000) + 3000}"
    send = lambda: client.insert("c", [row(1)], client_request_id=retry_id, timeout=8)
    send()
    client.delete("c", ids=[1])
    time.sleep(5)
    client.insert("c", [row(2, padding="x" * 20_000)])  # so that the log is soon trimmed
    client.flush("c", timeout=30)
    time.sleep(8)
    attempt(send)
    assert ids(client) == [2], "set-up: the late attempt applied with no fault"

    slow, *others = k.replicas()
    k.failpoint(others, "log/write", "sleep 1m")
    attempt(client.delete, "c", ids=[3], timeout=1)  # Only the leader logs it, and after a restart only the longest log can be elected.
    for node in others:
        k.kill(node)
    k.failpoint([slow], "clock", "shift -10m")
    k.failpoint([slow], "stream/replica", "panic c")  # restarts the replica, as a new process would, but keeps the shift
    time.sleep(0.1)
    k.failpoint([slow], "stream/replica", "")
    time.sleep(4)
    k.failpoint([slow], "clock", "")
    for node in others:
        k.start(node)
    assert k.replicas()[0] == slow, "set-up: another replica was elected"
    assert rows_within(client, 10) == [2]
    attempt(send)
    assert ids(client) == [2], "the insert applied a second time, after its expiry, and the deleted row is back"


class HoldingRelay:
    """Stands before a gateway like a load balancer. It can stall, lose a reply, or keep a request while its client's connection breaks."""

    def __init__(self, gateway):
        self.listener, self.connections, self.deaf = socket.create_server(("127.0.0.1", 0)), [], []
        self.url = "http://127.0.0.1:%d" % self.listener.getsockname()[1]
        threading.Thread(target=self.accept, args=[gateway.split(":")], daemon=True).start()

    def accept(self, gateway):
        while near := self.listener.accept()[0]:
            far, flowing = socket.create_connection(gateway), threading.Event()
            flowing.set()
            self.connections.append((near, flowing))
            for ends in (near, far), (far, near):
                threading.Thread(target=attempt, args=(self.pump, *ends, flowing), daemon=True).start()

    def pump(self, source, sink, flowing):
        sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        challenges = ChallengeFilter()
        while data := source.recv(1 << 20):
            flowing.wait()
            sink.sendall(challenges.passing(data) if sink in self.deaf else data)
        time.sleep(0.2)
        if sink not in self.deaf:
            sink.shutdown(socket.SHUT_RDWR)

    @contextmanager
    def stalled(self, seconds):
        """Holds all traffic for that long in all, and for at least the body of the `with`."""
        end = time.monotonic() + seconds
        for _, flowing in self.connections:
            flowing.clear()
        yield
        time.sleep(max(0, end - time.monotonic()))
        for _, flowing in self.connections:
            flowing.set()

    def lose_reply(self, call, meanwhile):
        """Makes the call, withholds its final reply during `meanwhile`, then breaks the connection, so that the SDK resends it."""
        self.deaf = [near for near, _ in self.connections]
        with ThreadPoolExecutor() as pool:
            pending = pool.submit(attempt, call)
            meanwhile()
            assert not pending.done(), "set-up: the call ended before its connection broke"
            for near in self.deaf:
                attempt(near.shutdown, socket.SHUT_RDWR)

    def strand_first_attempt(self, call):
        """Makes the call, holds its request and breaks the client's connection, so that the SDK resends it.
        Returns the call's result, and a function that delivers the first attempt."""
        stuck, self.connections = self.connections, []
        for _, flowing in stuck:
            flowing.clear()
        with ThreadPoolExecutor() as pool:
            pending = pool.submit(attempt, call)
            time.sleep(0.5)
            for near, _ in stuck:
                attempt(near.shutdown, socket.SHUT_RDWR)
        return pending.result(), lambda: [flowing.set() for _, flowing in stuck]


@bug(22)
def test_stale_attempt_spares_a_later_upsert(up):
    """P8, P14. An upsert is stuck on its way and its connection breaks. pymilvus resends it by itself, and the call returns success.
    The same client then upserts a new price, which is acknowledged too. A second later the first attempt arrives, with its old send time.
    The two calls did not overlap, so the second price stands."""
    k = up()
    create(reader := k.client(1))
    relay = HoldingRelay(k.gateways[0])
    seller = k.client(url=relay.url)
    seller.upsert("c", [row(1, price=10)])
    price = lambda: reader.query("c", "id == 1", ["price"], consistency_level="Strong")[0]["price"]
    acknowledged, deliver = relay.strand_first_attempt(lambda: seller.upsert("c", [row(1, price=20)], timeout=20))
    assert acknowledged and price() == 20, "set-up: the retry failed"
    seller.upsert("c", [row(1, price=30)])
    assert price() == 30, "set-up: the second upsert did not apply"
    time.sleep(1)
    deliver()
    time.sleep(1)
    assert price() == 30, "an acknowledged upsert was overwritten by an attempt at a call that had returned before it began"


@bug(28)
def test_second_delayed_insert_spares_a_takedown(up):
    """P42. A pymilvus client's link stalls for 1.3 s during an insert. It is well again, as prompt reads show, and some seconds later
    it stalls for as long during another. That row is meanwhile inserted through the other gateway, and taken down. The late insert bears its
    true send time, and does not bring the row back: any insert fails if a key is deleted while it is held up for over 200 ms."""
    k = up()
    create(moderator := k.client(1))
    relay = HoldingRelay(k.gateways[0])
    seller = k.client(url=relay.url)
    seller.insert("c", [row(100)])
    time.sleep(11)  # the connection is no longer new

    def insert_late(key, meanwhile):
        with ThreadPoolExecutor() as pool, relay.stalled(1.3):
            pending = pool.submit(attempt, seller.insert, "c", [row(key)], timeout=8)
            time.sleep(0.9)
            meanwhile()
            assert not pending.done(), "set-up: the insert was not held up"

    insert_late(1, lambda: None)
    for _ in range(10):
        assert ids(seller, among=[100]) == [100], "set-up: the link is not well"
        time.sleep(0.3)
    insert_late(2, lambda: (moderator.insert("c", [row(2)]), moderator.delete("c", ids=[2])))
    assert not ids(moderator, among=[2]), "an insert that arrived 1.3 s late brought back a row that was taken down"


@bug(30)
@pytest.mark.parametrize("write", ["insert", "delete"])
def test_retry_across_a_restart_that_corrects_the_clocks(up, write):
    """P41, P44. The stream nodes' clocks are two minutes slow. A write's reply is lost, and another client undoes the write. The stream nodes and
    the gateway restart with their clocks right, and pymilvus resends the write by itself. The other client's write stands."""
    k = up()
    k.failpoint(k.streams, "clock", "shift -2m")
    create(other := k.client(1))
    relay = HoldingRelay(k.gateways[0])
    seller = k.client(url=relay.url)
    seller.insert("c", [row(1)] if write == "delete" else [row(2)])
    live = lambda: bool(ids(other, among=[1]))

    def undo_and_restart():
        assert eventually(lambda: live() == (write == "insert"), 3), "set-up: the write did not apply"
        time.sleep(1)
        other.delete("c", ids=[1]) if write == "insert" else other.insert("c", [row(1)])
        for step in k.kill, k.start:
            for node in *k.streams, "gateway-1":
                step(node)
        assert eventually(lambda: k.status("gateway-1")["ready"] and live() == (write == "delete"), 15), "set-up: the restart failed"

    relay.lose_reply(lambda: seller.insert("c", [row(1)], timeout=30) if write == "insert" else seller.delete("c", ids=[1], timeout=30), undo_and_restart)
    assert live() == (write == "delete"), f"the resent {write} undid a later, acknowledged write"


@bug(37)
@pytest.mark.parametrize("write", ["insert", "delete"])
def test_applied_write_is_not_reported_as_refused(up, write):
    """P5. A write applies, but its reply is lost. pymilvus resends it by itself, through a gateway that has been cut off from the logs.
    The call may succeed, or end with an unknown outcome. It does not say "refused", which means that nothing was applied."""
    k = up()
    create(other := k.client(1))
    relay = HoldingRelay(k.gateways[0])
    seller, errors = k.client(url=relay.url), []
    seller.insert("c", [row(1)] if write == "delete" else [row(2)])
    applied = lambda: bool(ids(other, among=[1])) == (write == "insert")

    def call():
        try:
            seller.insert("c", [row(1)], timeout=30) if write == "insert" else seller.delete("c", ids=[1], timeout=30)
        except Exception as error:
            errors.append(getattr(error, "message", str(error)))

    def cut_off():
        assert eventually(applied, 3), "set-up: the write did not apply"
        for direction in "to", "from":
            k.failpoint(["gateway-1"], f"link/{direction}/*", "fail")
        time.sleep(2)

    relay.lose_reply(call, cut_off)
    assert applied(), "set-up: the write was undone"
    assert not any(error.startswith("refused") for error in errors), f"the {write} had applied, and its caller was told: {errors[0]}"


@bug(40, case="undated")
@pytest.mark.parametrize("request_is", ["undated", "dated"])
def test_rest_insert_held_by_a_proxy_that_stays_connected(up, request_is):
    """A proxy holds a REST insert while its row is taken down, then delivers it and reads the reply. The row stays deleted.
    No server can do that unless the request has a send time, since it otherwise equals a new listing."""
    k = up()
    create(other := k.client(1))
    other.insert("c", [row(1)])
    k.rest("entities/insert", {"collectionName": "c", "data": [row(100)]})
    headers = {"client-request-unixmsec": str(int(time.time() * 1000))} if request_is == "dated" else {}
    time.sleep(1)
    take_down(other, 1)
    attempt(k.rest, "entities/insert", {"collectionName": "c", "data": [row(1)]}, headers=headers)
    assert not ids(other, among=[1]), "an insert that was held in a proxy brought back a row that was taken down"


@bug(124)
def test_resent_insert_into_a_collection_that_was_made_anew(up):
    """An insert applies and its connection breaks. The row is taken down, and the collection is dropped and created again.
    pymilvus resends the insert. The row stays deleted."""
    k = up()
    moderator, balancer = k.client(1), Balancer(k.gateways[0])
    create(moderator)
    seller = k.client(url=balancer.url)
    seller.insert("c", [row(1)])

    def meanwhile():
        take_down(moderator, 2)
        moderator.drop_collection("c")
        create(moderator)

    balancer.lose_reply(lambda: seller.insert("c", [row(2)], timeout=30), meanwhile)
    assert not ids(moderator), "the resent insert brought back a row that was taken down"


class LosingProxy(CallProxy):
    """Fails an upsert that has a fate without forwarding it."""

    def service(self, details):
        fate = details.method.endswith("Upsert") and attempt(self.fates.get_nowait)
        if not fate:
            return super().service(details)
        return grpc.unary_unary_rpc_method_handler(lambda _, context: context.abort(fate(), "no upstream"))


@bug(32)
def test_identical_upserts_that_two_threads_lost(up):
    """Two threads of one client upsert the same row, and a proxy holds both calls while the row is taken down. It then fails them
    10 to 30 ms apart, and pymilvus resends both. The row stays deleted."""
    k = up()
    moderator, p, back = k.client(1), LosingProxy(k.gateways), []
    create(moderator)
    for key, gap in enumerate([0.016, 0.020, 0.024]):
        moderator.insert("c", [row(key, edition=0)])
        seller, fail = Collection("c", using=orm(p.address)), threading.Event()
        for wait in 0, gap:
            p.fates.put(lambda wait=wait: (fail.wait(20), time.sleep(wait), grpc.StatusCode.UNAVAILABLE)[2])
        pending = [background(seller.upsert, [row(key)], timeout=20) for _ in range(2)]
        time.sleep(1)
        take_down(moderator, key)
        fail.set()
        [call.result() for call in pending]
        back += ids(moderator, among=[key])
    p.server.stop(0)
    assert not back, f"{len(back)} of 3 rows that were taken down came back"


@bug(32)
def test_identical_deletes_resent_by_two_threads(up, proxy):
    """Two threads of one client delete the same row, and both replies are lost. The row is listed again. The second
    thread resends its delete while the first sleeps between two later rounds of its challenge. The row stays."""
    k = up()
    seller, p, erased = k.client(1), proxy(k), []
    create(seller)
    for key, gap in enumerate([0.6, 2]):
        seller.insert("c", [row(key, edition=0)])
        moderator, applied, fail = Collection("c", using=orm(p.address)), threading.Semaphore(0), threading.Event()
        for wait in 0, gap:
            p.fates.put(lambda wait=wait: (applied.release(), fail.wait(20), time.sleep(wait), grpc.StatusCode.UNAVAILABLE)[3])
        pending = [background(moderator.delete, f"id in [{key}]", timeout=60) for _ in range(2)]
        assert all(applied.acquire(timeout=20) for _ in pending), "set-up: the calls did not reach the proxy"
        seller.insert("c", [row(key, edition=1)])
        fail.set()
        [call.result() for call in pending]
        erased += [] if ids(seller, among=[key]) else [key]
    assert not erased, f"{len(erased)} of 2 rows that were listed again are gone"


class TwinProxy(CallProxy):
    """Fails two upserts when told to, having forwarded both or neither. It passes on the second retry 15 ms after
    the first was answered. It then holds up the first one's next attempt for 1.5 s, or ends that call."""

    def __init__(self, gateways, applied, returns):
        self.applied, self.returns, self.attempts = applied, returns, itertools.count()
        self.held, self.fail, self.answered = threading.Semaphore(0), threading.Event(), threading.Event()
        super().__init__(gateways)

    def service(self, details):
        forward = super().service(details)
        if not details.method.endswith("Upsert"):
            return forward

        def play(request, context):
            n = next(self.attempts)
            if n < 2:
                self.applied and forward.unary_unary(request, context)
                self.held.release()
                self.fail.wait(20)
                context.abort(grpc.StatusCode.UNAVAILABLE, "upstream reset")
            if n == 3:
                self.answered.wait(20)
                time.sleep(0.015)
            if n == 4:
                time.sleep(1.5) if self.returns else context.abort(grpc.StatusCode.DEADLINE_EXCEEDED, "upstream timed out")
            try:
                return forward.unary_unary(request, context)
            finally:
                self.answered.set()
        return grpc.unary_unary_rpc_method_handler(play)


@pytest.mark.parametrize("first", [pytest.param("is slow", marks=bug(32)), pytest.param("never returns", marks=bug(127))])
def test_retry_that_arrives_when_a_challenged_twin_is_due(up, first):
    """Two threads of one client resend the same upsert after its row was taken down. The second arrives just when the first would
    return if it were new. Either both had applied and the first is slow, or neither had and it never returns. The row stays deleted."""
    k = up()
    moderator, back = k.client(1), []
    create(moderator)
    for key in range(2):
        p, pending = TwinProxy(k.gateways, first == "is slow", first == "is slow"), []
        moderator.insert("c", [row(key, edition=0)])
        seller = Collection("c", using=(alias := orm(p.address)))
        for _ in range(2):
            pending.append(background(seller.upsert, [row(key)], timeout=10))
            assert p.held.acquire(timeout=20), "set-up: the call did not reach the proxy"
        time.sleep(1)
        take_down(moderator, key)
        p.fail.set()
        [call.result() for call in pending]
        back += ids(moderator, among=[key])
        connections.disconnect(alias)
        p.server.stop(0)
    assert not back, f"{len(back)} of 2 rows that were taken down came back"


@bug(128)
def test_async_takedown_behind_a_proxy_that_replaces_the_user_agent(up, proxy):
    """With no fault, a script takes a row down with AsyncMilvusClient, the seller lists it again, and the script is run again. It succeeds."""
    k = up()
    seller, p = k.client(1), proxy(k)
    create(seller)
    for edition in 1, 2:
        seller.insert("c", [row(1, edition=edition)])
        done = subprocess.run([sys.executable, "-c", ASYNC_MODERATOR, p.url], capture_output=True, text=True, timeout=60)
        assert "confirmed" in done.stdout or edition == 2, f"set-up: {done.stderr}"
        assert not ids(seller), "the second takedown failed"


@bug(39)
def test_async_takedown_that_is_taken_for_a_retry_raises_an_error(up, proxy):
    """As above, with pymilvus 3.0.2, which does not read a delete's Status. A takedown that fails raises an error that says what to do (bug 128)."""
    environment, k = pymilvus_3_0_2(), up()
    seller, p = k.client(1), proxy(k)
    create(seller)
    for edition in 1, 2:
        seller.insert("c", [row(1, edition=edition)])
        done = subprocess.run([sys.executable, "-c", ASYNC_MODERATOR, p.url], env=environment, capture_output=True, text=True, timeout=60)
        assert "confirmed" in done.stdout or edition == 2, f"set-up: {done.stderr}"
        assert not ("confirmed" in done.stdout and ids(seller)), "the takedown was confirmed, and the row is still on sale"
        assert "confirmed" in done.stdout or "x-user-agent" in done.stderr, f"the error does not say what to do: {done.stderr.splitlines()[-1:]}"


class AgentProxy(CallProxy):
    """Passes its clients' user agent on as x-user-agent."""

    def service(self, details):
        headers = [("x-user-agent" if name == "user-agent" else name, value) for name, value in details.invocation_metadata]
        return super().service(types.SimpleNamespace(method=details.method, invocation_metadata=headers))


@bug(39)
def test_async_takedown_behind_a_proxy_that_forwards_the_user_agent(up):
    """As above, but the proxy says what its client's user agent was. The second takedown succeeds (bug 128)."""
    k = up()
    seller, p = k.client(1), AgentProxy(k.gateways)
    create(seller)
    for edition in 1, 2:
        seller.insert("c", [row(1, edition=edition)])
        done = subprocess.run([sys.executable, "-c", ASYNC_MODERATOR, p.url], capture_output=True, text=True, timeout=60)
        assert "confirmed" in done.stdout and not ids(seller), f"takedown {edition} failed: {done.stderr.splitlines()[-1:]}"
    p.server.stop(0)


class ImpatientProxy(CallProxy):
    """Fails the first delete when told to, and turns to the second gateway. The first never hears of that."""

    def __init__(self, gateways):
        self.give_up, self.first = threading.Event(), None
        super().__init__(gateways)

    def service(self, details):
        if self.first or not details.method.endswith("Delete"):
            return super().service(details)

        def forward(request, context):
            headers = [h for h in details.invocation_metadata if h[0] != "user-agent"]
            self.first = self.channels[0].unary_unary(details.method).future(request, metadata=headers)
            self.give_up.wait(20)
            self.turn = 1
            context.abort(grpc.StatusCode.INTERNAL, "upstream timed out")
        return grpc.unary_unary_rpc_method_handler(forward)


@bug(146)
def test_delete_by_filter_that_outlives_its_retry(up):
    """A gateway is paused while the scan of a delete by filter keeps failing. pymilvus resends the delete through the other gateway,
    and then lists a row that matches. The first gateway wakes. The new row stays."""
    k = up()
    seller, p = k.client(1), ImpatientProxy(k.gateways)
    create(seller)
    seller.insert("c", [row(1, shop=7)])
    seller.flush("c", timeout=30)
    # The scan needs a query node only once a later view has released the row from the log and from the gateway's mirror.
    assert eventually(lambda: not any(metric(k, node, "tidewater_stream_backlog_bytes") for node in k.streams)), "set-up: the log is not trimmed"
    moderator = k.client(url=p.url)
    assert ids(moderator) == [1]
    k.failpoint(["query-1", "query-2"], "query/read", "fail")
    shopper = k.client(0)
    assert eventually(lambda: attempt(shopper.query, "c", filter="shop == 7", timeout=0.5) is None), "set-up: the gateway answers without a query node"
    pending = background(moderator.delete, "c", filter="shop == 7")
    time.sleep(0.3)
    k.signal("gateway-1", SIGSTOP)
    assert not p.first.done(), "set-up: the first attempt did not wait for its scan"
    k.failpoint(["query-1", "query-2"], "query/read", "")
    p.give_up.set()
    assert pending.result() is not None and not ids(seller), "set-up: the retry did not apply"
    seller.insert("c", [row(1, shop=7, edition=2)])
    k.signal("gateway-1", SIGCONT)
    assert eventually(p.first.done), "set-up: the first attempt did not end"
    p.server.stop(0)
    assert ids(seller) == [1], "the delete's first attempt erased a row that was listed after the call had returned"


@bug(195)
@pytest.mark.parametrize("key", [1, 2])
def test_delete_by_filter_that_outlives_a_quick_retry(up, key):
    """A gateway cannot reach the query nodes, so the scan of a delete by filter is held up. A proxy gives up after 40 ms, and pymilvus resends
    the delete through the other gateway. It then lists the same key again, or another that matches, and the links heal. The new row stays."""
    k = up()
    seller, p = k.client(1), ImpatientProxy(k.gateways)
    create(seller)
    seller.insert("c", [row(1, shop=7)])
    seller.flush("c", timeout=30)
    assert eventually(lambda: not any(metric(k, node, "tidewater_stream_backlog_bytes") for node in k.streams)), "set-up: the log is not trimmed"
    moderator, shopper = k.client(url=p.url), k.client(0)
    assert ids(moderator) == ids(seller) == [1]

    def cut(action):
        for point in "detour", *(f"link/to/{k.nodes[node]['addr']}" for node in ("query-1", "query-2")):
            k.failpoint(["gateway-1"], point, action)
    k.failpoint(["query-1", "query-2"], "query/read", "fail")
    assert eventually(lambda: attempt(shopper.query, "c", filter="shop == 7", timeout=0.5) is None), "set-up: the gateway answers without a query node"
    k.failpoint(["query-1", "query-2"], "query/read", "")
    assert ids(shopper) == [1]
    cut("fail")
    pending = background(moderator.delete, "c", filter="shop == 7")
    while not (p.first or pending.done()):
        time.sleep(0.001)
    time.sleep(0.04)
    p.give_up.set()
    assert pending.result() is not None and not ids(seller), "set-up: the retry did not apply"
    seller.insert("c", [row(key, shop=7, edition=2)])
    restarts = lambda: metric(k, "gateway-1", "tidewater_read_restarts_total")
    before = restarts()
    k.failpoint(["query-1", "query-2"], "query/read", "fail")
    cut("")
    assert eventually(lambda: restarts() > before or p.first.done()), "set-up: the scan did not start again at a newer snapshot"
    k.failpoint(["query-1", "query-2"], "query/read", "")
    assert eventually(p.first.done), "set-up: the first attempt did not end"
    p.server.stop(0)
    assert ids(seller) == [key], "the delete's first attempt erased a row that was listed after the call had returned"


@bug(138)
def test_retry_by_a_client_that_stalled(up, proxy, monkeypatch):
    """An insert with a timeout applies, its row is taken down, and its reply is lost. The client's process stalls for 20 s
    in the sleep before its retry. The row stays deleted."""
    k = up()
    moderator, p = k.client(1), proxy(k)
    create(moderator)
    seller, stalls = k.client(url=p.url), [20]
    seller.insert("c", [row(1)])
    clock = types.SimpleNamespace(**{**vars(time), "sleep": lambda seconds: time.sleep(stalls.pop() if stalls else seconds)})
    monkeypatch.setattr("pymilvus.decorators.time", clock)
    p.lose_reply(lambda: seller.insert("c", [row(2)], timeout=3), lambda: take_down(moderator, 2), grpc.StatusCode.INTERNAL)
    assert not stalls, "set-up: the client did not stall"
    assert ids(moderator) == [1], "the resent insert brought back a row that was taken down"
