"""A name keeps its takedowns, however it passes to other rows. See docs/guide/aliases.md."""
import itertools
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from pymilvus import MilvusException

from conftest import BINARY, attempt, bug, create, eventually, ids, row
from scenarios import await_release, background, rest_call
from test_operators_names_finds import old_cluster, previous, run_with  # noqa: F401

REFUSED = "were taken down or banned under"
layouts = pytest.mark.parametrize("layout", ["local", "remote"])


def fill(client, *names, keys=(1, 2, 3), kind=int):
    for name in names:
        client.create_collection(name, dimension=4, id_type="int" if kind is int else "string", max_length=32, num_shards=2, timeout=30)
        client.insert(name, [{**row(key, seller=key), "id": kind(key)} for key in keys])


def keys_in(client, name):
    return sorted(int(found["id"]) for found in client.query(name, "seller >= 0", ["id"], consistency_level="Strong", timeout=20))


def switch(k, to, gateway=0):
    return rest_call(k, "aliases/alter", gateway, collectionName=to, aliasName="c")


def refused(reply, keys):
    return REFUSED in reply.get("message", "") and reply["message"].endswith(f"in all: {keys}")


def seal(k, client, name):
    """Afterwards the takedowns are only in the record, which has their digests."""
    client.flush(name, timeout=30)
    for shard in range(2):
        await_release(k, f"{name}/{shard}")


def restored_copy(k, client, **rows):
    fill(client, "v1", **rows)
    client.create_alias("v1", "c")
    k.cli("backup", "v1", k.dir / "backups")
    k.cli("restore", "v1", k.dir / "backups", "--as", "v2")
    return lambda *flags: k.cli("restore", "v1", k.dir / "backups", "--as", "v2", *flags).stdout


@bug(1001)
@pytest.mark.parametrize("kind, sealed, layout", [(int, False, "local"), (int, True, "remote"), (str, False, "remote"), (str, True, "local")])
def test_a_switch_to_a_rebuild_names_the_keys_that_are_down(up, kind, sealed, layout):
    k = up(**{"read-replica": layout})
    client = k.client()
    fill(client, "v1", "v2", keys=range(1, 7), kind=kind)
    client.create_alias("v1", "c")
    client.delete("c", ids=[kind(1), kind(4)])
    client.delete("v1", filter="seller == 2")
    k.cli("ban", "c", "3", "--reason", "counterfeit")
    client.insert("c", [{**row(4, seller=4), "id": kind(4)}])
    if sealed:
        seal(k, client, "v1"), seal(k, client, "v2")
    with pytest.raises(MilvusException, match=REFUSED):
        client.alter_alias("v2", "c")
    reply = switch(k, "v2")
    assert refused(reply, "1, 2, 3" if kind is int else '"1", "2", "3"'), reply
    assert keys_in(client, "c") == [4, 5, 6] and keys_in(client, "v2") == [1, 2, 3, 4, 5, 6], "a refusal changed some rows"
    k.cli("bans", "copy", "c", "v2")
    client.delete("v2", ids=[kind(1), kind(2)])
    client.alter_alias("v2", "c")
    assert keys_in(client, "c") == [4, 5, 6], "the refusal's advice did not work"


@bug(1001)
@pytest.mark.parametrize("way", ["alias_made_again", "alias_of_a_dropped_collection", "rename", "rename_after_drop", "across_databases"])
def test_a_free_name_keeps_its_takedowns(up, way):
    """Key 1 stays down, and key 2 is listed again."""
    k = up(gateways=1)
    client = k.client()
    old = "v1" if way.startswith("alias") else "c"
    fill(client, old)
    client.create_database("staging")
    database = "staging" if way == "across_databases" else "default"
    builder = k.client()
    builder.using_database(database)
    fill(builder, "v2")
    if old != "c":
        client.create_alias(old, "c")
    client.delete("c", ids=[1, 2])
    client.insert("c", [row(2, seller=2)])
    if old != "c":
        client.drop_alias("c")
    if "drop" in way:
        client.drop_collection(old)
        assert eventually(lambda: len({file.parts[-3] for file in (k.dir / "store/logs").glob("*/*/founder-*")}) == 1), "set-up: the files were not swept"
    elif old == "c":
        client.rename_collection("c", "old")

    def take():
        if old != "c":
            return rest_call(k, "aliases/create", collectionName="v2", aliasName="c")
        return rest_call(k, "collections/rename", dbName=database, collectionName="v2", newDbName="default", newCollectionName="c")

    reply = take()
    assert refused(reply, "1"), f"the name passed, or a relisted key stopped it: {reply}"
    builder.delete("v2", ids=[1])
    assert take()["code"] == 0 and keys_in(client, "c") == [2, 3], "the name did not pass once the key was deleted"


