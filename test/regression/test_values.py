"""Values and filters mean what their writer meant."""
import uuid
from pathlib import Path

import grpc
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from pymilvus import DataType
from pymilvus.grpc_gen import milvus_pb2 as milvus, milvus_pb2_grpc

from conftest import attempt, bug, create, ids, row
from scenarios import rest_call, stub_of, upsert_request


@bug(19)
def test_rest_list_keeps_every_digit_of_a_key(up):
    """A delete over REST lists the keys 9007199254740993 and 2.0 in exprParams. It is refused, or it deletes
    just those two, as the same list does when it is written in the filter."""
    k, big = up(), 2**53
    client = k.client()
    create(client)
    client.insert("c", [row(key) for key in (1, 2, big, big + 1)])
    if attempt(k.rest, "entities/delete", {"collectionName": "c", "filter": "id in {keys}", "exprParams": {"keys": [big + 1, 2.0]}}):
        left = ids(client)
        assert left == [1, big], f"the delete of {big + 1} and 2 was acknowledged, and left {left}"


@bug(82)
def test_deep_json_spoils_no_rest_read(up):
    """A gRPC client stores a dynamic field of 9,999 nested arrays (20 KB). Either that is refused, or a search over
    REST that finds the row among others still works."""
    k = up()
    create(client := k.client())
    client.insert("c", [row(1), row(2)])
    insert = milvus.InsertRequest(collection_name="c", num_rows=1, fields_data=[
        {"field_name": "id", "type": DataType.INT64, "scalars": {"long_data": {"data": [3]}}},
        {"field_name": "vector", "type": DataType.FLOAT_VECTOR, "vectors": {"dim": 4, "float_vector": {"data": [3, 1, 0, 0]}}},
        {"field_name": "$meta", "type": DataType.JSON, "scalars": {"json_data": {"data": [b'{"x":' + b"[" * 9999 + b"]" * 9999 + b"}"]}}}])
    with grpc.insecure_channel(k.gateways[0]) as channel:
        milvus_pb2_grpc.MilvusServiceStub(channel).Insert(insert, timeout=8)
    search = b'{"collectionName": "c", "data": [[1, 1, 0, 0]], "outputFields": ["*"], "consistencyLevel": "Strong"}'
    reply = k.http(k.urls[0] + "/v2/vectordb/entities/search", search)
    assert reply.startswith('{"code":0,'), f"the search failed: {reply[:200]}"


@bug(104)
def test_json_member_that_is_given_twice(up):
    """A row's dynamic fields name `state` twice, as text that was patched by appending does. The write is refused, or else
    filters see the value that reads return, so a delete of the other value spares the row."""
    k = up()
    create(client := k.client())
    if stub_of(k).Upsert(upsert_request(1, b'{"state": "sold", "state": "listed"}'), timeout=8).status.code:
        return
    (shown,) = [r["state"] for r in client.query("c", "id == 1", ["state"], consistency_level="Strong")]
    other = {"sold": "listed", "listed": "sold"}[shown]
    client.delete("c", filter=f'state == "{other}"')
    assert ids(client) == [1], f'a row that reads as state = "{shown}" was deleted by state == "{other}"'


@bug(102)
def test_division_of_a_whole_json_number_in_a_delete(up):
    """Prices are in a dynamic field. JavaScript and Go write 75.0 as 75, and JSON has only one kind of number. All four prices
    are above 50, so a delete by `price / 100 < 0.5` removes none of them, or is refused."""
    client = up().client()
    create(client)
    prices = [74.5, 75, 75.0, 99]
    client.insert("c", [row(key, price=price) for key, price in enumerate(prices)])
    attempt(client.delete, "c", filter="price / 100 < 0.5")
    lost = [price for key, price in enumerate(prices) if key not in ids(client)]
    assert not lost, f"of the prices {prices}, `price / 100 < 0.5` deleted {lost}"


