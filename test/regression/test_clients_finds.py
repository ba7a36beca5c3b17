"""Places where a client and the server disagree about what a call or a reply means."""
# ruff: noqa: B023 (each closure is called within its own turn of the loop)
import json
import signal
import subprocess
import time
import uuid

import pytest
from pymilvus import DataType

from conftest import bug, create, eventually, ids, row
from programs import GO_MODULES, REPO, go_program, java_program
from scenarios import background, bare_schema
from test_older_sdks import python_with
from test_retries import Relay

NODE = """
const {MilvusClient} = require('@zilliz/milvus2-sdk-node');
const client = new MilvusClient({address: process.argv[1], logLevel: 'error'});
async function whole(result) {
  if (!result[Symbol.asyncIterator]) return {result};
  const rows = [];
  for await (const page of result) rows.push(...page);
  return {result: rows};
}
require('readline').createInterface({input: process.stdin}).on('line', line => {
  const {op, name, ...rest} = JSON.parse(line);
  client[op]({collection_name: name, ...rest}).then(whole).catch(error => ({error: String(error.message ?? JSON.stringify(error))}))
    .then(reply => console.log(JSON.stringify(reply)));
}).on('close', () => process.exit());
"""

PYTHON = """
import asyncio, json, logging, sys
import pymilvus
logging.disable(logging.CRITICAL)
uri, loop = "http://" + sys.argv[1], asyncio.new_event_loop()
pymilvus.connections.connect(uri=uri)
client = pymilvus.MilvusClient(uri)

async def call(op, name, keys=(), **options):
    rows, found = [{"id": key, "vector": [float(key), 1.0, 0.0, 0.0]} for key in keys], []
    if op in ("insert", "upsert"):
        return getattr(client, op)(name, rows, **options)[op + "_count"]
    if op == "delete":
        return client.delete(name, ids=keys, **options)["delete_count"]
    if op == "insert_async":
        return (await pymilvus.AsyncMilvusClient(uri).insert(name, rows))["insert_count"]
    if op == "scan":
        pages = pymilvus.Collection(name).query_iterator(batch_size=2, expr="id >= 0")
        while page := pages.next():
            found += [r["id"] for r in page]
    if op == "scan_near":
        pages = pymilvus.Collection(name).search_iterator([[0.0, 1.0, 0.0, 0.0]], "vector", {"metric_type": "L2"}, batch_size=2)
        while len(page := pages.next()):
            found += page.ids()
    return found

for line in sys.stdin:
    try:
        print(json.dumps({"result": loop.run_until_complete(call(**json.loads(line)))}), flush=True)
    except Exception as error:  # noqa: BLE001
        print(json.dumps({"error": str(error)}), flush=True)
"""


class Program:
    """An application on one of the clients. It makes a call for each line that it reads."""

    def __init__(self, k, sdk, address=None, flags=()):
        if sdk in GO_MODULES:
            argv = [go_program(sdk, f"clients_{sdk}.go", flags=flags)]
        elif sdk == "java":
            argv = java_program("clients_java.java")
        elif sdk == "node":
            argv = ["env", f"NODE_PATH={REPO}/test/sdk/node_modules", "node", "-e", NODE]
        else:
            argv = [python_with(sdk.removeprefix("pymilvus-")), "-c", PYTHON]
        self.process = k.spawn([*argv, address or k.gateways[0]], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)

    def reply(self, op, name="c", **more):
        """Either {"result": ...} or {"error": ...}."""
        print(json.dumps({"op": op, "name": name, **more}), file=self.process.stdin, flush=True)
        return json.loads(next(line for line in self.process.stdout if line.startswith("{")))  # The Go SDK logs there too.

    def __call__(self, op, name="c", **more):
        reply = self.reply(op, name, **more)
        assert "result" in reply, f"set-up: {op} failed: {reply}"
        return reply["result"]


def create_from(client, schema, name="c", **options):
    index = client.prepare_index_params()
    index.add_index("vector", metric_type="L2")
    client.create_collection(name, schema=schema, index_params=index, **options)