@bug(1001)
def test_a_chain_of_switches_and_a_switch_back(up):
    k = up(gateways=1)
    client = k.client()
    fill(client, "v1", "v3", keys=range(1, 6))
    fill(client, "v2", keys=[3, 4, 5])
    client.create_alias("v1", "c")
    client.delete("c", ids=[1, 2])
    client.delete("v2", ids=[5])  # v2 does not have the name yet.
    client.alter_alias("v2", "c")
    client.insert("c", [row(2, seller=2)])
    client.delete("c", ids=[3])
    client.delete("v1", ids=[4])  # v1 no longer has it.
    assert refused(reply := switch(k, "v3"), "1, 3"), f"the takedowns of both earlier holders must count, and no others: {reply}"
    assert refused(reply := switch(k, "v1"), "3"), f"a switch back undid a takedown: {reply}"
    client.delete("v1", ids=[3])
    client.alter_alias("v1", "c")
    client.drop_collection("v2")
    assert refused(reply := switch(k, "v3"), "1, 3"), f"a dropped holder's takedowns and relistings must count: {reply}"


def test_what_is_no_takedown_stops_no_switch(up):
    k = up(gateways=1)
    client = k.client()
    fill(client, "v1", keys=range(1, 5))
    client.create_alias("v1", "c")
    client.delete("c", ids=[1])  # before v2 is created
    client.insert("c", [row(1, seller=1)])
    fill(client, "v2", keys=range(1, 7))
    k.cli("ban", "c", "2", "--reason", "counterfeit")
    k.cli("unban", "c", "2", "--reason", "appeal")
    client.delete("c", ids=[3])
    client.insert("c", [row(2, seller=2), row(3, seller=3)])
    k.rest("collections/truncate", {"collectionName": "c"})
    client.alter_collection_properties("v1", {"collection.ttl.seconds": 1})
    client.delete("c", ids=[5])
    client.insert("c", [row(5, seller=5), row(6, seller=6)])
    assert eventually(lambda: keys_in(client, "c") == []), "set-up: the rows did not expire"
    client.alter_alias("v2", "c")
    assert keys_in(client, "c") == [1, 2, 3, 4, 5, 6], "the switch removed a row"


@bug(1001)
def test_a_dropped_partition_and_another_type_of_key(up):
    k = up(gateways=1)
    client = k.client()
    fill(client, "v1", keys=[1])
    fill(client, "v2", kind=str)
    client.create_alias("v1", "c")
    client.create_partition("c", "uk")
    client.insert("c", [row(2, seller=2)], partition_name="uk")
    client.drop_partition("c", "uk")
    assert refused(reply := switch(k, "v2"), '"2"'), reply
    seal(k, client, "v1")
    assert refused(reply := switch(k, "v2"), '"2"'), reply


@bug(1001)
def test_a_switch_to_an_import_of_an_earlier_export(up):
    k = up(gateways=1)
    client = k.client()
    fill(client, "v1")
    client.create_alias("v1", "c")
    k.cli("export", "v1", k.dir / "v1.parquet")
    client.delete("c", ids=[1])
    k.cli("import", "v2", k.dir / "v1.parquet")
    assert refused(reply := switch(k, "v2"), "1"), reply


