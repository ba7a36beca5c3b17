"""An upsert that names no partition leaves each row in the one that it is in."""
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from conftest import attempt, bug, create, ids, row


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
@pytest.mark.parametrize("rows", [4, 4000], ids=["small", "staged"])
def test_upsert_undoes_no_move_that_overtakes_its_read(up, rows):
    """Gateway 1 sleeps between its read and its write. The partitions must be the same if the others come first or last."""
    with_partitions(k := up(gateways=2))
    other = k.client(1)
    other.insert("c", [row(key) for key in range(rows)], partition_name="uk")
    k.failpoint(["gateway-1"], "upsert/read", "sleep 2s")
    with ThreadPoolExecutor() as pool:
        upsert = pool.submit(k.rest, "entities/upsert", {"collectionName": "c", "data": [row(key, title="x" * 1000) for key in range(rows)]})
        time.sleep(1)
        other.upsert("c", [row(1)], partition_name="de")
        other.upsert("c", [row(2)], partition_name="_default")
        upsert.result()
    found = [keys_in(other, name) for name in ("de", "_default")]
    assert found == [[1], [2]], f"the moved keys are in {found}"
    other.drop_partition("c", "uk")
    assert ids(other) == [1, 2], f"the drop left the keys {ids(other)}"
