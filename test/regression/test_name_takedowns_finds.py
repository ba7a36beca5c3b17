"""Ways in which a takedown or a ban did not follow a name. See journal/reviews/review-of-names-and-imports.md."""
import time

import pytest

from conftest import bug, create, eventually, row
from scenarios import rest_call
from test_name_takedowns import fill, keys_in, layouts, refused, switch

LONG = 10**15


def is_banned(k, name, key):
    return "banned" in rest_call(k, "entities/upsert", collectionName=name, data=[{**row(1, seller=1), "id": key}]).get("message", "")


@bug(1220)
@pytest.mark.parametrize("command", ["copy", "sync"])
def test_bans_of_strings_that_would_bind_no_integer_are_refused(up, command):
    k = up(gateways=1)
    client = k.client()
    fill(client, "texts", kind=str), fill(client, "c", keys=[1, 2, LONG])
    k.cli("ban", "texts", "1", str(LONG), "--reason", "counterfeit")
    args = ["copy", "texts", "c"]
    if command == "sync":  # The place is as another cluster would have left it, whose c has strings.
        k.cli("bans", "sync", k.dir / "place", "texts")
        (k.dir / "place/bans/texts").rename(k.dir / "place/bans/c")
        args = ["sync", k.dir / "place", "c"]
    for _ in range(2):
        done = k.cli("bans", *args, check=False)
        assert done.returncode and "1 keys were not copied" in done.stdout, f"a banned row still shows, unannounced: {done.stdout}"
    assert keys_in(client, "c") == [2, LONG] and is_banned(k, "c", 1), "the ban that does convert was not applied"
    k.cli("ban", "c", str(LONG), "--reason", "counterfeit")
    assert not (done := k.cli("bans", *args, check=False)).returncode, f"the advice did not work: {done.stdout}"


@bug(1220)
def test_a_ban_of_zero_is_not_copied_as_one_of_the_empty_string(up):
    k = up(gateways=1)
    client = k.client()
    fill(client, "numbers"), fill(client, "c", keys=[0, 1, 2], kind=str)
    k.cli("ban", "numbers", "0", "1", "--reason", "counterfeit")
    done = k.cli("bans", "copy", "numbers", "c", check=False)
    assert done.returncode and keys_in(client, "c") == [0, 2], f"a banned row still shows, unannounced: {done.stdout}"
    k.cli("ban", "c", "0", "--reason", "counterfeit")
    assert not (done := k.cli("bans", "copy", "numbers", "c", check=False)).returncode, f"the advice did not work: {done.stdout}"


@bug(1221)
@layouts
def test_a_fast_clock_at_a_collections_creation_hides_no_takedown(up, layout):
    """The switch comes once the right clocks have passed the time that the fast one gave the creation."""
    k = up(**{"read-replica": layout})
    client = k.client()
    fill(client, "v1"), client.create_alias("v1", "c")
    k.failpoint(["gateway-1"], "clock", "shift 8s")
    k.rest("collections/create", {"collectionName": "v2", "dimension": 4})
    created = time.time()
    other = k.client(1)
    other.delete("c", ids=[1]), other.insert("v2", [row(1, seller=1)])
    assert eventually(lambda: time.time() > created + 8)
    assert refused(reply := switch(k, "v2", 1), "1"), f"the switch undid a takedown: {reply}"


@bug(1221)
@layouts
def test_fast_clocks_of_a_gateway_and_of_other_logs_hide_no_takedown(up, layout):
    """The nodes that hold another collection's log are fast from before its creation."""
    k = up(stream=6, **{"read-replica": layout})
    client, other = k.client(), k.client(1)
    create(client, "v1"), client.create_alias("v1", "c")
    k.failpoint(["gateway-1", *(fast := set(k.streams) - set(k.replicas("v1/0")))], "clock", "shift 4s")
    create(other, "ahead"), other.insert("c", [row(1)])
    assert set(k.replicas("ahead/0")) == fast, "set-up: the collections share a node"
    k.rest("entities/upsert", {"collectionName": "ahead", "data": [row(1)]}), k.rest("entities/upsert", {"collectionName": "c", "data": [row(1)]})
    k.rest("collections/create", {"collectionName": "v2", "dimension": 4})
    created = time.time()
    other.delete("c", ids=[1]), other.insert("v2", [row(1)])
    assert eventually(lambda: time.time() > created + 4)
    assert refused(reply := switch(k, "v2", 1), "1"), f"the switch undid a takedown: {reply}"


@bug(1222)
def test_a_restore_under_a_name_holds_the_takedowns_of_a_holder_that_was_itself_restored(up):
    k = up(gateways=1)
    client, place = k.client(), k.dir / "backups"
    fill(client, "c", "v2")
    k.cli("backup", "c", place), k.cli("backup", "v2", place)
    client.drop_collection("c")
    k.cli("restore", "c", place)
    client.delete("c", ids=[1])
    client.drop_collection("c")
    done = k.cli("restore", "v2", place, "--as", "c", check=False)
    assert keys_in(client, "c") == [2, 3] and "1 rows are held" in done.stdout, f"a takedown came back, or a row is missing unannounced: {done.stdout}"
    client.drop_collection("c")
    k.cli("restore", "v2", place, "--as", "c", "--ignore-deletes-in", "c")
    assert keys_in(client, "c") == [1, 2, 3], "the deletes under a scratch name cannot be ignored"
