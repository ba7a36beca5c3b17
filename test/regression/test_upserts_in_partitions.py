"""An upsert that names no partition leaves each row in the one that it is in."""
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from conftest import attempt, bug, create, ids, row
from test_import_takedowns import deleted, left_out, save


def keys_in(client, partition):
    return sorted(each["id"] for each in client.query("c", "id >= 0", partition_names=[partition], consistency_level="Strong"))


def with_partitions(k):
    create(client := k.client(), shards=2)
    for name in "uk", "de":
        client.create_partition("c", name)
    return client


@bug(1080)
@pytest.mark.parametrize("layout", ["local", "remote"])
def test_upserted_rows_go_with_their_partition(up, layout):
    client = with_partitions(k := up(gateways=1, **{"read-replica": layout}))
    client.insert("c", [row(key, old=1) for key in (1, 2, 3, 4, 5)], partition_name="uk")
    client.flush("c")
    client.insert("c", [row(6)], partition_name="de")
    client.delete("c", ids=[5])
    client.upsert("c", [row(key, new=1) for key in (1, 5, 6, 7)])
    k.rest("entities/upsert", {"collectionName": "c", "data": [row(2, new=1)]})
    read = k.rest("entities/get", {"collectionName": "c", "id": [3], "consistencyLevel": "Strong", "return_session_ts": True})
    k.rest("entities/upsert", {"collectionName": "c", "data": [row(3, new=1)], "if_unchanged_since": read["session_ts"]})
    client.upsert("c", [row(4, new=1)], partition_name="_default")
    found = [keys_in(client, name) for name in ("uk", "de", "_default")]
    assert found == [[1, 2, 3], [6], [4, 5, 7]], f"the partitions have the keys {found}"
    assert not client.query("c", "exists old or not exists new", consistency_level="Strong"), "a row was not replaced whole"
    client.drop_partition("c", "uk")
    assert ids(client) == [4, 5, 6, 7], f"the drop left the keys {ids(client)}"
    k.cli("ban", "c", "6", "--reason=stolen")
    assert attempt(client.upsert, "c", [row(1), row(6)]) is None and ids(client) == [4, 5, 7], "an upsert with a banned key was not refused whole"


@bug(1080)
@pytest.mark.parametrize("rows", [100, 4000], ids=["small", "staged"])
def test_upsert_undoes_no_move_that_overtakes_its_read(up, rows):
    """Gateway 1 sleeps between its read and its write. Keys are moved all the while, since the guard may make it read twice."""
    with_partitions(k := up(gateways=2))
    other = k.client(1)
    other.insert("c", [row(key) for key in range(rows)], partition_name="uk")
    k.failpoint(["gateway-1"], "upsert/read", "sleep 1s")
    with ThreadPoolExecutor() as pool:
        upsert = pool.submit(k.rest, "entities/upsert", {"collectionName": "c", "data": [row(key, title="x" * 1000) for key in range(rows)]})
        moved = []
        while not upsert.done() and len(moved) < rows:
            other.upsert("c", [row(len(moved))], partition_name=["de", "_default"][len(moved) % 2])
            moved.append(len(moved))
            time.sleep(0.1)
        upsert.result()
    found = [keys_in(other, name) for name in ("de", "_default")]
    assert found == [moved[::2], moved[1::2]], f"of the moved keys {moved}, the two partitions have {found}"
    other.drop_partition("c", "uk")
    assert ids(other) == moved, f"the drop left the keys {ids(other)}"


@bug(1300)
@pytest.mark.parametrize("layout", ["local", "remote"])
def test_import_undoes_no_move_that_overtakes_its_read(up, layout):
    """Gateway 1 sleeps between its read and its write. Key 100 is down, and 101 is banned."""
    with_partitions(k := up(gateways=2, **{"read-replica": layout}))
    other, rows = k.client(1), [row(key) for key in range(102)]
    other.insert("c", rows, partition_name="uk")
    other.delete("c", ids=[100]), k.cli("ban", "c", "101", "--reason=stolen")
    k.failpoint(["gateway-1"], "upsert/read", "sleep 1s")
    with ThreadPoolExecutor() as pool:
        importing = pool.submit(left_out, k, "c", save(k.dir / "rows.jsonl", rows), node="gateway-1")
        moved = []
        while not importing.done() and len(moved) < 100:
            other.upsert("c", [row(len(moved))], partition_name="de")
            moved.append(len(moved))
            time.sleep(0.1)
    assert importing.result() == {**deleted(100), "101": "banned"}, "the wrong keys were named"
    found = [keys_in(other, name) for name in ("de", "uk", "_default")]
    assert found == [moved, list(range(len(moved), 100)), []], f"of the moved keys {moved}, the partitions have {found}"
