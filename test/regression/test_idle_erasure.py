"""Erasure in a collection that gets no more writes."""
from conftest import bug, create, eventually, row
from scenarios import SECRET, metric


@bug(693)
def test_old_files_go_when_the_coordinator_alone_lacks_the_store(up):
    """P51. A row is taken down, and its region is rewritten. The coordinator then loses the store, in the seconds before it deletes the old file."""
    up.__self__.env["TIDEWATER_ERASE_WITHIN"] = "20s"
    k = up(meta=3, gateways=1)
    create(client := k.client())
    client.insert("c", [row(1, note=SECRET), *map(row, range(2, 2000))])
    client.flush("c", timeout=30)
    holding = lambda: [file.name for file in (k.dir / "store").glob("collections/*/files/*") if SECRET.encode() in file.read_bytes()]
    assert eventually(holding), "set-up: no file has the row"
    client.delete("c", ids=[1])
    client.flush("c", timeout=30)
    assert eventually(lambda: metric(k, "index-1", "tidewater_index_rewritten_rows_total"), 60), "set-up: nothing was rewritten"
    eventually(lambda: not holding(), 4)  # The last views are published meanwhile.
    for name in "blob/read", "blob/write":
        k.failpoint([node for node in k.nodes if k.status(node).get("coordinator")], name, "fail")
    assert eventually(lambda: not holding(), 60), f"the row is still in {holding()}"
