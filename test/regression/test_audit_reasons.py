"""A takedown's reason reaches the audit log unchanged, through every client. See docs/operate/audit.md."""
import json
import subprocess
import time
import uuid
from urllib.parse import quote

import pytest

from conftest import BINARY, bug, create, ids, row
from scenarios import node_sdk, rest_call
from test_audit_sources import audit, started

TEXT = 'Hermès 偽物 🚲 100% "fake"; a+b\nreason: tidewater-retry:1'
ASCII = "case 18: 100% fake, see http://x/a%20b?c=1+2"


def retry_id():
    now = int(time.time() * 1000)
    return f"tidewater-retry:{uuid.uuid4().hex}:{now + 100_000}:{now}"


def reasons(k, key):
    return [takedown["reason"] for takedown in audit(k, "c", key)["takedowns"]]


def node_delete(k, key, request_id):
    script = """const [address, key, client_request_id] = process.argv.slice(1);
        new (require("@zilliz/milvus2-sdk-node").MilvusClient)({address}).delete({collection_name: "c", ids: [key], client_request_id})
            .then(({status}) => { console.log(status.reason); process.exit(status.code ? 1 : 0) })"""
    subprocess.run(["node", "-e", script, k.gateways[0], str(key), request_id], cwd=node_sdk(), check=True, timeout=60)


def rest_delete(k, key, headers, **fields):
    k.rest("entities/delete", {"collectionName": "c", "filter": f"id in [{key}]", **fields}, headers=headers)


@bug(1161)
@pytest.mark.parametrize("sdk", ["pymilvus", "node", "rest"])
def test_a_reason_shares_the_request_id_with_a_retry_id(up, sdk):
    k, client = started(up)
    delete = {
        "pymilvus": lambda key, request_id: client.delete("c", ids=[key], client_request_id=request_id),
        "node": lambda key, request_id: node_delete(k, key, request_id),
        "rest": lambda key, request_id: rest_delete(k, key, {"client-request-id": request_id}),
    }[sdk]
    forms = [("{id} reason:" + ASCII, ASCII), ("reason:" + ASCII + " {id}", ASCII), ("{id};Reason:" + ASCII, ASCII), ("{id} reason-encoded:" + quote(TEXT), TEXT)]
    create(client), client.insert("c", [row(key) for key in range(len(forms))])
    for key, (form, reason) in enumerate(forms):
        request_id = form.format(id=retry_id())
        delete(key, request_id)
        assert ids(client, among=[key]) == [], "set-up: the row was not deleted"
        client.upsert("c", [row(key)], client_request_id=retry_id())
        delete(key, request_id)
        assert ids(client, among=[key]) == [key], f"the retry ID in {request_id} was dropped"
        assert reasons(k, key) == [reason], f"the reason in {request_id} was dropped or changed"


@bug(1161)
def test_a_reason_shares_the_request_id_with_a_condition(up):
    k, client = started(up)
    create(client), client.insert("c", [row(1), row(2)])
    snapshot = client.search("c", [row(1)["vector"]], consistency_level="Strong").get_session_ts()
    client.upsert("c", [row(2)])
    with pytest.raises(Exception, match="changed"):
        client.delete("c", ids=[1, 2], client_request_id=f"if_unchanged_since:{snapshot} reason-encoded:{quote(TEXT)}")
    assert (ids(client), reasons(k, 1), reasons(k, 2)) == ([2], [TEXT], []), "the condition or the reason was dropped"


@bug(1161)
def test_a_reason_through_rest_and_the_command_line(up):
    k, client = started(up)
    create(client), client.insert("c", [row(key) for key in range(6)])
    rest_delete(k, 1, {"client-request-id": retry_id()}, reason=TEXT)
    rest_delete(k, 2, {"tidewater-reason": "Hermès".encode()})
    rest_delete(k, 3, {"tidewater-reason": "one", "client-request-id": "reason:two"}, reason="three")
    k.cli("ban", "c", "4", "--reason", TEXT)
    rest_delete(k, 5, {}, reason="偽" * 341)
    assert [reasons(k, key) for key in range(1, 6)] == [[TEXT], ["Hermès"], ["one; two; three"], [TEXT], ["偽" * 341]], "a reason was dropped or changed"
    assert "Hermès 偽物 🚲" in k.cli("audit", "c", "1").stdout, "the command does not show the text"

    body = json.dumps({"collectionName": "c", "filter": "id in [0]"}).encode()
    for headers, cause in ({"tidewater-reason": "Hermès".encode("latin-1")}, "not UTF-8"), ({"client-request-id": "reason-encoded:100%"}, "percent-encoded"):
        assert cause in k.http(f"{k.urls[0]}/v2/vectordb/entities/delete", body, headers=headers), f"{headers} is not refused for its cause"
    assert "1024 bytes" in rest_call(k, "entities/delete", collectionName="c", filter="id in [0]", reason="偽" * 342)["message"], "a long reason is not refused"
    refusal = subprocess.run([BINARY, "ban", "c", "0", "--reason", "Hermès".encode("latin-1"), "--node", k.dir], capture_output=True, check=False)
    assert b"UTF-8" in refusal.stderr and ids(client) == [0], "a takedown was applied without its reason"

    client.drop_collection("c", client_request_id=f"{retry_id()} reason-encoded:{quote('Hermès')}")
    assert "Hermès" in k.cli("audit-log").stdout, "the list of actions lacks the reason"
