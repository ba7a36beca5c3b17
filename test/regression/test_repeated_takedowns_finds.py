"""What an independent test found in the repeat of a former primary's takedowns."""
import pytest

from conftest import bug, create, eventually, ids, row
from test_standby import copy, promote


def fill(client, name, keys):
    create(client, name)
    client.insert(name, [row(key) for key in keys], timeout=60), client.flush(name, timeout=60)


def fail_over(k, second_cluster):
    second = promote(k, second_cluster)
    assert eventually(lambda: second.cli("status"), 60), "set-up: the new cluster did not start"
    return second, second.client()


@bug(2180)
@pytest.mark.parametrize("case", ["emptied", "control"])
def test_deletes_in_a_collection_that_had_lost_its_name_are_not_repeated_under_that_name(up, second_cluster, case):
    """The primary switches an alias, and clears out the collection that it left. The operator switches here too, as the command asks."""
    k = up(stream=3, query=1)
    client = k.client()
    fill(client, "blue", [1, 2, 3]), fill(client, "green", [1, 2, 3]), client.create_alias("blue", "live", timeout=60), copy(k)
    client.alter_alias("green", "live", timeout=60)
    if case != "control":
        client.delete("blue", filter="id >= 0", timeout=60), client.flush("blue", timeout=60)
    assert ids(client, "live") == [1, 2, 3], "set-up: the primary's alias lost rows"
    second, promoted = fail_over(k, second_cluster)
    promoted.alter_alias("green", "live", timeout=60)
    printed = second.cli("repeat-takedowns", k.dir / "store").stdout
    assert ids(promoted, "live") == [1, 2, 3], f"rows that nobody took down under the alias were deleted: {printed!r}"


@bug(2181)
@pytest.mark.parametrize("case", ["emptied", "control"])
def test_a_key_that_was_listed_again_is_spared_after_its_collection_is_emptied(up, second_cluster, case):
    """The command is run again after a switch, as the guide asks once the primary has sealed more."""
    k = up(stream=3, query=1)
    client = k.client()
    fill(client, "blue", [1, 2]), client.create_alias("blue", "live", timeout=60), copy(k)
    client.delete("live", ids=[1], timeout=60), client.flush("blue", timeout=60)
    second, promoted = fail_over(k, second_cluster)
    second.cli("repeat-takedowns", k.dir / "store")
    promoted.insert("live", [row(1)], timeout=60)
    fill(promoted, "green", [1, 2]), promoted.alter_alias("green", "live", timeout=60)
    if case != "control":
        promoted.delete("blue", filter="id >= 0", timeout=60)
    printed = second.cli("repeat-takedowns", k.dir / "store").stdout
    assert ids(promoted, "live") == [1, 2], f"a key that was listed again in the new cluster was deleted: {printed!r}"


@bug(2182)
@pytest.mark.parametrize("case", ["strings", "control"])
def test_repeated_takedowns_reach_a_name_that_has_moved_to_string_keys(up, second_cluster, case):
    """A switch takes 1 and "1" for the same key, and so do bans. The control keeps integer keys."""
    k = up(stream=3, query=1)
    client = k.client()
    fill(client, "blue", [1, 2]), client.create_alias("blue", "live", timeout=60), copy(k)
    client.delete("live", ids=[1], timeout=60), client.flush("blue", timeout=60)
    second, promoted = fail_over(k, second_cluster)
    if case == "control":
        fill(promoted, "green", [1, 2])
    else:
        promoted.create_collection("green", dimension=4, id_type="string", max_length=8, timeout=60)
        promoted.insert("green", [row(key, id=str(key)) for key in (1, 2)], timeout=60)
    promoted.alter_alias("green", "live", timeout=60)
    printed = second.cli("repeat-takedowns", k.dir / "store").stdout
    served = sorted(int(r["id"]) for r in promoted.query("live", "", ["id"], limit=10, consistency_level="Strong", timeout=30))
    assert served == [2] or "WARNING" in printed, f"the alias serves {served}, and the command said only: {printed!r}"


@bug(2183)
@pytest.mark.parametrize("case", ["restored", "created", "control"])
def test_repeated_takedowns_reach_a_collection_that_was_dropped_and_made_again(up, second_cluster, case):
    """The primary's store cannot be read until the collection has been replaced under its own name. In the control it can be before."""
    k = up(stream=3, query=1)
    client, backups = k.client(), k.dir / "backups"
    fill(client, "c", [1, 2, 3]), copy(k)
    client.delete("c", ids=[1], timeout=60), k.cli("ban", "c", "2", "--reason", "counterfeit"), client.flush("c", timeout=60)
    second, promoted = fail_over(k, second_cluster)
    second.cli("backup", "c", backups)
    if case == "control":
        second.cli("repeat-takedowns", k.dir / "store")
    promoted.drop_collection("c", timeout=60)
    fill(promoted, "c", [1, 2, 3]) if case == "created" else second.cli("restore", "c", backups)
    printed = second.cli("repeat-takedowns", k.dir / "store").stdout
    served = ids(promoted)
    assert 2 not in served and (1 not in served or "WARNING" in printed), f"the name serves {served}, and the command said only: {printed!r}"
