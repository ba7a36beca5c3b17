"""What a bulk import's rows mean to conditions and releases, and what a bad file may do to the cluster."""
import json

import pyarrow as pa
import pyarrow.parquet as pq

from conftest import bug, create, eventually, ids, row
from scenarios import rest_call
from test_bulk_import import run_job, write_files


def fill(k, rows):
    (k.dir / "store/imports").mkdir(exist_ok=True)
    pq.write_table(pa.Table.from_pylist(rows), k.dir / "store/imports/rows.parquet")
    return run_job(k, "c", "rows.parquet")


def writers(client):
    return {r["id"]: r["by"] for r in client.query("c", "id >= 0", ["by"], consistency_level="Strong")}


@bug(2045)
def test_a_condition_sees_bulk_imported_rows(up):
    k = up(stream=1, gateways=1, query=1)
    create(client := k.client())

    def read():
        return k.rest("entities/query", {"collectionName": "c", "filter": "id in [1, 2]", "consistencyLevel": "Strong", "return_session_ts": True})["session_ts"]

    def write(since):
        condition = {"collectionName": "c", "if_unchanged_since": since}
        return rest_call(k, "entities/upsert", data=[row(1, by="client")], **condition), rest_call(k, "entities/delete", filter="id in [2]", **condition)

    before = read()
    assert fill(k, [row(1, by="import"), row(2, by="import")])["state"] == "Completed", "set-up: the job failed"
    replies = write(before)
    assert writers(client) == {1: "import", 2: "import"} and all(r["code"] for r in replies), f"the replies were {replies}"
    replies = write(read())
    assert writers(client) == {1: "client"}, f"a snapshot that has the rows got the replies {replies}"


@bug(2045)
def test_a_release_spares_bulk_imported_rows(up):
    """After a truncate, a restore holds every row, so a bulk import can fill the copy."""
    k = up(stream=1, gateways=1, query=1)
    create(client := k.client())
    client.insert("c", [row(key, by="backup") for key in (1, 2, 3)])
    k.cli("backup", "c", place := k.dir / "backups")
    client.truncate_collection("c")
    client.drop_collection("c")
    k.cli("restore", "c", place, check=False)
    assert fill(k, [row(1, by="import"), row(3, by="import")])["state"] == "Completed", "set-up: the job failed"
    client.delete("c", [3])
    done = k.cli("restore", "c", place, "--release", "1", "--release", "2", "--release", "3", check=False)
    assert writers(client) == {1: "import", 2: "backup"}, f"the release said {done.stdout}"


@bug(2049)
def test_a_failed_jobs_reason_quotes_nothing_of_a_row(up):
    k = up(stream=1, gateways=1, query=1)
    k.client().create_collection("c", dimension=4, metric_type="L2", id_type="string", max_length=64)
    for vector, place in ([1e-25, 0.0, 0.0, 0.0], "norm"), ("secret text", 'column "vector"'):
        job = fill(k, [{"id": "secret key", "vector": vector}])
        assert "secret" not in json.dumps(job) and "rows.parquet: row 1" in job["reason"] and place in job["reason"], f"the job is {job}"


@bug(2046)
def test_a_file_that_ends_two_index_nodes_is_not_given_to_a_third(up):
    """The failpoint stands for a file that ends whichever process reads it."""
    write_files(k := up(stream=1, gateways=1, query=1, index=3))
    create(client := k.client())
    nodes = ["index-1", "index-2", "index-3"]
    k.failpoint(nodes, "import/scan", "kill")
    job = k.rest("jobs/import/create", {"collectionName": "c", "files": [["imports/good.parquet"]]})["data"]

    def describe():
        return k.rest("jobs/import/describe", job)["data"]
    eventually(lambda: not any(map(k.alive, nodes)) or describe()["state"] == "Failed", 120)
    left = list(filter(k.alive, nodes))
    assert len(left) == 1 and "good.parquet" in describe()["reason"], f"the nodes {left} are left, and the job is {describe()}"
    k.failpoint(left, "import/scan", "")
    assert run_job(k, "c", "good.parquet")["state"] == "Completed" and ids(client) == list(range(5)), "the job could not be started again"
