"""Replicas store again the bans that the object store has lost."""
import shutil

import pytest

from conftest import attempt, bug, create, eventually, row
from scenarios import await_release, rest_call, restart
from test_second_restores_finds import drop


def sealed_bans(k):
    """Bans keys 1 to 3 of c and lifts the ban of 2, in separate writes. Returns once the log has let go of them."""
    create(client := k.client(), shards=1)
    made = [rest_call(k, "bans/create", collectionName="c", id=[key], reason="counterfeit")["data"]["banId"] for key in (1, 2)]
    assert rest_call(k, "bans/lift", collectionName="c", id=[2], banIds=[made[1]], reason="appeal")["code"] == 0, "set-up: no lift"
    k.cli("ban", "c", "3", "--reason", "counterfeit")
    client.flush("c", timeout=60)
    await_release(k)
    assert eventually(lambda: list(k.dir.glob("store/bans/c/tallies/*-4"))), "set-up: the bans were not counted"
    return client


def lose_files(k):
    """A merge that is under way may store another."""
    def none_left():
        for file in list(k.dir.glob("store/bans/c/*.[ab]")):
            file.unlink(missing_ok=True)
        return rest_call(k, "bans/list", collectionName="c")["code"] != 0
    assert eventually(none_left), "set-up: the loss does not show"


def refused(k, name="c"):
    return [key for key in range(5) if rest_call(k, "entities/upsert", collectionName=name, data=[row(key)])["code"]]


@bug(841)
@pytest.mark.parametrize("lost", ["files", "files and tallies"])
def test_running_replicas_store_lost_bans_again(up, tmp_path, lost):
    """The failpoint stands for a minute's wait."""
    k = up()
    sealed_bans(k)
    k.cli("backup", "c", tmp_path / "backups")
    shutil.rmtree(tmp_path / "backups/bans")
    lose_files(k)
    if lost != "files":
        shutil.rmtree(k.dir / "store/bans/c/tallies")
    k.failpoint(k.streams, "stream/bans-check-due", "fail")
    assert eventually(lambda: "bans_repaired" in k.cli("status", check=False).stdout, 60), "status reports no repair"
    assert rest_call(k, "bans/list", collectionName="c")["code"] == 0, "the bans cannot be listed after their repair"
    drop(k, "c")
    k.cli("restore", "c", tmp_path / "backups", "--as", "copy")
    assert refused(k, "copy") == [1, 3], "a restore lacks the bans or the lift that were stored again"


@bug(841)
def test_other_bans_in_the_place_do_not_hide_a_loss(up, tmp_path):
    k, place = up(), tmp_path / "backups"
    create(k.client(), "other", shards=1)
    k.cli("ban", "other", *map(str, range(10, 20)), "--reason", "stolen")
    k.cli("bans", "sync", tmp_path / "elsewhere", "other")
    sealed_bans(k)
    k.cli("backup", "c", place)
    shutil.rmtree(place / "bans/c")
    shutil.copytree(tmp_path / "elsewhere/bans/other", place / "bans/c")
    lose_files(k)
    drop(k, "c")
    done = k.cli("restore", "c", place, "--as", "copy", check=False)
    assert done.returncode and "has lost a file" in done.stdout, f"a restore that lacks some bans asked for no consent: {done.stdout}"


@bug(995)
def test_the_steps_for_bans_that_no_replica_has(up):
    k = up()
    client = sealed_bans(k)
    lose_files(k)
    restart(k, *k.streams)
    settled = lambda: any(kind in k.cli("status", check=False).stdout for kind in ("bans_unreadable", "bans_repaired"))
    assert eventually(lambda: all(k.status(node) for node in k.streams)), "set-up: the nodes did not start"
    k.failpoint(k.streams, "stream/bans-check-due", "fail")
    assert eventually(settled, 60), "status reports neither the loss nor a repair"
    shutil.rmtree(k.dir / "store/bans/c/tallies")
    for key in "3", "1":
        assert eventually(lambda key=key: k.cli("ban", "c", key, "--reason", "counterfeit")), "set-up: a ban was not repeated"
    client.flush("c", timeout=60)
    for when in "after the steps", "after a further restart":
        assert eventually(lambda: refused(k) == [1, 3], 60), f"{when}, the keys that are refused are {refused(k)}"
        assert eventually(lambda: rest_call(k, "bans/list", collectionName="c")["code"] == 0), f"{when}, the bans cannot be listed"
        restart(k, *k.streams)


@bug(1302)
@pytest.mark.parametrize("name", ["c", "renamed"])
def test_other_bans_that_are_synced_under_a_dropped_name_hide_no_loss(up, tmp_path, name):
    k, true, other = up(), tmp_path / "true", tmp_path / "other"
    client = sealed_bans(k)
    k.cli("bans", "sync", true, "c")
    create(client, "other"), create(client, "next")
    k.cli("ban", "other", *map(str, range(10, 20)), "--reason", "stolen")
    k.cli("bans", "sync", other, "other")
    (other / "bans/other").rename(other / "bans" / name)
    if name != "c":
        client.rename_collection("c", name)
        (true / "bans/c").rename(true / "bans" / name)
    for file in list(k.dir.glob("store/bans/c/*.[ab]")):
        file.unlink()
    drop(k, name)
    take_name = lambda: rest_call(k, "collections/rename", collectionName="next", newCollectionName=name)
    done = k.cli("bans", "sync", other, name, check=False)
    assert done.returncode and "has lost a file" in done.stdout, f"the sync took other bans for the lost ones: {done.stdout}"
    assert "has lost a file" in str(reply := take_name()), f"the name moved without its bans: {reply}"
    k.cli("bans", "sync", true, name)
    assert take_name()["code"] == 0 and refused(k, name) == [1, 3], "the lost bans did not free the name"


@bug(1302)
def test_new_bans_hide_no_loss_from_the_names_next_collection(up, tmp_path):
    k = up(**{"read-replica": "local"})
    create(client := k.client(), shards=1)
    k.cli("ban", "c", "1", "--reason", "counterfeit")
    client.flush("c", timeout=60)
    first = list(k.dir.glob("store/bans/c/*.[ab]"))
    k.cli("ban", "c", "3", "--reason", "counterfeit")
    client.flush("c", timeout=60)
    k.cli("bans", "sync", tmp_path / "place", "c")
    drop(k, "c")
    for file in first:
        file.unlink()
    create(client, shards=1)
    assert eventually(lambda: "bans_unreadable" in k.cli("status", check=False).stdout, 60), "set-up: the loss does not show"
    k.cli("ban", "c", "10", "11", "--reason", "stolen")
    client.flush("c", timeout=60)
    assert "has lost a file" in str(reply := rest_call(k, "bans/list", collectionName="c")), f"new bans hid the loss: {reply}"
    k.cli("bans", "sync", tmp_path / "place", "c")
    assert eventually(lambda: rest_call(k, "entities/upsert", collectionName="c", data=[row(0)])["code"] == 0, 60), "the sync repaired nothing"
    assert refused(k) == [1, 3], f"the keys that are refused are {refused(k)}"


@bug(1302)
def test_ledger_that_has_lost_every_file_stops_the_names_next_collection(up):
    client = sealed_bans(k := up())
    drop(k, "c")
    for file in list(k.dir.glob("store/bans/c/*.[ab]")):
        file.unlink()
    create(client, shards=1)
    assert not attempt(client.upsert, "c", [row(1)], timeout=3), "a key whose ban was lost was written"