@bug(103)
def test_integer_beside_a_float_field_in_a_delete(up):
    """docs/compatibility.md says that "integers are compared exactly, even with floats". A Float field holds 1,800,000,000, which it
    can hold exactly. A delete of the rows from 1,800,000,060 up spares that row, as it does if the field is a Double."""
    client = up().client()
    schema = client.create_schema()
    schema.add_field("id", DataType.INT64, is_primary=True)
    schema.add_field("vector", DataType.FLOAT_VECTOR, dim=4)
    schema.add_field("listed", DataType.FLOAT)
    client.create_collection("c", schema=schema)
    client.insert("c", [row(1, listed=1_800_000_000.0)])
    assert client.query("c", "id == 1", ["listed"], consistency_level="Strong")[0]["listed"] == 1_800_000_000, "set-up: the value was rounded"
    attempt(client.delete, "c", filter="listed >= 1800000060")
    assert ids(client) == [1], "`listed >= 1800000060` deleted a row whose value is 1800000000"


@bug(103)
def test_remainder_by_a_float_beside_large_keys_in_a_delete(up):
    """The keys are 10**18 and the 159 after it, as large as Snowflake IDs are. A delete by `id % 1e3 == 0` removes only the first,
    or is refused. (Making `10**3` an integer does not mend this.)"""
    client, first = up().client(), 10**18
    create(client)
    client.insert("c", [row(first + i) for i in range(160)])
    attempt(client.delete, "c", filter="id % 1e3 == 0")
    lost = set(range(1, 160)) - {key - first for key in ids(client)}
    assert not lost, f"the delete removed {len(lost)} rows that do not match, such as key {first + min(lost)}"


@bug(121)
def test_field_named_like_a_literal_in_a_delete(up):
    """A Bool field is named `False`. The collection is refused, as Milvus refuses it, or else a delete by that field spares the
    row that does not match."""
    client = up().client()
    schema = client.create_schema().add_field("id", DataType.INT64, is_primary=True)
    schema.add_field("vector", DataType.FLOAT_VECTOR, dim=4).add_field("False", DataType.BOOL)
    if attempt(client.create_collection, "c", schema=schema):
        client.insert("c", [row(1, **{"False": True}), row(2, **{"False": False})])
        attempt(client.delete, "c", filter="False == false")
        assert 1 in ids(client), "`False == false` deleted a row whose field is true"


@bug(105)
def test_rest_keys_with_half_an_emoji_stay_apart(up):
    """Two rows are inserted over REST with different string keys, each cut in the middle of an emoji, as JavaScript's slice() does.
    The inserts are refused, as they are over gRPC, or else both rows are there."""
    k = up()
    k.client().create_collection("c", dimension=4, id_type="string", max_length=64, num_shards=1)
    body = b'{"collectionName": "c", "data": [{"id": "%s", "vector": [1, 0, 0, 0]}]}'
    acknowledged = sum(bool(attempt(k.rest, "entities/insert", body % key)) for key in (rb"bike \ud83d", rb"bike \ud83e"))
    keys = [r["id"] for r in rest_call(k, "entities/query", collectionName="c", filter='id != ""', outputFields=["id"], consistencyLevel="Strong")["data"]]
    assert len(keys) == acknowledged, f"{acknowledged} inserts of different keys were acknowledged, and the keys are {keys!a}"


@bug(20)
def test_import_does_not_mangle_binary_columns(up):
    """A Parquet file has a column of 16-byte UUIDs, which becomes a dynamic field. The import refuses it, or keeps the values apart."""
    k = up()
    client, file = k.client(), k.dir / "rows.parquet"
    create(client)
    sellers = [uuid.UUID("80818283-8485-4687-8889-8a8b8c8d8e8f").bytes, uuid.UUID("90919293-9495-4697-9899-9a9b9c9d9e9f").bytes]
    pq.write_table(pa.table({"id": [1, 2], "vector": [[1.0, 0.0, 0.0, 0.0]] * 2, "seller": pa.array(sellers, pa.uuid())}), file)
    if k.cli("import", "c", file, check=False).returncode == 0:
        first, second = (r["seller"] for r in client.query("c", "id >= 0", ["seller"], consistency_level="Strong"))
        assert first != second, f"the import succeeded, and two different sellers both became {first!a}"