def stored(client, key, name="c"):
    return dict(client.query(name, f"id == {key}", ["*"], consistency_level="Strong")[0])


def gateway_at(k, number=0):
    return next(name for name, node in k.nodes.items() if any(k.gateways[number] in word for word in node["argv"]))


@pytest.mark.parametrize("write, change", [
    ("insert", "field-added"), ("upsert", "field-added-by-the-writer"), ("edit", "field-added"), ("insert", "dynamic-fields-turned-on"),
    ("insert", "alias-switched"), ("insert", "control"), ("edit", "control")])
@bug(408)
def test_C1_java_writes_a_field_that_was_added(up, write, change):
    """A Java client has written to a collection. The collection then gains the field `stock`, and the client writes a row that has it.
    If that is acknowledged, the value is stored. In the control, the client's first write comes after the change."""
    k = up()
    admin, java = k.client(), Program(k, "java")
    create_from(admin, bare_schema(admin, 4), "v1")
    admin.create_alias("v1", "listings")
    name = "listings" if change == "alias-switched" else "v1"
    admin.insert("v1", [row(2)])
    if change != "control":
        java("insert", name, rows=[row(1)])
    if change == "field-added-by-the-writer":
        java("add_field", name, field="stock")
    elif change == "dynamic-fields-turned-on":
        admin.alter_collection_properties(name, {"dynamicfield.enabled": True})
    elif change == "alias-switched":
        create_from(admin, bare_schema(admin, 4).add_field("stock", DataType.INT64, nullable=True), "v2")
        admin.alter_alias("v2", name)
    else:
        admin.add_collection_field(name, field_name="stock", data_type=DataType.INT64, nullable=True)
    kept = []
    for stock in 5, 6, 7:
        assert java(write, name, rows=[{"id": 2, "stock": stock} if write == "edit" else row(2, stock=stock)]) == [2], "set-up: not written"
        kept.append(stored(admin, 2, name).get("stock"))
    assert kept == [5, 6, 7], f"three acknowledged writes gave stock 5, 6 and 7, and what was stored is {kept}"


@pytest.mark.parametrize("sdk, scan, first_writer", [
    ("pymilvus-2.4.15", "scan", "itself"), ("pymilvus-2.4.15", "scan_near", "itself"), ("oldgo", "scan", "itself"),
    ("pymilvus-2.4.15", "scan", "control"), ("pymilvus-2.4.15", "scan_near", "control"), ("oldgo", "scan", "control")])
@bug(467)
def test_C2_iterator_of_a_client_that_has_written(up, sdk, scan, first_writer):
    """A client inserts three rows, and another client three more. The first then begins an iterator, at the collection's own level:
    Strong for pymilvus and Session for the Go SDK 2.4. It has all six. In the control, the other client inserts them all."""
    k = up()
    other, reader = k.client(), Program(k, sdk)
    create_from(other, bare_schema(other, 4), consistency_level="Session" if sdk == "oldgo" else "Strong")
    if first_writer == "itself":
        reader("insert", keys=[0, 1, 2])
    else:
        other.insert("c", [row(0), row(1), row(2)])
    other.insert("c", [row(3), row(4), row(5)])
    found = reader.reply(scan)
    assert found == {"result": [0, 1, 2, 3, 4, 5]}, f"an iterator that began after six acknowledged inserts gave {found}"