@bug(1000)
@pytest.mark.parametrize("kind, way", [(int, "switch"), (str, "sealed_switch"), (int, "rename_after_drop")])
def test_a_restored_copy_holds_the_rows_for_release(up, kind, way):
    k = up(gateways=1)
    client = k.client()
    restore = restored_copy(k, client, keys=range(1, 7), kind=kind)
    client.delete("c", ids=[kind(1), kind(4)])
    client.delete("c", filter="seller in [2, 5]")
    k.cli("ban", "c", "3", "--reason", "counterfeit")
    client.insert("c", [{**row(4, seller=4), "id": kind(4)}])
    if way == "sealed_switch":
        seal(k, client, "v1")
    if way == "rename_after_drop":
        client.drop_alias("c"), client.drop_collection("v1")
        client.create_alias("v2", "c")
    else:
        client.alter_alias("v2", "c")
    assert keys_in(client, "c") == [4, 6], "the copy shows a takedown, or has lost a relisted row"
    listed = restore("--list-held")
    assert [key for key in range(1, 7) if any(line.lstrip('"').startswith(str(key)) and "v1" in line for line in listed.splitlines())] == [1, 2, 5], listed
    client.delete("c", ids=[kind(5)])
    restore("--release", "1", "--release", "3", "--release", "5")
    assert keys_in(client, "c") == [1, 4, 6], "a release must bring back the held row, and none that is banned or was taken down again"


@bug(1001)
@pytest.mark.parametrize("freed_by", ["drop", "drop_alias"])
def test_a_rebuild_that_is_restored_under_the_name_holds_its_takedowns(up, freed_by):
    k = up(gateways=1)
    client = k.client()
    fill(client, "c" if freed_by == "drop" else "v1", "v2")
    freed_by == "drop" or client.create_alias("v1", "c")
    k.cli("backup", "v2", k.dir / "backups")
    client.delete("c", ids=[1, 2])
    client.insert("c", [row(2, seller=2)])
    client.drop_collection("c") if freed_by == "drop" else client.drop_alias("c")
    done = k.cli("restore", "v2", k.dir / "backups", "--as", "c", check=False)
    assert keys_in(client, "c") == [2, 3] and "WARNING: 1 rows are held" in done.stdout, f"a takedown came back, or a row is missing unannounced: {done.stdout}"
    k.cli("restore", "v2", k.dir / "backups", "--as", "c", "--release", "1")
    assert keys_in(client, "c") == [1, 2, 3], "the row could not be released"


@bug(1000)
def test_a_restored_copy_keeps_what_its_operator_and_clients_put_there(up):
    k, moment = up(gateways=1), lambda: time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
    client = k.client()
    fill(client, "v1")
    client.create_alias("v1", "c")
    k.cli("backup", "v1", k.dir / "backups")
    time.sleep(1)
    until = moment()
    client.delete("c", ids=[1])
    k.cli("restore", "v1", k.dir / "backups", "--as", "v2", "--replay-until", until)
    client.upsert("v2", [row(2, seller=2)])
    client.delete("c", ids=[2, 3])
    assert refused(reply := switch(k, "v2"), "2"), f"a row that no backup has cannot be held: {reply}"
    assert keys_in(client, "v2") == [1, 2, 3], "a refusal changed some rows"
    client.delete("v2", ids=[2])
    client.alter_alias("v2", "c")
    assert keys_in(client, "c") == [1], "the switch repeated a delete that the restore was told to undo"


@bug(1000)
@bug(1001)
@bug(488)
@pytest.mark.parametrize("moment", ["scanning", "compared"])
@pytest.mark.parametrize("target, how", [("rebuild", "delete"), ("rebuild", "ban"), ("restored", "delete"), ("restored", "ban")])
def test_a_takedown_during_a_switch(up, target, how, moment):
    """The gateway that switches stops in its scan, or after its last check."""
    k = up()
    client = k.client()
    if target == "restored":
        restored_copy(k, client)
    else:
        fill(client, "v1", "v2"), client.create_alias("v1", "c")
    k.failpoint(["gateway-2"], f"alias/{moment}", "pause")
    switching = background(switch, k, "v2", 1)
    try:
        assert eventually(lambda: "stopped" in k.proc("gateway-2", "status")), "set-up: the gateway did not stop"
        k.cli("ban", "c", "1", "--reason", "counterfeit", node="gateway-1") if how == "ban" else client.delete("c", filter="seller == 1")
    finally:
        k.signal("gateway-2", signal.SIGCONT)
    reply = switching.result()
    if reply["code"] and REFUSED not in reply["message"]:  # The pause has cost the gateway some of the changes.
        reply = switch(k, "v2")
    assert keys_in(client, "c") == [2, 3], "the switch undid a takedown"
    if target == "restored":
        assert reply["code"] == 0, reply
    else:
        assert refused(reply, "1") and keys_in(client, "v2") == [1, 2, 3], f"a row that may be unrelated was erased: {reply}"


