"""Auto IDs never touch a row that is not their own."""
import re
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from conftest import attempt, bug, eventually, ids
from scenarios import await_release, restart


@bug(14)
def test_auto_ids_spare_upserted_rows(up):
    """Ten rows are copied, with their keys, from one collection with auto IDs to another, by upsert. Ten new
    rows are then inserted in the second. Either the upsert is refused, or all twenty rows are there."""
    client = up().client()
    for name in "old", "new":
        client.create_collection(name, dimension=4, auto_id=True, num_shards=1, timeout=30)
    client.insert("old", [{"vector": [1.0, i, 0, 0], "title": f"copied {i}"} for i in range(10)])
    copied = [dict(r) for r in client.query("old", "id >= 0", ["*"], consistency_level="Strong")]
    assert len(copied) == 10, "set-up: the rows to copy are missing"
    if attempt(client.upsert, "new", copied) is None:
        return
    titles = lambda: {r["title"] for r in client.query("new", "id >= 0", ["title"], consistency_level="Strong")}
    assert len(titles()) == 10, "set-up: the copy is incomplete"
    client.insert("new", [{"vector": [2.0, i, 0, 0], "title": f"fresh {i}"} for i in range(10)])
    lost = {r["title"] for r in copied} - titles()
    assert not lost, f"an insert with auto IDs replaced {len(lost)} of 10 acknowledged rows"


@bug(15)
def test_restored_collection_does_not_repeat_auto_ids(up):
    """A collection with auto IDs is backed up, takes more rows through a second gateway, and is dropped and restored. The IDs that it
    gives out next are new: a client that still holds an old one must not read, or take down, somebody else's row with it."""
    k = up()
    first, second, place = k.client(0), k.client(1), k.dir / "backups"
    first.create_collection("c", dimension=4, metric_type="L2", auto_id=True, num_shards=1)
    insert = lambda client, n: list(client.insert("c", [{"vector": [float(n), float(i), 0.0, 0.0]} for i in range(10)])["ids"])
    given = insert(first, 1)
    k.cli("backup", "c", place)
    given += insert(second, 2)
    first.drop_collection("c")
    k.cli("restore", "c", place)
    repeated = set(given) & set(insert(k.client(0), 3) + insert(k.client(1), 4))
    assert not repeated, f"{len(repeated)} auto IDs were given out twice by c, such as {min(repeated)}"


@bug(15)
def test_restore_keeps_rows_whose_auto_ids_a_relative_also_gave_out(up):
    """A collection with auto IDs is copied by backup and restore, and both then take different new rows. The original's new rows are
    deleted. A backup of the copy still restores all of the copy's rows, since nobody has deleted any of them."""
    k = up()
    first, second, place = k.client(0), k.client(1), k.dir / "backups"
    first.create_collection("c", dimension=4, metric_type="L2", auto_id=True, num_shards=1)
    insert = lambda client, name, n: list(client.insert(name, [{"vector": [float(n), float(i), 0.0, 0.0]} for i in range(10)])["ids"])
    insert(first, "c", 1)
    k.cli("backup", "c", place)
    k.cli("restore", "c", place, "--as", "copy")
    only_in_c = insert(second, "c", 2)
    insert(first, "copy", 3)
    k.cli("backup", "copy", place)
    second.delete("c", ids=only_in_c)
    done = k.cli("restore", "copy", place, "--as", "again")
    assert ids(first, "again") == ids(first, "copy"), done.stdout


def reserved_blocks(k):
    """How many blocks of 2^28 auto IDs the catalog has given out, by its records' spare copies, which are stored last."""
    ends = [int(end) for file in (k.dir / "store/catalog/spares").glob("[0-9]" * 20) for end in re.findall(rb'"NextAutoID":(\d+)', file.read_bytes())]
    return max(ends, default=0) % 2**32 >> 28


@bug(122)
def test_auto_id_inserts_go_on_without_the_store(up):
    """P58. A collection with auto IDs has taken inserts through one gateway. The object store then fails for every node.
    Inserts go on through that gateway, and through the other one too."""
    k = up()
    first, second = k.client(0), k.client(1)
    first.create_collection("c", dimension=4, metric_type="L2", auto_id=True, num_shards=1)
    assert eventually(lambda: reserved_blocks(k) >= 2), "set-up: the gateways did not reserve their spare blocks"
    insert = lambda client: client.insert("c", [{"vector": [1.0, 0, 0, 0]}], timeout=10)
    insert(first)
    assert len(ids(second)) == 1, "set-up: the second gateway does not serve the collection"
    for point in "blob/read", "blob/write":
        k.failpoint(k.nodes, point, "fail")
    insert(first)
    assert attempt(insert, second) is not None, "a gateway's first insert with auto IDs failed while the store was down"


def with_auto_ids(k, key_type):
    """Makes c, and returns a function that inserts rows with a title through the first gateway and returns their IDs as numbers."""
    client = k.client(0)
    client.create_collection("c", dimension=4, auto_id=True, num_shards=2, id_type=key_type, max_length=20, timeout=30)
    return lambda title, n: [int(key) for key in client.insert("c", [{"vector": [1.0, i, 0, 0], "title": title} for i in range(n)])["ids"]]