@pytest.mark.parametrize("call", ["delete", "get", "query"])
@pytest.mark.parametrize("key", ["listing_id", pytest.param("id", id="control")])
@bug(410)
def test_C3_own_client_follows_an_alias(up, key, call):
    """A session of Tidewater's Go client is opened by an alias, which is then switched to a collection whose key has another name.
    Its calls either fail or are right. In the control the key has the same name."""
    k = up()
    admin, session = k.client(), Program(k, "own")
    for name, key_name in ("v1", "id"), ("v2", key):
        admin.create_collection(name, dimension=4, metric_type="L2", primary_field_name=key_name)
        admin.insert(name, [{key_name: n, "vector": row(n)["vector"]} for n in (1, 2)])
    admin.create_alias("v1", "listings")
    session("open", "listings")
    admin.alter_alias("v2", "listings")
    reply = session.reply(call, keys=[1, 2])
    if call == "delete":
        left = [r[key] for r in admin.query("listings", f"{key} >= 0", consistency_level="Strong")]
        assert "error" in reply or not left, f"Delete(1, 2) succeeded, and a strong query still has {left}"
    else:
        assert "error" in reply or reply["result"] == [1, 2], f"a strong {call} of the live keys 1 and 2 gave {reply}"


@pytest.mark.parametrize("sdk", ["java", "own", "rest"])
@pytest.mark.parametrize("change", ["switched", "created-again", "control"])
@bug(411)
def test_C4_iterator_whose_name_passes_to_another_collection(up, sdk, change):
    """An iterator reads its first page. A copy of the collection, with the same ten rows, then takes over the name.
    The iterator gives all ten rows or fails. It is Java's query iterator, or a search by cursor in the Go client or over REST."""
    k = up()
    admin, everything = k.client(), [row(key) for key in range(10)]
    name = "v1" if change == "created-again" else "listings"
    create(admin, "v1")
    admin.insert("v1", everything)
    if name != "v1":
        admin.create_alias("v1", name)
    if sdk == "rest":
        last = {"cursor": ""}

        def page():
            body = {"collectionName": name, "data": [[0, 1, 0, 0]], "limit": 3, "cursor": last["cursor"], "searchParams": {"exact": True}}
            last.update(json.loads(k.http(f"{k.urls[0]}/v2/vectordb/entities/search", json.dumps(body).encode())))
            return {"error": last} if last["code"] else {"result": [hit["id"] for hit in last["data"]]}
    else:
        program = Program(k, sdk)
        program("iterate", name, size=3)
        page = lambda: program.reply("page")
    found = page()["result"]
    if change == "created-again":
        admin.drop_collection("v1")
    create(admin, copy := "v1" if change == "created-again" else "v2")
    admin.insert(copy, everything)
    if change == "switched":
        admin.alter_alias("v2", name)
    while (reply := page()).get("result"):
        found += reply["result"]
    assert "error" in reply or found == list(range(10)), f"the iterator ended with no error after {found}, of ten rows"


@pytest.mark.parametrize("level", ["Session", pytest.param("Bounded", id="control")])
@bug(466)
def test_C5_session_read_of_the_older_go_sdk(up, level):
    """A gateway is paused, a row is taken down through the other, and a reader on the Go SDK 2.4 then asks the paused one, which resumes.
    The answer does not have the row. The control reads at the weaker level Bounded."""
    k = up()
    moderator, reader, paused, shown = k.client(1), Program(k, "oldgo"), gateway_at(k), []
    create(moderator)
    for key in range(8):
        moderator.insert("c", [row(key)])
        assert eventually(lambda: key in reader("query", level="Strong")), "set-up: the row is not listed"
        k.signal(paused, signal.SIGSTOP)
        try:
            time.sleep(3)
            moderator.delete("c", ids=[key], timeout=10)
            pending = background(reader.reply, "query", level=level)
            time.sleep(0.3)
        finally:
            k.signal(paused, signal.SIGCONT)
        if key in pending.result().get("result", []):
            shown.append(key)
        time.sleep(1)
    assert not shown, f"{level} reads that were sent after the takedowns' acknowledgements returned the rows {shown}, of 8"


