"""Each kind of write meets each kind of change of definition."""
import itertools
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from pymilvus import DataType

from conftest import attempt, bug, eventually, ids, row
from scenarios import rest_call, s3  # noqa: F401
from test_clients_finds import retry_id
from test_market_finds import FORWARD, after, rest_connection, sent_to_a_paused_gateway
from test_one_node_cut_off import cut, own_mount
from test_retries import Relay

NOON = "2090-01-01T12:00:00"


def create_listings(client, name, **properties):
    schema = client.create_schema(enable_dynamic_field=True).add_field("id", DataType.INT64, is_primary=True)
    schema.add_field("vector", DataType.FLOAT_VECTOR, dim=4).add_field("ends", DataType.TIMESTAMPTZ, nullable=True)
    schema.add_field("title", DataType.VARCHAR, max_length=8, nullable=True)
    schema.add_field("bids", DataType.ARRAY, element_type=DataType.INT64, max_capacity=4096, nullable=True)
    client.create_collection(name, schema=schema, num_shards=2, consistency_level="Strong", properties=properties, timeout=60)


def add_field(client, name, field="stock"):
    client.add_collection_field(name, field_name=field, data_type=DataType.INT64, nullable=True)


# Each is given a client, the alias that the writes use, and its collection.
CHANGES = {
    "field": lambda client, _, name: add_field(client, name),
    "lower_limit": lambda client, _, name: client.alter_collection_field(name, "title", {"max_length": 2}),
    "higher_limit": lambda client, _, name: client.alter_collection_field(name, "title", {"max_length": 99}),
    "zone": lambda client, _, name: client.alter_collection_properties(name, {"timezone": "America/Bogota"}),
    "ttl": lambda client, _, name: client.alter_collection_properties(name, {"ttl_field": "ends"}),
    "partition": lambda client, _, name: (client.drop_partition(name, "sale"), client.create_partition(name, "sale")),
    "bans": lambda client, _, name: client.alter_collection_properties(name, {"tidewater.deletes_are_bans": "true"}),
    "forward": lambda client, _, name: client.alter_collection_properties(name, {FORWARD: "forward_next"}),
    "switch": lambda client, alias, _: client.alter_alias("switch_next", alias),
    "rename": lambda client, _, name: client.rename_collection(name, "renamed"),
}
# Each is given a key of its own, whose row exists.
WRITES = {
    "upsert": lambda key: ("entities/upsert", {"data": [row(key, stock=5, ends=NOON, title="lamp")]}),
    "long_upsert": lambda key: ("entities/upsert", {"data": [row(key, title="writing desk")]}),
    "insert_in_partition": lambda key: ("entities/insert", {"data": [row(key, stock=5)], "partitionName": "sale"}),
    "edit": lambda key: ("entities/upsert", {"data": [{"id": key, "stock": 6, "ends": NOON}], "partialUpdate": True}),
    "delete": lambda key: ("entities/delete", {"filter": f"id in [{key}]"}),
    "delete_by_filter": lambda key: ("entities/delete", {"filter": f"id == {key} and stock == 0"}),
    "ban_by_filter": lambda key: ("bans/create", {"filter": f"id == {key} and ends == ISO '{NOON}'", "reason": "fake"}),
}


