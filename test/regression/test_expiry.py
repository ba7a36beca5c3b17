"""Expiry in iterators, and under a wrong clock."""
import time

import pytest

from conftest import bug, create, ids, row


def set_ttl(client, seconds):
    client.alter_collection_properties("c", {"collection.ttl.seconds": seconds})


@pytest.mark.parametrize("kind", ["query", "search"])
@bug(446)
def test_an_iterator_passes_over_ended_rows_and_keeps_renewed_ones(up, kind):
    """After the first page a few rows are renewed, and a shorter TTL ends the others, which are not purged."""
    k = up()
    create(client := k.client())
    set_ttl(client, 1000)
    k.failpoint([node for node in k.nodes if node.startswith("gateway")], "gateway/purge", "fail")
    client.insert("c", [{"id": key, "vector": [key, 1.0, 0, 0]} for key in range(3000)])
    pages = client.query_iterator("c", 10, filter="id >= 0") if kind == "query" else client.search_iterator("c", [row(0)["vector"]], 10)
    seen, renewed = [r["id"] for r in pages.next()], [*range(10, 100, 3), *range(2980, 2995)]
    time.sleep(6.5)
    client.upsert("c", [{"id": key, "vector": [key, 1.0, 0, 0]} for key in renewed])
    set_ttl(client, 6)
    while page := pages.next():
        seen += [r["id"] for r in page]
    assert seen == [*range(10), *renewed]


@bug(448)
def test_a_fast_gateway_stamps_and_exports_by_the_right_time(up, tmp_path):
    """The only gateway is a day ahead. A row that it writes is in its export, and expires on time once its clock is mended."""
    k = up(gateways=1)
    client = k.client()
    for name in "c", "copy":
        create(client, name)
    set_ttl(client, 1000)
    k.failpoint(["gateway-1"], "clock", "shift 24h")
    client.insert("c", [row(1)])
    k.cli("export", "c", file := tmp_path / "rows.parquet")
    assert ids(client) == [1]
    k.failpoint(["gateway-1"], "clock", "shift 0s")
    k.cli("import", "copy", file)
    assert len(client.query("copy", "id >= 0", consistency_level="Strong")) == 1
    time.sleep(1)
    set_ttl(client, 1)
    assert ids(client) == []