@pytest.mark.parametrize("kind", [int, str])
def test_a_switch_that_finds_no_takedown_reads_no_keys(up, kind):
    """v2 never had keys 1 and 2, and has deleted 3. Key 4 has been listed again."""
    k = up(gateways=1)
    client = k.client()
    fill(client, "v1", keys=range(1, 6), kind=kind), fill(client, "v2", keys=[3, 4, 5], kind=kind), client.create_alias("v1", "c")
    client.delete("c", ids=[kind(key) for key in (1, 3, 4)])
    k.cli("ban", "c", "2", "--reason", "counterfeit")
    client.insert("c", [{**row(4, seller=4), "id": kind(4)}])
    seal(k, client, "v1"), seal(k, client, "v2")
    k.failpoint(["gateway-1"], "alias/reading-keys", "fail")
    assert "injected" in switch(k, "v2").get("message", ""), "only a scan can name key 3"
    client.delete("v2", ids=[kind(3)])
    seal(k, client, "v2")
    assert (reply := switch(k, "v2"))["code"] == 0 and keys_in(client, "c") == [4, 5], reply


@bug(1001)
def test_a_switch_reads_the_keys_if_the_record_of_written_keys_is_lost(up):
    k = up(gateways=1)
    client = k.client()
    fill(client, "v1", "v2"), client.create_alias("v1", "c")
    client.delete("c", ids=[1])
    seal(k, client, "v1"), seal(k, client, "v2")
    for file in (k.dir / "store/logs").glob("*/*/written/*"):
        file.unlink(missing_ok=True)
    assert refused(reply := switch(k, "v2"), "1"), reply


@bug(1001)
def test_a_row_that_is_copied_during_the_scan(up):
    k = up()
    client = k.client()
    fill(client, "v1"), fill(client, "v2", keys=[2, 3]), client.create_alias("v1", "c")
    client.delete("c", ids=[1])
    seal(k, client, "v1")
    k.failpoint(["gateway-1"], "alias/scanning", "sleep 4s")
    assert not attempt(client.alter_alias, "v2", "c", timeout=1), "set-up: the scan ended within one call"
    client.insert("v2", [row(1, seller=1)])
    assert refused(reply := switch(k, "v2"), "1"), reply


@bug(1001)
def test_a_gateway_that_dies_in_a_switch_costs_no_row_and_no_takedown(up):
    k = up()
    client = k.client()
    fill(client, "v1", "v2"), client.create_alias("v1", "c")
    k.failpoint(["gateway-2"], "alias/compared", "kill")
    with pytest.raises(OSError):
        switch(k, "v2", 1)
    client.delete("c", ids=[1])
    k.cli("ban", "c", "2", "--reason", "counterfeit", node="gateway-1")
    assert keys_in(client, "c") == [3] and keys_in(client, "v2") == [1, 2, 3], "the abandoned switch still had an effect"
    assert refused(reply := switch(k, "v2"), "1, 2"), reply


@bug(1000)
@layouts
def test_a_switch_to_a_restored_copy_under_takedowns_and_a_slow_store(up, layout):
    k, stop, down = up(**{"read-replica": layout}), threading.Event(), []
    client = k.client()
    restored_copy(k, client, keys=range(3000))

    def take_down(gateway):
        for key in itertools.takewhile(lambda _: not stop.wait(0.02), range(gateway, 3000, 2)):
            if rest_call(k, "entities/delete", gateway, collectionName="c", filter=f"seller == {key}")["code"]:
                unknown.append(key)
                continue
            down.append(key)
            shown = rest_call(k, "entities/query", 1 - gateway, collectionName="c", filter=f"id in {down[-50:]}", outputFields=["id"], limit=100)
            assert not shown.get("data"), f"a row shows after its takedown: {shown}"

    unknown = []
    for point in "blob/read", "blob/write":
        k.failpoint(["gateway-1", "gateway-2"], point, "sleep 50ms")
    with ThreadPoolExecutor(2) as pool:
        moderators = [pool.submit(take_down, gateway) for gateway in range(2)]
        try:
            assert eventually(lambda: len(down) > 10), "set-up: no takedowns"
            client.alter_alias("v2", "c", timeout=120)
        finally:
            stop.set()
        for moderator in moderators:
            moderator.result()
    assert set(keys_in(client, "c")) - set(unknown) == set(range(3000)) - set(down) - set(unknown), "the switch undid a takedown, or lost a row"