@pytest.mark.parametrize("fault", ["paused", "cut-off"])
@pytest.mark.parametrize("layout", ["local", "remote"])
@bug(401)
def test_every_write_after_every_change(up, layout, fault):
    """The second gateway misses the changes. Each write through it does just what its twin does through the first."""
    k = up(**{"read-replica": layout})
    unmount, client, others = own_mount(k, "gateway-2"), k.client(0), [node for node in k.nodes if node != "gateway-2"]
    keys = {pair: key for key, pair in enumerate(itertools.product(WRITES, (0, 1)))}
    for name in [f"{change}_own" for change in CHANGES] + ["forward_next", "switch_next"]:
        create_listings(client, name), client.create_partition(name, "sale")
        client.insert(name, [row(key, stock=0, ends=NOON + "Z") for key in keys.values()])
    for change in CHANGES:
        client.create_alias(f"{change}_own", change)
        assert rest_call(k, "entities/get", 1, collectionName=change, id=[0])["code"] == 0, "set-up: the second gateway does not answer"

    def send(change, write, gateway):
        path, body = WRITES[write](keys[write, gateway])
        deadline = time.monotonic() + 30
        while (reply := rest_call(k, path, gateway, collectionName=change, **body))["code"] == 2 and time.monotonic() < deadline:
            time.sleep(0.01)  # It was refused as unavailable.
        replies[change, write, gateway] = reply
        return reply["code"]

    def state(change, key):
        rows = client.query(change, f"id == {key}", ["stock", "ends", "title"])
        probes[change, key] = rest_call(k, "entities/upsert", collectionName=change, data=[row(key)])
        banned = probes[change, key]["code"]
        return [{**found, "id": 0} for found in rows], banned, change == "forward" and key in ids(client, "forward_next")

    pairs, replies, probes = list(itertools.product(CHANGES, WRITES)), {}, {}
    unmount()
    k.signal("gateway-2", signal.SIGSTOP) if fault == "paused" else cut(k, "gateway-2", others)
    with ThreadPoolExecutor(len(pairs)) as pool:
        try:
            list(pool.map(lambda change: CHANGES[change](client, change, f"{change}_own"), CHANGES))
            late = {pair: pool.submit(send, *pair, 1) for pair in pairs}
            time.sleep(0.1)
        finally:
            k.signal("gateway-2", signal.SIGCONT) if fault == "paused" else cut(k, "gateway-2", others, "")
            time.sleep(0.3)  # It decodes the writes before it can read the catalog.
            (k.dir / "mount-gateway-2").symlink_to(k.dir / "store")
    wrong = {}
    for change, write in pairs:
        wanted = send(change, write, 0), state(change, keys[write, 0])
        got = late[change, write].result(), state(change, keys[write, 1])
        if got != wanted:
            wrong[change, write] = f"{got}, not {wanted}, after the reply {replies[change, write, 1]}, and the probes {[probes[change, keys[write, n]] for n in (1, 0)]}"
    assert not wrong, f"writes through a gateway that had missed a change differ from their twins: {wrong}"


@pytest.mark.parametrize("layout", ["local", "remote"])
@bug(401)
def test_steady_writers_through_changes(s3, up, layout):  # noqa: F811
    """No call fails, no append applies twice, and each delete counts its rows. Every write spans both shards."""
    k = up(store=s3.url, **{"read-replica": layout})
    client, stop, sdk = k.client(0), threading.Event(), k.client(1)
    create_listings(client, "c")
    client.insert("c", [row(key, bids=[]) for key in range(8)])
    s3.delay, fields = 0.01, {f"f{n}": 1 for n in range(8)}

    def append(call, turn):
        call("entities/upsert", data=[{"id": key, "bids": [turn]} for key in range(8)], partialUpdate=True, fieldOps=[{"fieldName": "bids", "op": "ARRAY_APPEND"}])

    def list_and_delete(call, turn):
        call("entities/insert", data=[row(1000 + 8 * turn + i, batch=turn, **fields) for i in range(8)])
        count = call("entities/delete", filter=f"batch == {turn}")["deleteCount"]
        assert count == 8, f"a delete of 8 rows counted {count}"

    def upsert(_, turn):
        sdk.upsert("c", [row(key, turn=turn) for key in range(100, 108)])

    def keep_on(work, gateway):
        connection, turns = rest_connection(k, gateway), 0

        def call(path, **body):
            reply = connection(path, collectionName="c", **body)
            assert reply["code"] == 0, f"{work.__name__} failed: {reply}"
            return reply["data"]
        while not stop.wait(0.002) and turns < 4096:
            work(call, turns)
            turns += 1
        return turns

    with ThreadPoolExecutor(3) as pool:
        writers = [pool.submit(keep_on, work, n % 2) for n, work in enumerate([append, list_and_delete, upsert])]
        try:
            for n, field in enumerate(fields):
                add_field(client, "c", field), client.create_partition("c", field), client.drop_partition("c", field)
                client.alter_collection_properties("c", {"timezone": ["Asia/Tokyo", "UTC"][n % 2]})
                client.alter_collection_properties("c", {"collection.ttl.seconds": 3600 + n})
        finally:
            stop.set()
    turns = [writer.result() for writer in writers]
    assert min(turns) > 5, "set-up: a writer hardly ran"
    for found in client.query("c", "id < 8", ["bids"]):
        assert list(found["bids"]) == list(range(turns[0])), f"an append was lost or repeated: {found}"


