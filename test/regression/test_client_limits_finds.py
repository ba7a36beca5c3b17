"""Variations that the allowances for the SDKs leave wrong."""
import socket
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from pymilvus import DataType

from conftest import attempt, bug, create, eventually, ids, row
from scenarios import bare_schema
from test_clients_finds import Program, create_from, stored
from test_every_client import start
from test_retries import Relay
from test_sdk_filters import keys_of, with_string_keys
from test_sdk_finds import add_field, prices, run_in


@pytest.mark.parametrize("key", ["a', 'b", "x'] or id != '' or id in ['y", "a','b"], ids=["spaced", "whole-filter", "control"])
@bug(655)
def test_takedown_of_a_live_key_with_other_quoted_text(up, key):
    """The takedown may be refused, but must remove no other row."""
    client = with_string_keys(up(gateways=1), keys := sorted(["a", "b", key]))
    confirmed = attempt(client.delete, "c", ids=[key])
    assert keys_of(client) == (["a", "b"] if confirmed else keys), f"the takedown of {key} gave {confirmed}, and left {keys_of(client)}"


@pytest.mark.parametrize("sdk, key", [("pymilvus", 'b" and id > "y'), ("node", "b' && id > 'y"), ("node", "b and id > y")], ids=["pymilvus", "node", "control"])
@bug(656)
def test_iterator_whose_page_ends_with_a_key_that_has_quotes(up, sdk, key):
    client = with_string_keys(k := up(gateways=1), keys := ["a", key, "c", "d", "z"])
    if sdk == "node":
        found = Program(k, "node").reply("queryIterator", batchSize=2, output_fields=["id"]).get("result")
    else:
        pages = client.query_iterator("c", 2)
        found = attempt(lambda: [r for page in iter(pages.next, []) for r in page])
    failed, got = found is None and ("'" in key or '"' in key), [r["id"] for r in found or []]
    assert failed or got == keys, f"of {keys}, the iterator gave {got} and no error"


@pytest.mark.parametrize("sdk", ["oldgo", pytest.param("pymilvus-2.4.15", id="control")])
@bug(657)
def test_earlier_go_sdk_reads_a_null_as_null_or_fails(up, sdk):
    admin = (k := up(gateways=1)).client()
    create_from(admin, bare_schema(admin, 4).add_field("price", DataType.INT64, nullable=True))
    admin.insert("c", [row(1, price=None), row(2, price=5)])
    reply = start(k, sdk, k.gateways[0])("query", "c", where="id > 0")
    found = [r.get("price") for r in reply.get("result", [])]
    assert "refused" in reply.get("error", "") or found == [None, 5], f"the prices null and 5 were read as {reply}"


@pytest.mark.parametrize("version, kind", [("2.5.18", "TIMESTAMPTZ"), ("2.4.15", "GEOMETRY"), pytest.param("2.5.18", "INT64", id="control")])
@bug(658)
def test_takedown_by_an_older_pymilvus_beside_a_newer_type(up, version, kind):
    create(admin := (k := up(gateways=1)).client())
    admin.insert("c", [row(1)])
    admin.add_collection_field("c", field_name="f", data_type=DataType[kind], nullable=True)
    error = run_in(k, version, "attempt(delete)")
    assert not ids(admin), f"a delete by ids left its row: {error}"


@pytest.mark.parametrize("of", ["database", "index", "with-bans", "control"])
@bug(659)
def test_resent_change_of_a_property_of_a_database_or_an_index(up, of):
    """The control changes a property of the collection."""
    admin, relay = (k := up(gateways=1)).client(), Relay(k.gateways[0])
    create(caller := k.client(url="http://" + relay.address))
    admin.create_database("d")
    name, first, later = ("database.max.collections", "5", "9") if of == "database" else ("mmap.enabled", "true", "false")
    alter, describe = {
        "database": (lambda c, v: c.alter_database_properties("d", {name: v}), lambda: admin.describe_database("d")),
        "index": (lambda c, v: c.alter_index_properties("c", "vector", {name: v}), lambda: admin.describe_index("c", "vector")),
        "with-bans": (lambda c, v: c.alter_collection_properties("c", {name: v, "tidewater.deletes_are_bans": "true"}),
                      lambda: admin.describe_collection("c")["properties"]),
        "control": (lambda c, v: c.alter_collection_properties("c", {name: v}), lambda: admin.describe_collection("c")["properties"]),
    }[of]

    def meanwhile():
        assert eventually(lambda: describe()[name] == first), "set-up: the first attempt did not apply"
        time.sleep(0.5)
        alter(admin, later)
        assert describe()[name] == later, "set-up: the later change did not apply"
        time.sleep(0.5)

    relay.lose_reply(lambda: alter(caller, first), meanwhile)
    assert describe()[name] == later, f"the resent call put {name} back from {later} to {describe()[name]}"