def titled(k, title):
    return k.client().query("c", f'title == "{title}"', ["count(*)"], consistency_level="Strong")[0]["count(*)"]


@bug(14)
@pytest.mark.parametrize("key_type", ["int", "string"])
def test_auto_ids_spare_rows_upserted_into_a_block_in_use(up, key_type):
    """A client upserts, through another gateway, the keys that follow the last auto ID. Inserts then spare those rows: at once, after
    they are sealed, and when they lie in the blocks that the gateway reserves after a restart."""
    k = up()
    insert, other, upserted = with_auto_ids(k, key_type), k.client(1), 0

    def upsert(first, n):
        nonlocal upserted
        other.upsert("c", [{"id": key if key_type == "int" else str(key), "vector": [0.0] * 4, "title": "upserted"} for key in range(first, first + n)])
        upserted += n

    upsert(max(insert("fresh", 10)) + 1, 200)
    upsert(max(insert("fresh", 50)) + 1, 200)
    other.flush("c")
    time.sleep(3)
    last = max(insert("fresh", 50))
    for block, n in (1, 2000), (2, 200):
        upsert(((last >> 28) + block) << 28, n)
    other.flush("c")
    restart(k, "gateway-1")
    assert eventually(lambda: attempt(titled, k, "fresh")), "set-up: the gateway did not come back"
    k.client(0).insert("c", [{"vector": [1.0, i, 0, 0], "title": "fresh"} for i in range(50)])
    assert (titled(k, "upserted"), titled(k, "fresh")) == (upserted, 160), "an insert with auto IDs replaced acknowledged rows"


@bug(14)
def test_auto_ids_spare_upserts_that_race_them(up):
    """One client inserts while another upserts the keys that are about to be given out. An upsert may replace an inserted row, but no
    insert replaces an upserted one, and every insert succeeds."""
    k = up()
    insert, other, upserted = with_auto_ids(k, "int"), k.client(1), set()
    given, deadline = insert("fresh", 20), time.monotonic() + 5

    def race():
        while time.monotonic() < deadline:
            keys = range(given[-1] + 1, given[-1] + 100)
            other.upsert("c", [{"id": key, "vector": [0.0] * 4, "title": "upserted"} for key in keys])
            upserted.update(keys)

    with ThreadPoolExecutor() as pool:
        racing = pool.submit(race)
        while time.monotonic() < deadline:
            given += insert("fresh", 20)
        racing.result()
    assert len(set(given)) == len(given), "an auto ID was given out twice"
    assert titled(k, "upserted") == len(upserted), "an insert with auto IDs replaced acknowledged rows"
    assert titled(k, "fresh") == len(set(given) - upserted), "an acknowledged insert is missing"


@bug(144)
def test_auto_id_inserts_go_on_without_the_query_nodes(up):
    """A collection with auto IDs has taken inserts through one gateway, and they are sealed. Both query nodes then die.
    Inserts go on through that gateway, and through the other one too."""
    k = up()
    first, second = k.client(0), k.client(1)
    first.create_collection("c", dimension=4, metric_type="L2", auto_id=True, num_shards=1, timeout=30)
    insert = lambda client: client.insert("c", [{"vector": [1.0, 0, 0, 0]}], timeout=10)
    insert(first)
    first.flush("c", timeout=30)
    await_release(k)
    assert len(ids(second)) == 1, "set-up: the second gateway does not serve the collection"
    for node in "query-1", "query-2":
        k.kill(node)
    insert(first)
    assert attempt(insert, second) is not None, "a gateway's first insert with auto IDs failed while the query nodes were down"


@bug(144)
@pytest.mark.parametrize("key_type", ["int", "string"])
def test_gateway_that_starts_without_the_query_nodes_gives_out_auto_ids(up, key_type):
    """Rows are upserted into the blocks of IDs that will be reserved next, in two seals. Both query nodes die, and a gateway restarts.
    It takes an insert with auto IDs, and gives out none of those keys."""
    k = up(**{"read-replica": "local"})  # A stateless gateway's restart reserves no new block.
    insert, client, upserted = with_auto_ids(k, key_type), k.client(1), set()
    last = max(insert("fresh", 10))
    for offset in 0, 100:
        keys = [(((last >> 28) + block) << 28) + offset + i for block in range(1, 9) for i in range(20)]
        client.upsert("c", [{"id": key if key_type == "int" else str(key), "vector": [0.0] * 4, "title": "upserted"} for key in keys])
        client.flush("c", timeout=30)
        upserted.update(keys)
    time.sleep(3)  # for the logs to be trimmed
    for node in "query-1", "query-2":
        k.kill(node)
    restart(k, "gateway-1")
    given, rows = set(), [{"vector": [1.0, i, 0, 0]} for i in range(200)]
    eventually(lambda: given.update(map(int, k.client(0).insert("c", rows, timeout=10)["ids"])) or True, 25)
    assert given, "a gateway that started while the query nodes were down took no insert with auto IDs"
    assert {key >> 28 for key in given} <= {key >> 28 for key in upserted}, "set-up: the IDs came from another block"
    assert not given & upserted, "an insert with auto IDs replaced acknowledged rows"
