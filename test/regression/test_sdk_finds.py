"""Calls that the allowances for the SDKs must leave right."""
import subprocess
import time

import pytest
from pymilvus import DataType

from conftest import attempt, bug, create, eventually, ids, row
from scenarios import bare_schema
from test_clients_finds import Program, create_from, retry_id, stored
from test_older_sdks import python_with
from test_retries import Relay

PRELUDE = """
import sys, time, uuid, pymilvus
c = pymilvus.MilvusClient(sys.argv[1])
def once(life=60):
    now = int(time.time() * 1000)
    return {"client_request_id": f"tidewater-retry:{uuid.uuid4().hex}:{now + life * 1000}:{now}"}
def put(price=1, **o): c.upsert("c", [{"id": 1, "vector": [1.0, 0, 0, 0], "price": price}], **o)
def delete(**o): c.delete("c", ids=[1], **o)
def attempt(call, **o):
    try: call(**o)
    except Exception as error: print(error)
"""


def run_in(k, version, calls):
    done = subprocess.run([python_with(version), "-c", PRELUDE + calls, k.urls[0]], capture_output=True, text=True, timeout=60, check=False)
    assert done.returncode == 0, f"set-up: {done.stderr[-500:]}"
    return done.stdout.strip()


def prices(client):
    return [r["price"] for r in client.query("c", "id > 0", ["price"], consistency_level="Strong")]


def add_field(client, name):
    client.add_collection_field("c", field_name=name, data_type=DataType.INT64, nullable=True)


@pytest.mark.parametrize("case", ["relisting", "upsert", "edit", "control"])
@bug(550)
def test_java_repeats_a_write_after_a_field_is_added(up, case):
    """Java lists a deleted key again, or puts a price back, as its first call since a field was added. The control adds none."""
    create(admin := (k := up(gateways=1)).client())
    java, write = Program(k, "java"), "edit" if case == "edit" else "upsert"
    admin.insert("c", [row(1)])
    for price in 1, 2:
        java(write, rows=[row(1, price=price)])
    if case in ("relisting", "control"):
        admin.delete("c", ids=[1])
    if case != "control":
        add_field(admin, "stock")
    time.sleep(1)
    reply = java.reply(write, rows=[row(1, price=1)])
    assert "result" in reply and prices(admin) == [1], f"a new call, with no fault, ended with {reply}"


RETRY_ID_CASES = {
    "repeated-delete": ("put(**once()); d = once(); delete(**d); put(2, **once()); attempt(delete, **d)", [2]),
    "late-upsert": ("put(**once()); u = once(); time.sleep(1); delete(**once()); attempt(put, price=2, **u)", []),
    "expired-upsert": ("u = once(1); time.sleep(4); attempt(put, **u)", []),
    "control": ("put(**once()); delete(**once()); put(2, **once())", [2]),
}


@pytest.mark.parametrize("version, case", [
    *(pytest.param("2.4.15", case, marks=bug(551)) for case in RETRY_ID_CASES),
    pytest.param("2.5.18", "late-upsert", marks=bug(552)), pytest.param("2.6.2", "late-upsert", marks=bug(552), id="control")])
def test_retry_ids_bind_an_older_pymilvus(up, version, case):
    """A write with a retry ID applies once, not after its expiry, and not over a takedown that followed the ID's making."""
    calls, want = RETRY_ID_CASES[case]
    create(admin := (k := up(gateways=1)).client())
    run_in(k, version, calls)
    assert prices(admin) == want, f"the live rows' prices are {prices(admin)}, not {want}"


@pytest.mark.parametrize("version", ["2.4.15", pytest.param("2.5.18", id="control")])
@bug(551)
def test_takedown_that_follows_a_conditional_write(up, version):
    create(admin := (k := up(gateways=1)).client())
    admin.insert("c", [row(1)])
    snapshot = admin.search("c", [row(1)["vector"]], consistency_level="Strong").get_session_ts()
    error = run_in(k, version, f"put(client_request_id='if_unchanged_since:{snapshot}'); attempt(delete)")
    assert not ids(admin), f"a plain delete left its row: {error}"


