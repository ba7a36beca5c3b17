"""A file of the store is lost, so that the query nodes have the last copies of its rows."""
import pytest

from conftest import bug, create, eventually, row
from scenarios import await_release, live_keys, metric


def owners(k):
    return [node for node in k.nodes if node.startswith("query") and metric(k, node, "tidewater_query_rows", "live")]


def base_and_delta(k):
    """Seals 2,000 rows into a base file, and then 100 more and a takedown into a delta. Returns the files, by kind, and the live keys."""
    client, files = k.client(), lambda kind: set((k.dir / "store").glob(f"collections/*/files/*.{kind}"))
    create(client)
    client.insert("c", [row(key) for key in range(2000)])
    client.flush("c", timeout=30)
    earlier = files("delta")
    client.insert("c", [row(key) for key in range(2000, 2100)])
    client.delete("c", ids=[7])
    client.flush("c", timeout=30)
    await_release(k)
    assert eventually(lambda: [metric(k, node, "tidewater_query_rows", "live") for node in owners(k)] == [2099, 2099]), "set-up: the rows lack a copy"
    return {"base": files("base"), "delta": files("delta") - earlier}, [key for key in range(2100) if key != 7]


@pytest.mark.parametrize("kind", ["base", "delta"])
@bug(496)
def test_rows_outlive_their_file_and_a_crash_of_both_owners(up, kind):
    """P69. A file is lost, and both owners are killed. The rows come back, without the one that was taken down, and the file is replaced."""
    k = up(gateways=1)
    files, keys = base_and_delta(k)
    assert files[kind], "set-up: there is no such file"
    killed = owners(k)
    for node in killed:
        k.kill(node)
    for file in files[kind]:
        file.unlink(missing_ok=True)
    for node in killed:
        k.start(node)
    assert eventually(lambda: live_keys(k) == keys, 40), "the rows did not come back"
    assert eventually(lambda: k.cli("export", "c", k.dir / "rows.parquet"), 40, every=1), "the file was not replaced"