@pytest.mark.parametrize("version", ["2.4.15", pytest.param("2.5.18", id="control")])
@bug(660)
def test_price_is_put_back_after_a_leftover_retry_id_has_expired(up, version):
    create(admin := (k := up(gateways=1)).client())
    error = run_in(k, version, "put(6); put(7, **once(3)); time.sleep(3.5); put(8); attempt(put, price=7); attempt(put, price=7)")
    assert prices(admin) == [7], f"two plain upserts, with no fault, left the price {prices(admin)}: {error}"


@pytest.mark.parametrize("version", ["2.4.15", pytest.param("2.5.18", id="control")])
@bug(661)
def test_takedown_by_filter_that_follows_a_conditional_write(up, version):
    create(admin := (k := up(gateways=1)).client())
    admin.insert("c", [row(1)])
    snapshot = admin.search("c", [row(1)["vector"]], consistency_level="Strong").get_session_ts()
    error = run_in(k, version, f"put(client_request_id='if_unchanged_since:{snapshot}'); attempt(lambda: c.delete('c', filter='price == 1'))")
    assert not ids(admin), f"a plain delete by filter left the row that its own client had written: {error}"


@pytest.mark.parametrize("case", ["after-an-iterator", "control"])
@bug(662)
def test_node_pages_by_hand_after_an_iterator_with_a_limit(up, case):
    create(admin := (k := up(gateways=1)).client())
    admin.insert("c", [row(key) for key in (10, 20, 30, 40)])
    node = Program(k, "node")
    if case != "control":
        assert len(node("queryIterator", batchSize=2, limit=2, output_fields=["id"])) == 2, "set-up: the iterator did not end at its limit"
    admin.insert("c", [row(25)])
    reply = node.reply("query", filter="id > 20", limit=2, output_fields=["id"])
    assert [r["id"] for r in reply.get("result", {}).get("data", [])] == ["25", "30"], f"a plain query ended with {reply}"


@pytest.mark.parametrize("version", ["2.5.18", "2.6.2", pytest.param("2.4.15", id="control")])
@bug(663)
def test_older_pymilvus_reads_a_null_array_in_a_search(up, version):
    admin = (k := up(gateways=1)).client()
    create_from(admin, bare_schema(admin, 4).add_field("sizes", DataType.ARRAY, element_type=DataType.INT64, max_capacity=9, nullable=True))
    admin.insert("c", [row(1, sizes=None), row(2, sizes=[5])])
    reply = start(k, "pymilvus-" + version, k.gateways[0])("search", "c", where="id > 0")
    assert [r["sizes"] for r in reply.get("result", [])] == [None, [5]], f"the arrays null and [5] were read as {reply}"


@pytest.mark.parametrize("field", [pytest.param("sizes", id="raw"), pytest.param("longs", id="control")])
@bug(664)
def test_own_client_writes_an_array_that_is_given_as_raw_json(up, field):
    """The program gives most fields as json.RawMessage, but decodes the control's first."""
    admin = (k := up(gateways=1)).client()
    create_from(admin, bare_schema(admin, 4).add_field(field, DataType.ARRAY, element_type=DataType.INT64, max_capacity=9))
    reply = start(k, "own", k.gateways[0])("insert", "c", rows=[row(1, **{field: [42]})])
    refused = field == "sizes" and "refused" in reply.get("error", "")
    assert refused or list(stored(admin, 1)[field]) == [42], f"a write of [42] was acknowledged, and stored {stored(admin, 1)[field]}"