@pytest.mark.parametrize("change", ["timezone", "field-declared", "partition-released", "partition-made-again", "unrelated-field", "control"])
@bug(553)
def test_iterator_across_other_changes_of_definition(up, change):
    """An iterator gives its snapshot's rows or fails. A field that only shares its name with a string in the filter does not fail it."""
    admin = up(gateways=1).client()
    schema = admin.create_schema(enable_dynamic_field=True).add_field("id", DataType.INT64, is_primary=True)
    create_from(admin, schema.add_field("vector", DataType.FLOAT_VECTOR, dim=4).add_field("ends", DataType.TIMESTAMPTZ))
    admin.create_partition("c", "uk")
    admin.insert("c", rows := [row(key, ends="2030-01-01T12:00:00Z", price=key, state="stock") for key in range(10)], partition_name="uk")
    where = "ends < ISO '2030-01-01T15:00:00' and state == 'stock'"
    pages = admin.query_iterator("c", 3, filter=where, output_fields=["*"], partition_names=["uk"] if change == "partition-made-again" else None)
    found = list(pages.next())
    if change == "timezone":
        admin.alter_collection_properties("c", {"timezone": "Asia/Tokyo"})
    elif "field" in change:
        add_field(admin, "price" if change == "field-declared" else "stock")
    elif change == "partition-released":
        admin.release_partitions("c", ["uk"])
    elif change == "partition-made-again":  # The rows move out first, so none is deleted.
        admin.upsert("c", rows, partition_name="_default")
        admin.drop_partition("c", "uk")
        admin.create_partition("c", "uk")
        admin.upsert("c", rows, partition_name="uk")
    while page := attempt(pages.next):
        found += page
    failed, got = page is None and change not in ("unrelated-field", "control"), [r.get("price") for r in found]
    assert failed or got == list(range(10)), f"of the prices 0 to 9 the iterator gave {got}, and {'an' if page is None else 'no'} error"


@pytest.mark.parametrize("identified", [pytest.param(True, id="retry-id"), pytest.param(False, id="plain")])
@pytest.mark.parametrize("field", ["price", pytest.param("stock", id="control")])
@bug(554)
def test_resent_insert_with_auto_ids_after_a_field_is_declared(up, field, identified):
    admin, relay = (k := up()).client(1), Relay(k.gateways[0])
    admin.create_collection("c", dimension=4, auto_id=True)
    caller = k.client(url="http://" + relay.address)
    insert = lambda price: caller.insert("c", [{"vector": [1, 0, 0, 0], "price": price}], **{"client_request_id": retry_id()} if identified else {})
    insert(1)

    def meanwhile():
        assert eventually(lambda: len(ids(admin)) == 2), "set-up: the first attempt did not apply"
        add_field(admin, field)

    relay.lose_reply(lambda: insert(2), meanwhile)
    assert len(ids(admin)) == 2, f"two inserts of one row each stored {ids(admin)}"


@pytest.mark.parametrize("sdk, then", [
    *(pytest.param(*case, marks=bug(555)) for case in [("pymilvus", "lifted"), ("node", "deleted-again"), ("node", "control")]),
    pytest.param("java", "relisted", marks=bug(568)), pytest.param("java", "relisted-one-of-two", marks=bug(555))])