@pytest.mark.parametrize("call", ["query", "iterate", "search"])
@pytest.mark.parametrize("field", ["listed", pytest.param("title", id="control")])
@bug(469)
def test_C6_go_sdk_reads_a_timestamp(up, field, call):
    """The Go SDK 2.6.2 reads three rows, with a Timestamptz as the first output field. In the control that is a VarChar."""
    k = up()
    admin = k.client()
    create_from(admin, bare_schema(admin, 4).add_field("listed", DataType.TIMESTAMPTZ).add_field("title", DataType.VARCHAR, max_length=9))
    admin.insert("c", [row(key, listed="2026-05-01T09:30:00Z", title="lamp") for key in range(3)])
    reply = Program(k, "gosdk").reply(call, fields=[field, "id"])
    refused = "refused" in reply.get("error", "")
    assert refused or reply == {"result": 3}, f"of three rows, the {call} gave {reply}"


@pytest.mark.parametrize("field", ["info", pytest.param("title", id="control")])
@bug(470)
def test_C7_java_reads_a_null_json_field(up, field):
    """A row's nullable JSON field is null. Java reads the row and writes it back, and the field is null throughout.
    The control looks at a null VarChar."""
    k = up()
    admin, java = k.client(), Program(k, "java")
    schema = bare_schema(admin, 4).add_field("info", DataType.JSON, nullable=True)
    create_from(admin, schema.add_field("title", DataType.VARCHAR, max_length=9, nullable=True))
    admin.insert("c", [row(1, info=None, title=None)])
    read = java("query", filter=f"{field} is null")
    java("upsert", rows=read)
    assert (read[0].get(field), stored(admin, 1)[field]) == (None, None), \
        f"Java read the null as {read[0][field]!r}, and writing its row back stored {stored(admin, 1)[field]!r}"


@pytest.mark.parametrize("sdk", ["node", pytest.param("pymilvus", id="control")])
@bug(471)
def test_C8_node_rounds_scores(up, sdk):
    """Rows have the scores 0.7, 0.9 and 1.3, and a search asks for one decimal."""
    k = up()
    admin, scores = k.client(), [0.7, 0.9, 1.3]
    create(admin)
    admin.insert("c", [{"id": key, "vector": [score ** 0.5, 0, 0, 0]} for key, score in enumerate(scores)])
    if sdk == "node":
        got = [hit["score"] for hit in Program(k, sdk)("search", data=[[0, 0, 0, 0]], params={"round_decimal": 1, "exact": True})["results"]]
    else:
        got = [hit["distance"] for hit in admin.search("c", [[0, 0, 0, 0]], round_decimal=1, consistency_level="Strong")[0]]
    assert got == pytest.approx(scores, rel=1e-3), f"the scores {scores}, rounded to one decimal, came back as {got}"


@pytest.mark.parametrize("partial", [pytest.param(True, id="edit"), pytest.param(False, id="control")])
@bug(409)
def test_C9_node_edits_a_field_that_was_added(up, partial):
    """A Node client has written to a collection with dynamic fields. Another client adds a field, and Node sets it by a partial update.
    That succeeds, as the whole upsert of the control does."""
    k = up()
    admin, node = k.client(), Program(k, "node")
    create(admin)
    node("insert", data=[row(1, stock=1)])
    admin.add_collection_field("c", field_name="stock", data_type=DataType.INT64, nullable=True)
    for _ in range(3):
        status = node("upsert", data=[{"id": 1, "stock": 5} if partial else row(1, stock=5)], partial_update=partial)["status"]
        time.sleep(1)
    assert stored(admin, 1)["stock"] == 5, f"three calls in a row failed: {status['reason']}"