@pytest.mark.parametrize("millis, lost", [(400, True), (2000, True), (2000, False)], ids=["short-timeout", "called-again", "control"])
@bug(665)
def test_go_sdk_writes_an_added_field_after_a_call_has_timed_out(up, millis, lost):
    """The reply that tells of the new schema is lost. The application then writes the same row again, unless its timeout is short, and a new one."""
    admin, relay = (k := up(gateways=1)).client(), Relay(k.gateways[0])
    create_from(admin, bare_schema(admin, 4))
    (program := Program(k, "gosdk", relay.address))("query", fields=["id"])
    add_field(admin, "stock")
    relay.mute = lost
    assert ("error" in program.reply("upsert", row=row(1, stock=5), millis=millis)) == lost, "set-up: the first call did not end as planned"
    for s in list(relay.sockets):
        attempt(s.shutdown, socket.SHUT_RDWR)
    relay.mute = False
    assert eventually(lambda: "result" in program.reply("query", fields=["id"])), "set-up: the client did not connect again"
    for key in [2] if millis < 500 else [1, 2]:
        program("upsert", row=row(key, stock=5))
    assert stored(admin, 2)["stock"] == 5, f"a later write with stock 5 was acknowledged, and stored {stored(admin, 2)['stock']}"


@pytest.mark.parametrize("version", ["2.4.15", "2.6.2"])
@bug(658)
def test_older_pymilvus_writes_and_gets_a_newer_type(up, version):
    admin = (k := up(gateways=1)).client()
    values = {"TIMESTAMPTZ": "2030-01-01T00:00:00Z"} | ({"GEOMETRY": "POINT (1 2)"} if version == "2.4.15" else {})
    schema = bare_schema(admin, 4)
    for kind in values:
        schema.add_field(kind, DataType[kind], nullable=True)
    create_from(admin, schema, consistency_level="Strong")
    read = run_in(k, version, f"c.upsert('c', [{row(1, **values)}]); got = c.get('c', [1])[0]; print([got[f] for f in {list(values)}])")
    assert read == str(list(values.values())), f"{values} was read back as {read}"


@bug(657)
def test_earlier_go_sdk_is_refused_a_null_string(up):
    admin = (k := up(gateways=1)).client()
    create_from(admin, bare_schema(admin, 4).add_field("note", DataType.VARCHAR, max_length=9, nullable=True).add_field("at", DataType.TIMESTAMPTZ))
    admin.insert("c", [row(key, note=note, at="2030-01-01T00:00:00Z") for key, note in [(1, None), (2, "a")]])
    program = start(k, "oldgo", k.gateways[0])
    reply = program("query", "c", where="id > 0")
    assert "has nulls" in reply.get("error", ""), f"a null string was read as {reply}"
    reply = program("query", "c", where="note is not null")
    assert [(r["note"], r["at"]) for r in reply.get("result", [])] == [("a", "2030-01-01T00:00:00Z")], f"the other row was read as {reply}"


@pytest.mark.parametrize("case", ["unrelated-change", "later-drop"])
@bug(720)
def test_resent_change_of_where_takedowns_are_forwarded(up, case):
    admin, relay, name = (k := up(gateways=1)).client(), Relay(k.gateways[0]), "tidewater.forward_takedowns_to"
    create(caller := k.client(url="http://" + relay.address))
    admin.create_collection("next", 4)

    def successor():
        return admin.describe_collection("c")["properties"].get(name)

    def drop():
        assert eventually(successor), "set-up: the first attempt did not apply"
        admin.drop_collection_properties("c", [name])

    if case == "later-drop":
        relay.lose_reply(lambda: caller.alter_collection_properties("c", {name: "next"}), drop)
        assert not successor(), "the resent call undid a later drop of the property"
        return
    with ThreadPoolExecutor(1) as pool:
        run = pool.submit(lambda: [(caller.alter_collection_properties("c", {name: "next"}), caller.drop_collection_properties("c", [name]))
                                   for _ in range(5)])
        while not run.done():
            admin.alter_collection_properties("c", {"mmap.enabled": "true"})
    assert not run.exception(), f"a change of another property refused the call: {run.exception()}"
