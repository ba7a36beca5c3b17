"""Quotas, through stock clients. See docs/operate/quotas.md."""
import json
import re
import time

import pytest
from pymilvus import MilvusClient

from conftest import create, eventually, ids, row
from test_users import PASSWORD, add_ann, as_ann


@pytest.mark.parametrize("replica", ["embedded", "remote"])
def test_quotas_slow_everything_but_takedowns(up, replica):
    if replica == "remote":
        up.__self__.env["TIDEWATER_READ_REPLICA"] = replica
    k = up(secure=True, gateways=2, stream=1, query=1)
    admin = k.client()
    create(admin), admin.create_alias("c", "shop"), add_ann(admin, "CollectionReadWrite"), admin.insert("c", [row(key) for key in range(1, 6)])
    k.clients.append(ann := MilvusClient(k.urls[1], user="ann", password=PASSWORD, server_pem_path=k.ca, dedicated=True, timeout=8))

    admin.alter_collection_properties("c", {"collection.searchRate.max.vps": 20})
    assert admin.describe_collection("c")["properties"]["collection.searchRate.max.vps"] == "20"
    assert ids(ann) == [1, 2, 3, 4, 5]  # A Strong read gives her gateway the new definition.
    began = time.monotonic()
    for _ in range(3):  # The SDK backs off by itself. One second's worth is saved up, and the last call may go into debt.
        assert len(ann.search("shop", [row(1)["vector"]] * 30, timeout=60)) == 30
    assert time.monotonic() - began > 1.9, "90 vectors passed a quota of 20 a second"
    admin.drop_collection_properties("c", ["collection.searchRate.max.vps"])

    quota = {"weight": 3, "searchRate.max.vps": 0.001, "queryRate.max.qps": 0.001, "insertRate.max.mb": 0.000001}
    k.rest("users/set_quota", {"userName": "ann", "properties": quota})
    assert k.rest("users/get_quota", {"userName": "ann"})["data"] == quota
    assert as_ann(k, "users/set_quota", userName="ann", properties={})["code"] == 1400
    for route, body in {"search": {"data": [row(1)["vector"]]}, "query": {"filter": "id > 0"}, "upsert": {"data": [row(key) for key in range(1, 6)] * 9}}.items():
        def refused(route=route, body=body):
            reply = as_ann(k, "entities/" + route, 1, collectionName="c", **body)
            return reply["code"] == 8 and "user ann has a quota" in reply["message"]
        assert eventually(refused), f"her quota does not stop a call of {route}"
    ann.delete("shop", ids=[1]), ann.delete("c", filter="id > 4")
    assert as_ann(k, "bans/create", 1, collectionName="c", id=[2], reason="a fake")["code"] == 0
    assert ids(k.client(1)) == [3, 4], "her quota stopped a takedown, or another caller"

    metrics = k.page("gateway-2", "/metrics")
    assert re.search(r'tidewater_api_quota_refusals_total\{caller="user ann",collection="c",unit="queries"\} [1-9]', metrics)
    values = {n["name"]: n["vitals"]["values"] for n in json.loads(k.page("gateway-1", "/console/overview"))["nodes"] if n["vitals"]}
    assert values["gateway-2"]["api_used_total:user ann|c|deleted keys"] >= 2