@pytest.mark.parametrize("change", ["field-declared", "first-partition", "partition-made-again", "timezone"])
@pytest.mark.parametrize("altered", [pytest.param(True, id="altered"), pytest.param(False, id="control")])
@bug(412)
def test_C10_retry_after_the_collection_is_altered(up, change, altered):
    """A delete or an upsert by pymilvus applies, and its reply is lost. The collection is altered, and another client writes the key.
    pymilvus then resends its call, which does not undo that write. The control leaves the collection as it is."""
    k = up()
    admin, relay = k.client(1), Relay(k.gateways[0])
    schema = admin.create_schema(enable_dynamic_field=True).add_field("id", DataType.INT64, is_primary=True)
    create_from(admin, schema.add_field("vector", DataType.FLOAT_VECTOR, dim=4).add_field("ends", DataType.TIMESTAMPTZ, nullable=True))
    partition = "uk" if change == "partition-made-again" else "_default"
    admin.create_partition("c", partition)
    caller = k.client(url="http://" + relay.address)
    caller.upsert("c", [row(1, price=1)], partition_name=partition)
    caller.delete("c", ids=[99])
    delete_in_partition = lambda: caller.delete("c", filter="id in [1]", partition_name=partition)
    call, alter = {
        "field-declared": (lambda: caller.delete("c", filter="price < 10"),
                           lambda: admin.add_collection_field("c", field_name="price", data_type=DataType.INT64, nullable=True)),
        "first-partition": (delete_in_partition, lambda: admin.create_partition("c", "uk")),
        "partition-made-again": (delete_in_partition, lambda: (admin.drop_partition("c", "uk"), admin.create_partition("c", "uk"))),
        "timezone": (lambda: caller.upsert("c", [row(1, price=2, ends="2030-05-01T10:00:00")]),
                     lambda: admin.alter_collection_properties("c", {"timezone": "Europe/London"})),
    }[change]
    prices = lambda: [r["price"] for r in admin.query("c", "id == 1", ["price"], consistency_level="Strong")]

    def meanwhile():
        assert eventually(lambda: prices() != [1]), "set-up: the first attempt did not apply"
        time.sleep(0.5)
        if altered:
            alter()
        admin.upsert("c", [row(1, price=9)], partition_name=partition)
        time.sleep(0.5)

    relay.lose_reply(call, meanwhile)
    assert prices() == [9], f"the resent call undid a later, acknowledged upsert with price 9: the row's price is now {prices()}"


def retry_id():
    now = int(time.time() * 1000)
    return f"tidewater-retry:{uuid.uuid4().hex}:{now + 60_000}:{now}"


@pytest.mark.parametrize("version", ["2.4.0", "2.4.15"])
@pytest.mark.parametrize("call", ["delete", "upsert"])
@pytest.mark.parametrize("first_has_id", [pytest.param(True, id="retry-id"), pytest.param(False, id="control")])
@bug(461)
def test_C11_call_that_follows_one_with_a_retry_id(up, version, call, first_has_id):
    """pymilvus 2.4 makes one call with a retry ID. Another client undoes it, and the first makes a new, plain call to the same effect.
    If that is acknowledged, it has applied. In the control neither call has a retry ID."""
    k = up()
    other, program = k.client(), Program(k, f"pymilvus-{version}")
    create(other)
    other.insert("c", [row(1)])
    program(call, keys=[1], **{"client_request_id": retry_id()} if first_has_id else {})
    time.sleep(0.5)
    other.insert("c", [row(1, edition=2)]) if call == "delete" else other.delete("c", ids=[1])
    time.sleep(0.5)
    reply = program.reply(call, keys=[1])
    assert "error" in reply or ids(other) == ([] if call == "delete" else [1]), f"the {call} of key 1 was acknowledged, and the live keys are {ids(other)}"


@pytest.mark.parametrize("order", [pytest.param({"order_by_fields": ["price:desc"]}, id="ordered"), pytest.param({}, id="control")])
@bug(468)
def test_C12_node_query_iterator_with_an_order(up, order):
    """A query iterator cannot be ordered. Node's is refused as pymilvus's is, or else gives each row once."""
    k = up()
    create(admin := k.client())
    admin.insert("c", [row(key, price=key * 7 % 10) for key in range(10)])
    reply = Program(k, "node").reply("queryIterator", batchSize=3, output_fields=["id"], **order)
    found = [int(r["id"]) for r in reply.get("result", [])]
    assert order and "error" in reply or sorted(found) == list(range(10)), f"of the keys 0 to 9, the iterator gave {found} and no error"


