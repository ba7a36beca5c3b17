"""Auto IDs never touch a row that is not their own."""
from conftest import attempt, bug, ids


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


@bug(122)
def test_auto_id_inserts_go_on_without_the_store(up):
    """P58. A collection with auto IDs has taken inserts through one gateway. The object store then fails for every node.
    Inserts go on through that gateway, and through the other one too."""
    k = up()
    first, second = k.client(0), k.client(1)
    first.create_collection("c", dimension=4, metric_type="L2", auto_id=True, num_shards=1)
    insert = lambda client: client.insert("c", [{"vector": [1.0, 0, 0, 0]}], timeout=10)
    insert(first)
    assert len(ids(second)) == 1, "set-up: the second gateway does not serve the collection"
    for point in "blob/read", "blob/write":
        k.failpoint(k.nodes, point, "fail")
    insert(first)
    assert attempt(insert, second) is not None, "a gateway's first insert with auto IDs failed while the store was down"
