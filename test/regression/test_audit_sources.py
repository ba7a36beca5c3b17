"""Every source of deletes leaves its record, under the ID of the collection that lost the row. See docs/operate/audit.md.

Each source takes down key 1, and returns the records that the name c must then have: (collection, action, reason), oldest first.
"""
import json
import signal

import pytest

from conftest import bug, create, eventually, ids, row
from scenarios import background, live, one_sealed_row, rest
from test_log import force_recover_without
from test_market_finds import FORWARD, after, create_listings
from test_name_takedowns import REFUSED, fill, restored_copy, switch

WHY = {"client_request_id": "reason:case 17"}


def audit(k, name, key, *flags):
    return json.loads(k.cli("audit", name, str(key), "--json", *flags).stdout)


def started(up, **counts):
    k = up(**{"gateways": 1, "stream": 1, "query": 1, **counts})
    return k, k.client()


def by_key(k, client):
    fill(client, "c"), client.delete("c", ids=[1], **WHY)
    return [("c", "delete", "case 17")]


def by_filter(k, client):
    fill(client, "c"), client.delete("c", filter="seller == 1", **WHY)
    return [("c", "delete by filter", "case 17")]


def ban(k, client):
    fill(client, "c"), k.cli("ban", "c", "1", "--reason", "case 17")
    return [("c", "ban", "case 17")]


def ban_by_filter(k, client):
    fill(client, "c"), k.rest("bans/create", {"collectionName": "c", "filter": "seller == 1", "reason": "case 17"})
    return [("c", "ban", "case 17")]


def delete_that_is_a_ban(k, client):
    fill(client, "c"), client.alter_collection_properties("c", {"tidewater.deletes_are_bans": True})
    client.delete("c", ids=[1], **WHY)
    assert [made["reason"] for made in audit(k, "c", 1)["bans"]] == ["case 17"], "the ban, which outlives the audit log, lacks the reason"
    return [("c", "ban", "case 17")]


def copied_ban(k, client):
    fill(client, "c", "other"), k.cli("ban", "other", "1", "--reason", "case 17"), k.cli("bans", "copy", "other", "c")
    return [("c", "ban", "applies a ban from another collection or cluster")]


def expiry(k, client):
    create_listings(client, "c", ttl_field="ends"), client.insert("c", [row(1, version=1, ends=after(-60))])
    assert eventually(lambda: audit(k, "c", 1)["takedowns"]), "set-up: the row was not purged"
    return [("c", "expiry", "")]


def expiry_in_the_purge_of_another_call(k, client):
    create_listings(client, "c", ttl_field="ends"), client.create_partition("c", "shop"), client.release_partitions("c", ["shop"])
    client.insert("c", [row(1, version=1, ends=after(-60))]), client.drop_partition("c", "shop", **WHY)
    return [("c", "expiry", "")]


def truncate(k, client):
    fill(client, "c"), client.truncate_collection("c", **WHY)
    return [("c", "truncate", "case 17")]


def shop_to_drop(client):
    create(client), client.create_partition("c", "shop"), client.insert("c", [row(1)], partition_name="shop"), client.release_partitions("c", ["shop"])


def partition_drop(k, client):
    shop_to_drop(client), client.drop_partition("c", "shop", **WHY)
    return [("c", "drop of a partition", "case 17")]


def unfinished_drop(k, client):
    shop_to_drop(client), k.failpoint(["gateway-1"], "gateway/purge", "fail")
    body = json.dumps({"collectionName": "c", "partitionName": "shop"}).encode()
    assert "will finish by itself" in k.http(f"{k.urls[0]}/v2/vectordb/partitions/drop", body, headers={"tidewater-reason": "case 17"}), "set-up: the drop finished"
    k.failpoint(["gateway-1"], "gateway/purge", "")


def partition_drop_that_finishes_by_itself(k, client):
    unfinished_drop(k, client)
    assert eventually(lambda: audit(k, "c", 1)["takedowns"], 60), "set-up: the row was not purged"
    return [("c", "drop of a partition", "case 17")]


def import_key_1(k):
    (file := k.dir / "rows.jsonl").write_text(json.dumps(row(1)))
    assert k.cli("import", "c", file, check=False).returncode == 3, "set-up: the import did not leave the row out"


def partition_drop_that_an_import_finishes(k, client):
    unfinished_drop(k, client), import_key_1(k)
    return [("c", "drop of a partition", "case 17")]


def import_that_leaves_the_row_out(k, client):
    records = by_key(k, client)
    import_key_1(k)
    return records


def collection_drop(k, client):
    fill(client, "c")
    k.dropped = {client.describe_collection("c")["collection_id"]: "c"}
    client.drop_collection("c", **WHY)
    return [("c", "drop of the collection", "case 17")]


def forwarding(k, client):
    fill(client, "v1", "v2"), client.create_alias("v1", "c"), client.alter_collection_properties("v1", {FORWARD: "v2"})
    client.delete("c", ids=[1], **WHY), client.alter_alias("v2", "c")
    return [("v1", "delete", "case 17"), ("v2", "delete", "case 17")]