@pytest.mark.parametrize("sdk", ["node", pytest.param("java", id="control")])
@bug(462)
def test_C13_edit_whose_rows_have_different_fields(up, sdk):
    """One partial update sets the price of row 1 and the title of row 2. It is refused, as Java's is, or else keeps the other fields."""
    k = up()
    admin, edits = k.client(), [{"id": 1, "price": 35}, {"id": 2, "title": "desk"}]
    schema = bare_schema(admin, 4).add_field("price", DataType.INT64, nullable=True)
    create_from(admin, schema.add_field("title", DataType.VARCHAR, max_length=9, nullable=True))
    admin.insert("c", [row(1, price=40, title="lamp"), row(2, price=80, title="table")])
    program = Program(k, sdk)
    program.reply("upsert", data=edits, partial_update=True) if sdk == "node" else program.reply("edit", rows=edits)
    kept = stored(admin, 1)["title"], stored(admin, 2)["price"]
    assert kept == ("lamp", 80), f"the fields that the edit did not name were 'lamp' and 80, and are now {kept}"


@pytest.mark.parametrize("change", ["renamed", "limit-lowered", "control"])
@bug(413)
def test_C14_write_that_applied_is_not_called_refused(up, change):
    """An insert by pymilvus applies, and its reply is lost. The collection is renamed, or a max_length is lowered, and pymilvus resends.
    The call does not end as refused, which would mean that nothing was stored."""
    k = up()
    admin, relay, errors = k.client(1), Relay(k.gateways[0]), []
    create_from(admin, bare_schema(admin, 4).add_field("title", DataType.VARCHAR, max_length=20))
    caller = k.client(url="http://" + relay.address)
    caller.insert("c", [row(1, title="lamp")])

    def insert():
        try:
            caller.insert("c", [row(2, title="writing desk")])
        except Exception as error:  # noqa: BLE001
            errors.append(str(error))

    def meanwhile():
        assert eventually(lambda: ids(admin) == [1, 2]), "set-up: the first attempt did not apply"
        if change == "renamed":
            admin.rename_collection("c", "d")
        elif change == "limit-lowered":
            admin.alter_collection_field("c", "title", {"max_length": 8})

    relay.lose_reply(insert, meanwhile)
    applied = 2 in ids(admin, "d" if change == "renamed" else "c")
    assert not (applied and "message=refused" in str(errors)), f"the row is stored, and its insert ended with {errors}"


@pytest.mark.parametrize("bans", [pytest.param(True, id="deletes-are-bans"), pytest.param(False, id="control")])
@bug(464)
def test_C15_resent_delete_after_its_ban_is_lifted(up, bans):
    """A delete by pymilvus bans a key, and its reply is lost. The ban is lifted and the key listed again. pymilvus resends the delete,
    which does not erase the new row. In the control deletes are not bans."""
    k = up()
    admin, relay = k.client(1), Relay(k.gateways[0])
    create(admin)
    if bans:
        admin.alter_collection_properties("c", {"tidewater.deletes_are_bans": "true"})
    moderator = k.client(url="http://" + relay.address)
    moderator.insert("c", [row(1)])

    def meanwhile():
        assert eventually(lambda: not ids(admin)), "set-up: the delete did not apply"
        time.sleep(0.5)
        for ban in k.rest("bans/get", {"collectionName": "c", "id": [1]})["data"]:
            k.rest("bans/lift", {"collectionName": "c", "id": [1], "banIds": [ban["banId"]], "reason": "a mistake"})
        admin.insert("c", [row(1, edition=2)])
        time.sleep(0.5)

    relay.lose_reply(lambda: moderator.delete("c", filter="id in [1]"), meanwhile)
    assert ids(admin) == [1], "the resent delete erased a later, acknowledged insert"