def test_resent_delete_that_is_a_ban(up, sdk, then):
    """A delete bans a key, and its reply is lost. Its retry undoes neither a lift nor a relisting, and succeeds if the row is gone."""
    admin, relay, replies = (k := up()).client(1), Relay(k.gateways[0]), []
    create(admin)
    admin.alter_collection_properties("c", {"tidewater.deletes_are_bans": "true"})
    admin.insert("c", [row(1)])
    caller = k.client(url="http://" + relay.address) if sdk == "pymilvus" else Program(k, sdk, relay.address)
    op = "deleteEntities" if sdk == "node" else "delete"
    delete = lambda where: caller.delete("c", filter=where) if sdk == "pymilvus" else caller.reply(op, filter=where)
    delete("id in [99]")

    def meanwhile():
        assert eventually(lambda: not ids(admin)), "set-up: the delete did not apply"
        time.sleep(0.5)
        if then != "control":
            bans = k.rest("bans/get", {"collectionName": "c", "id": [1]})["data"]
            k.rest("bans/lift", {"collectionName": "c", "id": [1], "banIds": [ban["banId"] for ban in bans], "reason": "a mistake"})
        if then not in ("lifted", "control"):
            admin.insert("c", [row(1, edition=2)])
        if then == "deleted-again":
            admin.delete("c", ids=[1, 2])
        time.sleep(0.5)

    relay.lose_reply(lambda: replies.append(delete("id in [1, 3]" if then == "relisted-one-of-two" else "id in [1]")), meanwhile)
    if then == "lifted":
        assert attempt(admin.insert, "c", [row(1, edition=2)]), "the resent delete banned the key again, after its lift was acknowledged"
    elif "relisted" in then:
        assert ids(admin) == [1], "the resent delete erased a later, acknowledged insert"
    else:
        assert replies[0]["result"]["status"]["code"] == 0, f"the row is gone, and its delete ended with {replies[0]['result']['status']['reason']}"


@pytest.mark.parametrize("name, first, later", [("timezone", "Asia/Tokyo", "Europe/London"), ("allow_insert_auto_id", "true", "false"),
                                                pytest.param("collection.ttl.seconds", "100", "9999", id="control")])
@bug(556)
def test_resent_change_of_a_property(up, name, first, later):
    admin, relay = (k := up()).client(1), Relay(k.gateways[0])
    create(caller := k.client(url="http://" + relay.address))
    value = lambda: admin.describe_collection("c")["properties"].get(name)

    def meanwhile():
        assert eventually(lambda: value() == first), "set-up: the first attempt did not apply"
        time.sleep(0.5)
        admin.alter_collection_properties("c", {name: later})
        time.sleep(0.5)

    relay.lose_reply(lambda: caller.alter_collection_properties("c", {name: first}), meanwhile)
    assert value() == later, f"the resent call put {name} back from {later} to {value()}"


@pytest.mark.parametrize("offset", [2, pytest.param(0, id="control")])
@bug(557)
def test_node_query_iterator_with_an_offset_and_string_keys(up, offset):
    admin, keys = (k := up(gateways=1)).client(), [f"k{n}" for n in range(10)]
    admin.create_collection("c", dimension=4, id_type="string", max_length=9)
    admin.insert("c", [{**row(1), "id": key} for key in keys])
    reply = Program(k, "node").reply("queryIterator", batchSize=2, offset=offset, output_fields=["id"])
    found = [r["id"] for r in reply.get("result", [])]
    assert offset and "error" in reply or found == keys[offset:], f"of the keys k0 to k9, the iterator gave {found} and no error"


@pytest.mark.parametrize("version, kind, value", [
    ("2.4.15", "INT64", None), ("2.4.15", "JSON", None), ("2.5.18", "TIMESTAMPTZ", "2030-01-01T00:00:00Z"),
    ("2.6.2", "TIMESTAMPTZ", "2030-01-01T00:00:00Z"), pytest.param("2.5.18", "JSON", None, id="control")])
@bug(558)
def test_older_pymilvus_reads_a_field_as_stored_or_fails(up, version, kind, value):
    admin = (k := up(gateways=1)).client()
    create_from(admin, bare_schema(admin, 4).add_field("f", DataType[kind], nullable=True))
    admin.insert("c", [row(1, f=value)])
    read = run_in(k, version, "attempt(lambda: print('read', c.query('c', 'id == 1', ['f'], consistency_level='Strong')[0].get('f')))")
    assert read == f"read {value}" or "refused" in read, f"the field holds {value}, and the SDK {read}"