@bug(402)
def test_switch_whose_caller_fails_half_way(up):
    """The name works as soon as the move is published."""
    k = up()
    client = k.client(0)
    create_listings(client, "v1"), create_listings(client, "v2"), client.create_alias("v1", "c")
    k.failpoint(["gateway-1"], "move/published", "fail")
    assert rest_call(k, "aliases/alter", collectionName="v2", aliasName="c")["code"], "set-up: the switch finished"
    k.kill("gateway-1")
    other = k.client(1)
    assert attempt(other.insert, "c", [row(1)]) and ids(other, "v2") == [1], "the name does not lead to its new holder"


@bug(404)
def test_change_of_ttl_whose_caller_fails_half_way(up):
    """A read finishes the change."""
    k = up()
    client = k.client(0)
    create_listings(client, "c", ttl_field="ends")
    client.insert("c", [row(1, ends=after(-5)), row(2, ends=after(3600))])
    k.failpoint(["gateway-1"], "ttl/ending", "fail")
    assert rest_call(k, "collections/drop_properties", collectionName="c", propertyKeys=["ttl_field"])["code"], "set-up: the change finished"
    k.kill("gateway-1")
    assert attempt(ids, k.client(1)) == [2], "reads do not show just the row that had not expired"


@pytest.mark.parametrize("partial", [False, True], ids=["upsert", "edit"])
@bug(412)
def test_resent_write_of_a_field_that_has_since_been_declared(up, partial):
    k = up()
    admin, relay = k.client(1), Relay(k.gateways[0])
    create_listings(admin, "c")
    caller = k.client(url="http://" + relay.address)
    caller.upsert("c", [row(1, stock=1)])
    stock = lambda: admin.query("c", "id == 1", ["stock"])[0]["stock"]

    def meanwhile():
        assert eventually(lambda: stock() == 2), "set-up: the first attempt did not apply"
        add_field(admin, "c")
        admin.upsert("c", [row(1, stock=9)])
        time.sleep(0.5)
    relay.lose_reply(lambda: caller.upsert("c", [row(1, stock=2)], partial_update=partial), meanwhile)
    assert stock() == 9, "the resent call undid a later, acknowledged upsert"


@pytest.mark.parametrize("case", ["relisting", "repeat"])
def test_new_write_of_a_field_that_has_since_been_declared(up, case):
    k = up()
    admin, caller = k.client(1), k.client(0)
    create_listings(admin, "c")
    caller.upsert("c", [row(1, stock=1)])
    admin.delete("c", ids=[1]), add_field(admin, "c")
    time.sleep(0.5)
    assert attempt(caller.upsert, "c", [row(1, stock=1 if case == "repeat" else 2)]) and ids(admin) == [1], "a new call was taken for a retry"


def switch_at_a_stalled_gateway(k, options):
    admin, caller = k.client(0), k.client(1)
    create_listings(admin, "a"), create_listings(caller, "b")
    switch = lambda: caller.alter_alias("b", "c", timeout=20, **options())
    outcome = sent_to_a_paused_gateway(k, lambda: admin.create_alias("a", "c"), switch, wait=0.5)
    assert outcome is True, f"a new call was taken for a retry: {outcome}"


@bug(474)
def test_pymilvus_switch_that_waits_for_a_stalled_gateway(up):
    switch_at_a_stalled_gateway(up(), dict)


@bug(474)
def test_switch_with_a_retry_id_that_waits_for_a_stalled_gateway(up):
    switch_at_a_stalled_gateway(up(), lambda: {"client_request_id": retry_id()})