@pytest.mark.parametrize("version", ["2.4.15", "2.5.18", "2.6.2"])
@pytest.mark.parametrize("insert", ["insert_async", pytest.param("insert", id="control")])
@bug(473)
def test_C16_older_async_client_lists_a_key_again(up, version, insert):
    """A new insert of a deleted key by AsyncMilvusClient succeeds, as it does by the MilvusClient of the control."""
    k = up()
    other, program = k.client(), Program(k, f"pymilvus-{version}")
    create(other)
    other.insert("c", [row(1)])
    other.delete("c", ids=[1])
    time.sleep(1)
    replies = [program.reply(insert, keys=[1]) for _ in range(3)]
    assert ids(other) == [1], "three new inserts of a deleted key failed: " + " ".join(replies[-1]["error"].split())[:250]


@pytest.mark.parametrize("version", ["2.4.15", "2.6.2"])
@pytest.mark.parametrize("write", ["insert", pytest.param("upsert", id="control")])
@bug(463)
def test_C17_conditional_insert_by_an_older_pymilvus(up, version, write):
    """A row is taken down after a snapshot. An insert that is conditional on that snapshot leaves it down, as the control's upsert does."""
    k = up()
    other, program = k.client(), Program(k, f"pymilvus-{version}")
    create(other)
    other.insert("c", [row(1)])
    snapshot = other.search("c", [row(1)["vector"]], consistency_level="Strong").get_session_ts()
    other.delete("c", ids=[1])
    reply = program.reply(write, keys=[1], client_request_id=f"if_unchanged_since:{snapshot}")
    assert not ids(other), f"a write with if_unchanged_since brought back a row that was deleted since: {reply}"


@pytest.mark.parametrize("call", ["count", "query"])
@pytest.mark.parametrize("group", ["seller", pytest.param("", id="control")])
@bug(472)
def test_C18_own_client_counts_with_the_options_of_a_grouped_search(up, group, call):
    """The Options of a grouped search are used for a Count or a Query too. That is refused, as with a Range, or the grouping is ignored."""
    k = up()
    create(admin := k.client())
    admin.insert("c", [row(key, seller="abc"[key % 3]) for key in range(6)])
    session = Program(k, "own")
    session("open")
    reply = session.reply(call, group=group)
    assert group and "error" in reply or reply["result"] == (6 if call == "count" else list(range(6))), f"of six rows, the {call} gave {reply}"


@pytest.mark.parametrize("thing", ["partition", pytest.param("alias", id="control")])
@bug(465)
def test_C19_resent_create_after_a_drop(up, thing):
    """pymilvus creates a partition, and the reply is lost. Another client drops the partition, and pymilvus resends its call.
    The partition stays dropped, as the alias of the control does."""
    k = up()
    admin, relay = k.client(1), Relay(k.gateways[0])
    create(admin)
    caller = k.client(url="http://" + relay.address)
    caller.insert("c", [row(1)])
    exists = lambda: "uk" in admin.list_partitions("c") + admin.describe_collection("c")["aliases"]

    def meanwhile():
        assert eventually(exists), "set-up: the first attempt did not apply"
        time.sleep(0.5)
        admin.drop_partition("c", "uk") if thing == "partition" else admin.drop_alias("uk")
        time.sleep(0.5)

    relay.lose_reply(lambda: getattr(caller, "create_" + thing)("c", "uk"), meanwhile)
    assert not exists(), f"the resent create undid the drop of the {thing}"


@pytest.mark.parametrize("pause", [pytest.param(0.5, id="slow"), pytest.param(0, id="control")])
@bug(350)
def test_350_own_client_has_no_data_race(up, pause):
    """Bug 350. A program that is built with -race opens a collection while its gateway is paused for half a second."""
    k = up()
    create(k.client())
    program, gateway = Program(k, "own", flags=["-race"]), gateway_at(k)
    program("open")
    for _ in range(3):
        if pause:
            k.signal(gateway, signal.SIGSTOP)
        pending = background(program, "open")
        time.sleep(pause)
        k.signal(gateway, signal.SIGCONT)
        assert pending.result(), "set-up: the collection was not opened"
    report = (k.dir / "output.log").read_text().partition("DATA RACE")[2]
    assert not report, "the race detector found a data race in the client: " + " ".join(report.split())[:500]