@pytest.mark.parametrize("version", ["2.4.15", "2.5.18", pytest.param("2.6.2", id="control")])
@bug(559)
def test_partial_update_by_an_older_pymilvus(up, version):
    create(admin := (k := up(gateways=1)).client())
    admin.insert("c", [row(1, title="lamp"), row(2)])
    admin.delete("c", ids=[2])
    run_in(k, version, f"attempt(lambda: c.upsert('c', {[row(1), row(2)]}, partial_update=True))")
    left = ids(admin), stored(admin, 1).get("title")
    assert left == ([1], "lamp"), f"after an edit of the vectors of row 1 and the deleted row 2, the live keys and row 1's title are {left}"


@pytest.mark.parametrize("case", ["insert", "upsert", "control"])
@bug(575)
def test_go_sdk_writes_a_field_that_was_added(up, case):
    """The Go SDK has read a collection, which then gains a field. A struct's value for it is stored. The control has not read before."""
    admin, program = (k := up(gateways=1)).client(), Program(k, "gosdk")
    create_from(admin, bare_schema(admin, 4))
    if case != "control":
        program("query", fields=["id"])
    add_field(admin, "stock")
    program("upsert" if case == "upsert" else "insert", row=row(1, stock=5))
    assert stored(admin, 1)["stock"] == 5, f"a write with stock 5 was acknowledged, and stored {stored(admin, 1)['stock']}"


@pytest.mark.parametrize("dynamic, field, want", [(True, "stock", 5), (False, "size", None)], ids=["dynamic", "control"])
@bug(575)
def test_go_sdk_goes_on_writing_after_a_field_is_added(up, dynamic, field, want):
    """The collection has dynamic fields or, in the control, the rows never have the new field."""
    admin, program = (k := up(gateways=1)).client(), Program(k, "gosdk")
    create(admin) if dynamic else create_from(admin, bare_schema(admin, 4))
    program("query", fields=["id"])
    add_field(admin, field)
    for key in 1, 2:
        program("upsert", row=row(key, stock=5))
        assert stored(admin, key)[field] == want


@bug(558)
def test_pymilvus_2_4_reads_values_beside_nulls(up):
    admin = (k := up(gateways=1)).client()
    values = {"INT64": 2**62 + 1, "DOUBLE": 2.0, "BOOL": False, "VARCHAR": "null", "ARRAY": [1, 2], "JSON": {"a": 1},
              "TIMESTAMPTZ": "2030-01-01T00:00:00Z", "GEOMETRY": "POINT (1 2)"}
    options = {"VARCHAR": {"max_length": 9}, "ARRAY": {"element_type": DataType.INT64, "max_capacity": 2}}
    schema, full = bare_schema(admin, 4), {f"f_{kind}": value for kind, value in values.items()}
    for kind in values:
        schema.add_field(f"f_{kind}", DataType[kind], nullable=True, **options.get(kind, {}))
    create_from(admin, schema, consistency_level="Strong")
    admin.insert("c", [row(1, **full), row(2)])
    read = run_in(k, "2.4.15", f"""
fields = {list(full)}
hits = sorted(c.search('c', [[1.0, 0, 0, 0]], output_fields=fields)[0], key=lambda hit: hit['id'])
print([[r[f] for f in fields] for r in [*c.query('c', 'id > 0', fields), *(hit['entity'] for hit in hits)]])""")
    assert read == str([list(full.values()), [None] * len(full)] * 2)


@pytest.mark.parametrize("options", [pytest.param("{}", id="plain"), pytest.param("once()", id="control")])
@bug(576)
def test_takedown_of_another_key_after_a_conditional_write(up, options):
    """The control has a retry ID, as the error advises."""
    create(admin := (k := up(gateways=1)).client())
    admin.insert("c", [row(1)])
    snapshot = admin.search("c", [row(1)["vector"]], consistency_level="Strong").get_session_ts()
    admin.insert("c", [row(2)])
    error = run_in(k, "2.4.15", f"put(client_request_id='if_unchanged_since:{snapshot}'); attempt(lambda: c.delete('c', ids=[2], **{options}))")
    assert ids(admin) == [1], f"a plain delete left its row: {error}"