@bug(211)
def test_import_of_32_bit_deltas_from_duckdb(up):
    """DuckDB has delta-encoded a column of 32-bit hashes in 33 bits. The import stores the file's numbers, or refuses
    the file and writes nothing. It accepts a file of 30-bit hashes."""
    k, files = up(), Path(__file__).resolve().parents[2] / "internal/storage/parquetio/testdata"
    create(client := k.client())
    for bits in (32, 30):
        done = k.cli("import", "c", files / f"duckdb-{bits}-bit-hashes.parquet", check=False)
        stored = {r["id"]: r["phash"] for r in client.query("c", "id >= 0", ["phash"], consistency_level="Strong")}
        written = {} if done.returncode and bits == 32 else {key: key**3 * 2654435761 % 2**bits for key in range(100)}
        assert stored == written, f"the import of {bits}-bit hashes exited with {done.returncode}, and the rows are not the file's"


@bug(16)
def test_minus_before_a_power_in_a_delete(up):
    """Accounts have balances from -50,000 to 49,000, and one has -2,000,000. A delete asks for `balance < -10**6`.
    In Milvus's grammar, as in Python and in mathematics, that is -(10**6). One row goes, or the call is refused."""
    client = up().client()
    create(client)
    client.insert("c", [row(key, balance=1000 * key - 50_000) for key in range(100)] + [row(100, balance=-2_000_000)])
    attempt(client.delete, "c", filter="balance < -10**6")
    lost = set(range(100)) - set(ids(client))
    assert not lost, f"the delete removed {len(lost)} of the 100 rows whose balance is above minus a million"


@bug(17)
def test_division_by_a_power_in_a_delete(up):
    """A power is a float in Milvus and in SQL, so `id / 10**3 <= 1` matches 1,000 and not 1,500. The first fix of this bug
    made the power an integer, and the division then dropped its fraction."""
    client = up().client()
    create(client)
    client.insert("c", [row(1000), row(1500)])
    client.delete("c", filter="id / 10**3 <= 1")
    assert ids(client) == [1500], f"the delete left {ids(client)} of the keys 1000 and 1500"


@bug(17)
@pytest.mark.parametrize("where, matching", [("id % 2**4 == 0", range(0, 160, 16)), ("id == 10**18 + 1", [1])], ids=["remainder", "sum"])
def test_power_beside_large_keys_in_a_delete(up, where, matching):
    """The keys are 10**18 and the 159 after it, as large as Snowflake IDs are. A delete's filter has a power of two integers.
    Only the rows that match go, or the call is refused, as Milvus refuses a remainder by a float."""
    client, first = up().client(), 10**18
    create(client)
    client.insert("c", [row(first + i) for i in range(160)])
    attempt(client.delete, "c", filter=where)
    lost = set(range(160)) - set(matching) - {key - first for key in ids(client)}
    assert not lost, f"`{where}` removed {len(lost)} rows that do not match, such as key {first + min(lost)}"


@bug(18)
def test_negation_passes_null_json_field(up):
    """A nullable JSON field is null in row 1. docs/compatibility.md says that a comparison with a null field is unknown,
    "so neither it nor its negation passes". A delete by `info != "keep"` spares that row, as it does under any other type."""
    client = up().client()
    schema = client.create_schema()
    schema.add_field("id", DataType.INT64, is_primary=True)
    schema.add_field("vector", DataType.FLOAT_VECTOR, dim=4)
    schema.add_field("info", DataType.JSON, nullable=True)
    client.create_collection("c", schema=schema)
    client.insert("c", [row(1, info=None), row(2, info={"state": "sold"})])
    assert [r["id"] for r in client.query("c", "info is null", ["id"], consistency_level="Strong")] == [1], "set-up: the field is not null"
    attempt(client.delete, "c", filter='info != "keep"')
    assert 1 in ids(client), "a comparison with a null field passed, and the row was deleted"