def checked_switch(k, client):
    """The takedown comes before the forwarding is set, so only the switch can apply it to the copy."""
    fill(client, "v1", "v2"), client.create_alias("v1", "c"), client.delete("c", ids=[1], **WHY)
    client.alter_collection_properties("v1", {FORWARD: "v2"}), client.alter_alias("v2", "c")
    return [("v1", "delete", "case 17"), ("v2", "switch of a name", "")]


def hold_by_a_switch(k, client):
    restored_copy(k, client), client.delete("c", ids=[1], **WHY), client.alter_alias("v2", "c", client_request_id="reason:rollback")
    return [("v1", "delete", "case 17"), ("v2", "hold for a name's takedown", "")]


def delete_during_a_switch(k, client):
    k.failpoint(["gateway-2"], "alias/compared", "pause")
    switching = background(switch, k, "v2", 1)
    try:
        assert eventually(lambda: "stopped" in k.proc("gateway-2", "status")), "set-up: the gateway did not stop"
        client.delete("c", filter="seller == 1", **WHY)
    finally:
        k.signal("gateway-2", signal.SIGCONT)
    reply = switching.result()
    return switch(k, "v2") if reply["code"] and REFUSED not in reply["message"] else reply  # The pause may have cost the gateway some changes.


def hold_during_a_switch(k, client):
    restored_copy(k, client)
    assert delete_during_a_switch(k, client)["code"] == 0, "set-up: the name did not move"
    return [("v1", "delete by filter", "case 17"), ("v2", "hold for a name's takedown", "")]


def veto_of_a_switch(k, client):
    fill(client, "v1", "v2"), client.create_alias("v1", "c")
    assert REFUSED in delete_during_a_switch(k, client)["message"], "set-up: the switch was not vetoed"
    assert not audit(k, "v2", 1)["takedowns"], "the rebuild has a record of a row that it has kept"
    return [("v1", "delete by filter", "case 17")]


def restore_that_holds_the_row(k, client):
    """The copy never has the row, so the record is the original's."""
    fill(client, "v1"), k.cli("backup", "v1", k.dir / "backups"), client.delete("v1", ids=[1], **WHY)
    k.cli("restore", "v1", k.dir / "backups", "--as", "c")
    client.insert("v1", [row(1)]), client.delete("v1", ids=[1], client_request_id="reason:too late to concern the copy")
    return [("v1", "delete", "case 17")]


def replay_of_a_restore(k, client):
    fill(client, "v1"), k.cli("backup", "v1", k.dir / "backups")
    k.failpoint(["gateway-1"], "restore/replay", "pause")
    restoring = background(k.cli, "restore", "v1", k.dir / "backups", "--as", "c")
    try:
        assert eventually(lambda: "stopped" in k.proc("gateway-1", "status")), "set-up: the restore did not reach its last step"
        k.client(1).delete("v1", ids=[1], **WHY)
    finally:
        k.signal("gateway-1", signal.SIGCONT)
    assert restoring.result(), "set-up: the restore failed"
    return [("v1", "delete", "case 17"), ("c", "restore", "")]


def returning_replica(k, client):
    _, replicas = one_sealed_row(k)
    assert live(k, gateway=1) == [1], "set-up: the row is not there"
    heal = force_recover_without(k, replicas)
    assert eventually(lambda: rest(k, 1, "entities/delete", collectionName="c", filter="id in [1]", reason="case 17")["code"] == 0), "set-up: no delete"
    assert eventually(lambda: client.upsert("c", [row(2)], timeout=10)), "set-up: the new log takes no write"
    heal()
    assert eventually(lambda: not ids(client, among=[1]), 60), "set-up: no replica returned"
    return [("c", "delete from a replaced log", "case 17")]


SOURCES = {source: {} for source in (
    by_key, by_filter, ban, ban_by_filter, delete_that_is_a_ban, copied_ban, expiry, expiry_in_the_purge_of_another_call, truncate, partition_drop,
    partition_drop_that_finishes_by_itself, partition_drop_that_an_import_finishes, import_that_leaves_the_row_out, collection_drop, forwarding,
    checked_switch, hold_by_a_switch, restore_that_holds_the_row,
)}
SOURCES |= {source: {"gateways": 2} for source in (hold_during_a_switch, veto_of_a_switch, replay_of_a_restore)}
SOURCES[returning_replica] = {"gateways": 2, "stream": 6, "query": 2}


@bug(1162)
@pytest.mark.parametrize("source", SOURCES, ids=lambda source: source.__name__)
def test_a_delete_is_on_record(up, source):
    k, client = started(up, **SOURCES[source])
    k.dropped = {}
    wanted = source(k, client)
    names = {client.describe_collection(name)["collection_id"]: name for name in client.list_collections()} | k.dropped
    found = [(names[t["collectionId"]], t["action"], t["reason"]) for t in audit(k, "c", 1)["takedowns"]]
    assert list(dict.fromkeys(found)) == wanted, f"the records are {found}"
