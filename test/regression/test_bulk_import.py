"""Bulk imports through pymilvus's gRPC calls, and through REST."""
import pyarrow as pa
import pyarrow.parquet as pq
from pymilvus import BulkInsertState, DataType, connections, utility

from conftest import create, eventually, ids, row
from scenarios import rest_call
from test_availability import machines
from test_market_finds import FORWARD


def test_bulk_import_completes_rows_as_an_insert_does(up):
    k = up(stream=1)
    client, other = k.client(), k.client(1)
    connections.connect(uri=k.urls[0])
    (folder := k.dir / "store" / "imports").mkdir()

    def create(name, key_type, **key):
        schema = client.create_schema(enable_dynamic_field=True)
        schema.add_field("id", key_type, is_primary=True, **key)
        schema.add_field("vector", DataType.FLOAT_VECTOR, dim=2)
        schema.add_field("status", DataType.VARCHAR, max_length=9, default_value="live")
        index = client.prepare_index_params("vector", metric_type="COSINE")
        client.create_collection(name, schema=schema, index_params=index, properties={"collection.ttl.seconds": 3600})

    def load(name, columns, **options):
        pq.write_table(pa.table({"vector": [[1.0, float(i)] for i in range(4)], **columns}), folder / f"{name}.parquet")
        job = utility.do_bulk_insert(name, [f"imports/{name}.parquet"], **options)
        assert eventually(lambda: utility.get_bulk_insert_state(job).state != BulkInsertState.ImportStarted, 90)
        state, = utility.list_bulk_insert_tasks(collection_name=name)
        assert (state.task_id, state.state, state.progress) == (job, BulkInsertState.ImportCompleted, 100), f"the job is {state}"
        return state.row_count

    create("auto", DataType.INT64, auto_id=True)
    client.create_partition("auto", "shoes")
    assert load("auto", {"$meta": [f'{{"size": {i}}}' for i in range(4)]}, partition_name="shoes") == 4
    found = other.query("auto", "id > 0", ["size", "status"], partition_names=["shoes"], consistency_level="Bounded")
    assert sorted((r["size"], r["status"]) for r in found) == [(i, "live") for i in range(4)], f"the partition has {found}"
    other.insert("auto", {"vector": [1.0, 1.0]})
    assert len(other.query("auto", "id > 0", consistency_level="Strong")) == 5, "an insert took the ID of an imported row"

    create("named", DataType.VARCHAR, max_length=9)
    k.cli("ban", "named", "b", "--reason", "counterfeit")
    assert load("named", {"id": ["a", "b", "c", "a"]}) == 2
    found = other.query("named", 'id != ""', ["vector"], consistency_level="Strong")
    assert {r["id"]: r["vector"][1] for r in found} == {"a": 3, "c": 2}, f"the collection has {found}"


def run_job(k, name, file):
    """A job's description, once it has ended."""
    job = k.rest("jobs/import/create", {"collectionName": name, "files": [[f"imports/{file}"]]})["data"]["jobId"]

    def describe():
        return k.rest("jobs/import/describe", {"jobId": job})["data"]
    assert eventually(lambda: describe()["state"] in ("Completed", "Failed"), 90), "set-up: the job did not end"
    return describe()


def write_files(k):
    (folder := k.dir / "store" / "imports").mkdir()
    pq.write_table(pa.Table.from_pylist([row(key) for key in range(5)]), folder / "good.parquet")
    (folder / "bad.parquet").write_bytes(b"not Parquet")


def test_repeated_import_keeps_the_takedowns_since_the_first(up):
    write_files(k := up(stream=1, gateways=1))
    create(client := k.client(), shards=2)
    for key in 1, 2:
        assert run_job(k, "c", "bad.parquet")["state"] == "Failed", "set-up: the bad file was imported"
        client.delete("c", [key])
    job = run_job(k, "c", "good.parquet")
    assert (job["state"], job["takenDownRows"], ids(client)) == ("Completed", 2, [0, 3, 4]), f"the job is {job}"


def test_successor_takes_no_bulk_import_even_without_an_alias(up):
    write_files(k := up(stream=1, gateways=1))
    create(client := k.client(), "v1"), create(client, "v2")
    client.alter_collection_properties("v1", {FORWARD: "v2"})
    reply = rest_call(k, "jobs/import/create", collectionName="v2", files=[["imports/good.parquet"]])
    assert "is the successor" in reply.get("message", ""), f"the job was not refused: {reply}"


def test_bulk_import_on_a_node_with_every_role(up):
    write_files(k := machines(up.__self__, 3))
    create(client := k.client())
    job = run_job(k, "c", "good.parquet")
    assert ids(client) == [0, 1, 2, 3, 4], f"the job is {job}"


def test_bulk_import_takes_no_banned_key_when_its_ban_is_lost(up):
    """The job waits for the ledger to be mended, which may happen by itself."""
    write_files(k := up(stream=1, gateways=1))
    create(client := k.client())
    k.cli("ban", "c", "1", "--reason", "counterfeit"), client.flush("c")
    for file in list((k.dir / "store/bans/c").glob("*.[ab]")):
        file.unlink()
    job = k.rest("jobs/import/create", {"collectionName": "c", "files": [["imports/good.parquet"]]})["data"]["jobId"]

    def describe():
        return k.rest("jobs/import/describe", {"jobId": job})["data"]
    assert eventually(lambda: "cannot read the bans" in describe().get("reason", "") or describe()["state"] == "Completed", 90), f"the job is {describe()}"
    assert describe()["state"] != "Completed" or ids(client) == [0, 2, 3, 4], "a banned key was imported"


def test_imported_rows_are_backed_up_and_stay_down_in_a_restore(up):
    write_files(k := up(stream=1, gateways=1))
    create(client := k.client())
    assert run_job(k, "c", "good.parquet")["state"] == "Completed", "set-up: the job failed"
    k.cli("backup", "c", k.dir / "backups")
    client.delete("c", [1])
    k.cli("restore", "c", k.dir / "backups", "--as", "copy", check=False)
    assert ids(client, "copy") == [0, 2, 3, 4]
