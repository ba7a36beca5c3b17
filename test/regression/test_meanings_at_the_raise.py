"""Filters and upserts keep the last release's meaning in a mixed cluster, and change it when the version is raised."""
import json
import os
from urllib.parse import urlencode

import pytest

import conftest
from conftest import BINARY, bug, create, eventually, row
from test_operators_names_finds import run_with
from test_upserts_in_partitions import keys_in


@bug(1201)
def test_filters_and_upserts_change_their_meaning_at_the_raise(up, monkeypatch):
    released = os.path.abspath(os.path.join(os.path.dirname(__file__), "../../.tools/tidewater-ca3a802a"))
    if not os.path.exists(released):
        pytest.skip("`make regression` builds the last release's program, if the checkout has its commit")
    with monkeypatch.context() as patch:
        patch.setattr(conftest, "BINARY", released)
        k = up(gateways=1, stream=1, query=1, index=1, meta=1)
    create(client := k.client())
    client.create_partition("c", "uk")
    client.insert("c", [row(1, a=3), row(2)], partition_name="uk")
    client.flush("c")
    client.insert("c", [row(3)], partition_name="uk")

    def meanings(upserted):
        client = k.client()
        assert eventually(lambda: keys_in(client, "uk"), 60), "set-up: the cluster does not answer"
        passing = sorted(each["id"] for each in client.query("c", "a != 2", consistency_level="Strong"))
        shown = json.loads(k.page("gateway-1", "/console/rows?" + urlencode({"collection": "c", "like": "1", "filter": "a != 2"})))
        assert sorted(int(hit["key"]) for hit in shown["rows"]) == passing, f"a query finds {passing}, and the console {shown}"
        client.upsert("c", [upserted])
        return passing, keys_in(client, "uk")

    run_with(k, BINARY, "gateway-1")
    assert meanings(row(1, a=3)) == ([1, 2, 3], [2, 3]), "a new gateway among old nodes does not behave as they do"
    run_with(k, BINARY, *(node for node in k.nodes if node != "gateway-1"))
    assert eventually(lambda: k.cli("cluster-version", "--raise")), "set-up: the version was not raised"
    run_with(k, BINARY, "gateway-1")  # so that it has certainly read the new version
    assert meanings(row(2)) == ([1], [2, 3]), "the new rules are not in force after the raise"