@bug(1001)
def test_a_lost_record_of_takedowns_stops_the_switch(up):
    k = up(gateways=1)
    client = k.client()
    fill(client, "v1", "v2"), client.create_alias("v1", "c")
    client.delete("c", ids=[1])
    seal(k, client, "v1")
    for file in (k.dir / "store/takedowns").rglob("*-1-false-*"):
        file.unlink()
    assert "are missing or cannot be read" in (reply := switch(k, "v2")).get("message", ""), reply
    assert keys_in(client, "c") == [2, 3], "the name has moved"


@bug(1001)
@pytest.mark.parametrize("switched_by", [0, 1], ids=["same_gateway", "other_gateway"])
def test_a_collection_that_was_created_by_a_fast_clock(up, switched_by):
    k = up()
    client = k.client()
    fill(client, "v1"), client.create_alias("v1", "c")
    k.failpoint(["gateway-1"], "clock", "shift 10m")
    k.rest("collections/create", {"collectionName": "v2", "dimension": 4})
    other = k.client(1)
    other.insert("v2", [row(1)]), other.delete("c", ids=[1])
    assert refused(reply := switch(k, "v2", switched_by), "1"), reply


@bug(1000)
def test_a_copy_that_was_restored_before_the_horizon_is_refused(up):
    k = up(gateways=1)
    client = k.client()
    restored_copy(k, client)
    client.delete("c", ids=[1])
    seal(k, client, "v1")
    k.cli("horizon", "10s")
    assert eventually(lambda: not any((k.dir / "store/takedowns").rglob("*-1-false-*")), 90), "set-up: the record did not expire"
    assert switch(k, "v2")["code"] and keys_in(client, "c") == [2, 3], "a takedown came back once its record had expired"


@bug(1000)
@bug(1001)
def test_a_switch_is_checked_before_an_upgrade_is_finished(old_cluster):  # noqa: F811
    """Only the gateway has been upgraded, and the other nodes must still read what it stores."""
    k = old_cluster
    run_with(k, BINARY, "gateway-1")
    client = k.client()
    restored_copy(k, client)
    fill(client, "v3")
    client.delete("c", ids=[1])
    assert refused(reply := switch(k, "v3"), "1"), reply
    client.alter_alias("v2", "c")
    client.delete("c", ids=[2])
    assert keys_in(client, "c") == [3], "the switch undid a takedown"


@bug(424)
def test_a_change_of_the_keys_type_waits_until_every_ban_can_follow(up):
    k, long = up(gateways=1), str(10**15)
    client = k.client()
    fill(client, "texts", kind=str), fill(client, "numbers"), client.create_alias("texts", "c")
    k.cli("ban", "c", long, "--reason", "counterfeit")
    assert "another type of key" in switch(k, "numbers").get("message", ""), "a switch left a ban behind"
    client.drop_alias("c")
    for change in (lambda: client.create_alias("numbers", "c"), lambda: client.rename_collection("numbers", "c"), lambda: create(client, "c")):
        with pytest.raises(MilvusException, match="another type of key"):
            change()
    client.create_alias("texts", "c")
    k.cli("unban", "c", long, "--reason", "it is banned again as a number")
    client.alter_alias("numbers", "c")
    k.cli("ban", "c", long, "--reason", "counterfeit")
    client.alter_alias("texts", "c")
    client.alter_alias("numbers", "c")
    k.cli("ban", "c", "0", "--reason", "counterfeit")
    assert "the key 0" in switch(k, "texts").get("message", "") and ids(client) == [1, 2, 3], "a ban of 0 was left behind"
