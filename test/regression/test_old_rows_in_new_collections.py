"""A name keeps the takedowns from before its next holder was created. See docs/guide/aliases.md."""
import pytest

from conftest import bug, row
from scenarios import rest_call
from test_name_takedowns import fill, keys_in, refused, seal, switch


@bug(1320)
@pytest.mark.parametrize("holder, record", [("live", "small"), ("live", "large"), ("truncated", "small"), ("dropped", "small"), ("dropped", "large")])
def test_rows_that_were_read_before_the_rebuild_was_created(up, holder, record):
    """Keys 1 and 2 stay down, and key 3 is listed again."""
    k = up(gateways=1, **{"read-replica": "remote" if record == "large" else "local"})
    client = k.client()
    fill(client, "v1", keys=range(1, 5)), client.create_alias("v1", "c")
    client.delete("c", ids=[1, 2, 3])
    client.insert("c", [row(3, seller=3)])
    if holder == "truncated":
        k.rest("collections/truncate", {"collectionName": "c"})
    seal(k, client, "v1")
    if holder == "dropped":
        client.drop_alias("c"), client.drop_collection("v1")
    if record == "large":
        k.failpoint(["gateway-1"], "alias/record-full", "fail")
    fill(client, "v2", keys=range(1, 5))

    def move():
        return rest_call(k, "collections/rename", collectionName="v2", newCollectionName="c") if holder == "dropped" else switch(k, "v2")

    assert refused(reply := move(), "1, 2"), f"the name passed, or a relisted key stopped it: {reply}"
    client.delete("v2", ids=[1])
    assert refused(reply := move(), "2"), reply
    client.delete("v2", ids=[2]) if holder == "dropped" else client.insert("c", [row(2, seller=2)])
    assert (reply := move())["code"] == 0, f"the refusal's advice did not work: {reply}"
    client.insert("c", [row(2, seller=2)])
    assert keys_in(client, "c") == [2, 3, 4], "the move undid a takedown, or lost a row"


@bug(1320)
@pytest.mark.parametrize("when", ["before", "during"])
def test_old_rows_that_are_written_to_a_restored_copy(up, when):
    """The backup lacks key 1. The restore holds keys 2 and 3, and the operator releases 3."""
    k = up(gateways=1)
    client = k.client()
    fill(client, "v1", keys=range(1, 5)), client.create_alias("v1", "c")
    client.delete("c", ids=[1])
    k.cli("backup", "v1", k.dir / "backups")
    client.delete("c", ids=[2, 3])
    for flags in (), ("--release", "3"):
        k.cli("restore", "v1", k.dir / "backups", "--as", "v2", *flags)
    if when == "during":
        k.failpoint(["gateway-1"], "alias/scanning", "sleep 4s")
        with pytest.raises(Exception, match="(?i)deadline|timeout|not moved yet"):
            client.alter_alias("v2", "c", timeout=2)
    client.upsert("v2", [row(key, seller=key) for key in (1, 2, 4)])
    assert refused(reply := switch(k, "v2"), "1, 2"), f"the name passed, or a released row stopped it: {reply}"
    client.delete("v2", ids=[1, 2])
    assert switch(k, "v2")["code"] == 0 and keys_in(client, "c") == [3, 4], "the switch failed, or lost a row"


@bug(1320)
def test_old_rows_that_are_written_to_an_earlier_holder(up):
    k = up(gateways=1)
    client = k.client()
    fill(client, "v1"), fill(client, "v2", keys=[2, 3]), client.create_alias("v1", "c")
    client.delete("c", ids=[1, 2])
    client.insert("c", [row(2, seller=2)])
    client.alter_alias("v2", "c")
    client.upsert("v1", [row(1, seller=1), row(2, seller=2)])
    assert refused(reply := switch(k, "v1"), "1"), f"a switch back undid a takedown: {reply}"


@bug(1320)
@pytest.mark.parametrize("record", ["small", "large"])
def test_a_rebuild_of_old_rows_that_is_restored_under_the_name(up, record):
    k = up(gateways=1)
    client = k.client()
    fill(client, "c", keys=range(1, 10))
    client.delete("c", ids=list(range(1, 9)))
    client.drop_collection("c")
    fill(client, "v2", keys=range(1, 10))
    k.cli("backup", "v2", k.dir / "backups")
    if record == "large":
        k.failpoint(["gateway-1"], "alias/record-full", "fail")
    done = k.cli("restore", "v2", k.dir / "backups", "--as", "c", check=False)
    assert keys_in(client, "c") == [9] and "WARNING: 8 rows are held" in done.stdout, f"a takedown came back: {done.stdout}"
