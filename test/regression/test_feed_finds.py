"""What an independent review found in the change feed."""
import json

import pytest
from pymilvus import DataType

from conftest import Cluster, bug, row

FEED = {"tidewater.changes.retention.seconds": 3600}


@bug(1742)
def test_a_page_of_the_feed_counts_the_defaults_of_added_fields(up):
    k = up(gateways=1, stream=1, query=1)
    client = k.client()
    client.create_collection("c", dimension=4, properties=FEED, timeout=30)
    client.insert("c", [row(key) for key in range(600)])
    client.add_collection_field("c", "terms", DataType.VARCHAR, max_length=65535, nullable=True, default_value="x" * 60000)
    keys, page = [], {}
    while not page.get("caughtUp"):
        request = {"collectionName": "c", "catchUp": True, **{name: page[name] for name in ("cursor", "until") if name in page}}
        page = k.rest("changes/list", request)["data"]
        assert len(json.dumps(page)) < 10 << 20, "a page has far more than 8 MiB of rows"
        keys += [change["key"] for change in page["changes"] if change["op"] == "upsert" and len(change["row"]["terms"]) == 60000]
    assert sorted(keys) == list(range(600))


@bug(1743)
@pytest.mark.parametrize("copy", ["restore", "import"])
def test_a_copy_in_another_cluster_refuses_the_originals_cursor(up, tmp_path_factory, copy):
    k, place = up(gateways=1, stream=1, query=1), tmp_path_factory.mktemp("copies")
    client = k.client()
    client.create_collection("c", dimension=4, properties=FEED, timeout=30)
    client.insert("c", [row(1)])
    k.cli("backup", "c", place), k.cli("export", "c", place / "rows.parquet")
    client.insert("c", [row(2)])
    cursor = json.loads(k.cli("changes", "c").stdout.splitlines()[-1])["cursor"]

    other = Cluster(tmp_path_factory.mktemp("other"))
    try:
        other.up(gateways=1, stream=1, query=1)
        other.cli(*{"restore": ("restore", "c", place, "--accept-missing-takedowns"), "import": ("import", "c", place / "rows.parquet")}[copy])
        assert other.client().describe_collection("c")["collection_id"] == client.describe_collection("c")["collection_id"], "set-up: the IDs differ"
        followed = other.cli("changes", "c", "--from", cursor, check=False).stdout
        assert "another collection" in followed, f"the consumer carries on, and keeps the row 2 that the copy lacks: {followed[-300:]}"
        assert '"key":1' in other.cli("changes", "c").stdout
    finally:
        other.close()
