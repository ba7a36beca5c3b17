"""Finds of an independent test of the fixes to imports."""
import time

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from conftest import attempt, bug, create, eventually, ids, row
from test_bulk_import import run_job


@bug(2190)
@pytest.mark.parametrize("case", ["array", "bulk", "control"])
def test_parts_that_are_numbered_in_hexadecimal_are_read_in_order(up, case):
    """Polars names its parts so. The control numbers them in decimal."""
    k = up(stream=1, gateways=1, query=1)
    create(client := k.client())
    (folder := k.dir / "store/imports/parts").mkdir(parents=True)
    vectors = np.array([[part, 1, 0, 0] for part in range(12)], "f4")
    for part, vector in enumerate(vectors):
        columns = {"id": [0], "vector": [vector]} if case == "bulk" else {"id": [part]}
        pq.write_table(pa.table(columns), folder / (f"{part:08}.parquet" if case == "control" else f"{part:08x}.parquet"))
    if case == "bulk":
        assert run_job(k, "c", "parts/")["state"] == "Completed", "set-up: the job failed"
    else:
        np.save(array := k.dir / "vector.npy", vectors)
        k.cli("import", "c", folder, array)
    found = {r["id"]: int(r["vector"][0]) for r in client.query("c", "id >= 0", ["vector"], consistency_level="Strong")}
    assert found == ({0: 11} if case == "bulk" else {part: part for part in range(12)}), f"the keys have the vectors of these parts: {found}"


def export_then_start_anew(k, client, shift, remove):
    """The first collection's log has a clock that is ahead by some shift. Without one, the same happens
    if the export and the second collection's creation fall within one tick of an idle log."""
    k.failpoint(k.streams, "clock", f"shift {shift}")
    create(client)
    client.insert("c", [row(1), row(2)])
    k.cli("export", "c", export := k.dir / "export.parquet")
    remove()
    client.drop_collection("c")
    removed = time.time()
    assert eventually(lambda: time.time() > removed + 0.5), "set-up: the clock has stopped"
    k.failpoint(k.streams, "clock", "")
    create(client)
    return export


@bug(2191)
@pytest.mark.parametrize("case", ["ahead", "control"])
def test_an_import_does_not_take_a_namesakes_truncate_for_a_takedown(up, case):
    k = up(stream=1, gateways=1, query=1)
    client = k.client()
    export_then_start_anew(k, client, "20s" if case == "ahead" else "0s", lambda: client.truncate_collection("c"))
    pq.write_table(pa.Table.from_pylist([row(1), row(2)]), file := k.dir / "rows.parquet")
    done = k.cli("import", "c", file, check=False)
    assert ids(client) == [1, 2], f"truncated keys were left out: {done.stdout}"


@bug(2192)
@pytest.mark.parametrize("case", ["ahead", "control"])
def test_an_import_keeps_a_namesakes_takedown(up, case):
    k = up(stream=1, gateways=1, query=1)
    client = k.client()
    export = export_then_start_anew(k, client, "20s" if case == "ahead" else "0s", lambda: client.delete("c", [1]))
    done = k.cli("import", "c", export, check=False)
    assert ids(client) == [2], f"the import has undone a takedown: {done.stdout}"


@bug(2193)
@pytest.mark.parametrize("case", ["delta", "control"])
def test_a_page_of_shared_prefixes_is_not_expanded_past_the_limit(up, case):
    """The strings are too long for the collection, so the job fails at the first row. The control stores them plainly."""
    k = up(stream=1, gateways=1, query=1)
    create(k.client())
    texts = pa.chunked_array([pa.array(["x" * 500_000] * 10)] * 200)
    table = pa.table({"id": range(len(texts)), "vector": [[1.0, 0, 0, 0]] * len(texts), "text": texts})
    (k.dir / "store/imports").mkdir()
    pq.write_table(table, file := k.dir / "store/imports/rows.parquet", use_dictionary=False, compression="zstd", write_statistics=False,
                   column_encoding={"text": "DELTA_BYTE_ARRAY" if case == "delta" else "PLAIN"})
    assert run_job(k, "c", file.name)["state"] == "Failed", "set-up: the rows were taken"
    peak = int(k.proc("index-1", "status").split("VmHWM:")[1].split()[0]) >> 10
    assert peak < 700, f"a file of {file.stat().st_size} bytes took {peak} MiB"


@bug(2194)
@pytest.mark.parametrize("case", ["parts", "control"])
def test_parts_that_end_every_index_node_fail_their_job(up, case):
    """The failpoint stands for files that end whichever process reads them. The control has only one."""
    k = up(stream=1, gateways=1, query=1, index=3)
    create(k.client())
    (folder := k.dir / "store/imports/parts").mkdir(parents=True)
    for part in range(1 if case == "control" else 3):
        pq.write_table(pa.Table.from_pylist([row(part)]), folder / f"part-{part}.parquet")
    nodes = ["index-1", "index-2", "index-3"]
    k.failpoint(nodes, "import/scan", "kill")
    job = k.rest("jobs/import/create", {"collectionName": "c", "files": [["imports/parts/"]]})["data"]

    def describe():
        return k.rest("jobs/import/describe", job)["data"]
    assert eventually(lambda: sum(map(k.alive, nodes)) < 2, 90), "set-up: the files did not end two nodes"
    assert eventually(lambda: describe()["state"] == "Failed", 60), f"the nodes {list(filter(k.alive, nodes))} are left, and the job is {describe()}"


@bug(2195)
@pytest.mark.parametrize("case", ["bulk", "control"])
def test_a_switch_does_not_take_bulk_imported_rows_for_a_backups(up, case):
    """The restored copy is empty, and is filled with data that was read after a takedown. The control uses the command."""
    k = up(stream=1, gateways=1, query=1)
    create(client := k.client())
    client.create_alias("c", "listings")
    client.insert("c", [row(1)])
    k.cli("backup", "c", place := k.dir / "backups")
    client.truncate_collection("c")
    k.cli("restore", "c", place, "--as", "copy")
    client.insert("listings", [row(2)])
    client.delete("listings", [2])
    (k.dir / "store/imports").mkdir()
    pq.write_table(pa.Table.from_pylist([row(1), row(2)]), file := k.dir / "store/imports/rows.parquet")
    if case == "bulk":
        job = k.rest("jobs/import/create", {"collectionName": "copy", "files": [["imports/rows.parquet"]], "options": {"as_of": "now"}})["data"]
        assert eventually(lambda: k.rest("jobs/import/describe", job)["data"]["state"] == "Completed", 90), "set-up: the job did not complete"
    else:
        k.cli("import", "copy", file, "--as-of", "now")
    assert ids(client, "copy") == [1, 2], "set-up: the rows were not imported"
    attempt(client.alter_alias, "copy", "listings")
    assert ids(client, "copy") == [1, 2], "the switch has deleted an imported row"
