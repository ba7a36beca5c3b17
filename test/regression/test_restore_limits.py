"""Restores and releases that cannot read every ban or delete, or are interrupted as their collections open."""
import shutil
import time

import pytest

from conftest import BINARY, bug, create, eventually, row
from restores import HELD_FOR_OTHERS, counts, restore_holding, retire
from scenarios import live, rest
from test_backups import majority_of, opening, paused
from test_two_clusters import second, two  # noqa: F401

CONSENT = "--accept-missing-takedowns"
NO_REPLAY = ("--replay-until", "2020-01-01T00:00:00Z")


def listing(key):
    return {"id": key, "vector": [1.0, 1.0, 0.0, 0.0]}


def keys_of(k, name):
    reply = rest(k, 1, "entities/query", collectionName=name, filter="", outputFields=["id"], consistencyLevel="Strong", limit=100)
    return {int(r["id"]) for r in reply["data"]} if reply["code"] == 0 else None


def ban(k, name, key):
    assert rest(k, 1, "bans/create", collectionName=name, id=[key], reason="counterfeit")["code"] == 0, "set-up: the ban failed"


def write(k, name, key):
    return rest(k, 1, "entities/upsert", collectionName=name, data=[listing(key)])


def listed_and_backed_up(k, key_type=int):
    k.client().create_collection("c", dimension=4, num_shards=1, **({"id_type": "string", "max_length": 9} if key_type is str else {}))
    k.client().insert("c", [listing(key_type(key)) for key in range(10)])
    k.cli("backup", "c", k.dir / "backups")
    return k.dir / "backups"


def ban_as_the_copy_opens(k, key_type, *flags):
    """Restores c as `copy`, and bans key 7 in c after the last replay before the opening has read c's deletes. Returns the command once the copy is open."""
    place = listed_and_backed_up(k, key_type)
    k.failpoint(["gateway-1"], "restore/replay", "sleep 2s")
    job = k.spawn([BINARY, "restore", "c", place, "--as", "copy", *flags, "--node", k.dir])
    assert eventually(lambda: opening(k), 30, every=0.02), "set-up: the restore never reached its last step"
    time.sleep(0.3)
    ban(k, "c", key_type(7))
    assert opening(k), "set-up: the ban came after the opening"
    return job


@bug(285)
@pytest.mark.parametrize("key_type, flags", [(int, ()), (str, ()), (str, NO_REPLAY)], ids=["int", "str", "str-no-replay"])
def test_ban_before_the_opening_binds_the_copy_though_the_command_dies(up, key_type, flags):
    """A queued edit of the banned key reaches the copy as it opens."""
    k = up()
    job = ban_as_the_copy_opens(k, key_type, *flags)
    assert eventually(lambda: not opening(k), 10, every=0.02), "set-up: the copy did not open"
    job.kill()
    if not flags:
        write(k, "copy", key_type(7))
    assert eventually(lambda: keys_of(k, "copy"), 20), "the copy cannot be read"
    assert keys_of(k, "copy") == set(range(10)) - {7}, "the copy shows a row that was banned before it opened"
    assert write(k, "copy", key_type(7)).get("bannedIds"), "the copy lacks a ban that was made before it opened"


@bug(285)
def test_row_that_is_banned_as_the_copy_opens_is_counted(up):
    k = up()
    assert ban_as_the_copy_opens(k, int, *NO_REPLAY).wait(60) == 0, "set-up: the restore failed"
    assert (len(live(k, "copy")), counts((k.dir / "output.log").read_text())) == (9, (9, 0, 1)), "the restore miscounts its rows"


@bug(286)
def test_stuck_restore_with_a_banned_string_key_can_be_resumed(up):
    """The original stalls as its copy opens, so only the operator's consent lets reads in."""
    k = up(stream=6)
    job = ban_as_the_copy_opens(k, str)
    k.failpoint(["gateway-1", "gateway-2"], "restore/replay", "fail")
    assert eventually(lambda: not opening(k), 10, every=0.02), "set-up: the copy did not open"
    job.kill()
    k.client(1).flush("c")
    with paused(k, majority_of(k, "c/0", "copy/0")):
        time.sleep(1)  # for the replays that have read c's deletes to fail
        k.failpoint(["gateway-1", "gateway-2"], "restore/replay", "")
        done = k.cli("restore", "c", k.dir / "backups", "--as", "copy", CONSENT, node="gateway-1", check=False)
        assert done.returncode == 0, f"the restore cannot be resumed: {done.stdout}"
        assert keys_of(k, "copy") == set(range(10)) - {7}, "the copy shows a banned row"


@bug(287)
def test_release_needs_consent_if_later_takedowns_cannot_be_read(up):
    """Every row is held for an emptied staging copy. Row 7 is then taken down in the original, which stalls before it seals that."""
    k = up(stream=6)
    place = listed_and_backed_up(k)
    k.cli("restore", "c", place, "--as", "staging")
    k.client().delete("staging", filter="id >= 0")
    k.client().drop_collection("staging")
    restore_holding(k, "c", place, "--as", "copy")
    release = ("restore", "c", place, "--as", "copy", "--release-deleted-in", "staging")
    stalled = majority_of(k, "c/0", "copy/0")
    k.failpoint(k.streams, "seal/before", "fail")
    k.client().delete("c", ids=[7])
    with paused(k, stalled):
        done = k.cli(*release, node="gateway-1", check=False)
        assert live(k, "copy") == [], f"a release undid a takedown: {done.stdout}"
        assert done.returncode == 1 and "rows deleted in c " in done.stdout, f"the release does not say why it was refused: {done.stdout}"
    k.cli(*release)
    assert set(live(k, "copy")) == set(range(10)) - {7}, "the release undid a takedown, or left out a live row"


@bug(288)
def test_replay_until_needs_consent_for_the_bans_of_a_stalled_original(up):
    k = up(stream=6)
    place = listed_and_backed_up(k)
    stalled = majority_of(k, "c/0")
    k.failpoint(k.streams, "seal/before", "fail")
    ban(k, "c", 7)
    with paused(k, stalled):
        done = k.cli("restore", "c", place, "--as", "copy", *NO_REPLAY, node="gateway-1", check=False)
    assert 7 not in (live(k, "copy") or []), f"a banned row came back without consent: {done.stdout}"
    assert done.returncode == 1 and "rows banned in c " in done.stdout, f"the restore does not say why it was refused: {done.stdout}"


@bug(289)
def test_restore_notices_that_the_place_has_lost_its_bans(two):  # noqa: F811
    """As when only the collection's own folder is copied to another site."""
    a, b, place = two
    ban(a, "c", 7)
    a.cli("backup", "c", place)
    retire(b, "c", place)
    shutil.rmtree(place / "bans")
    a.cli("restore", "c", place, "--as", "copy")  # This cluster has them itself.
    done = b.cli("restore", "c", place, check=False)
    assert done.returncode == 1 and "rows banned in c " in done.stdout, f"the restore lost a ban in silence: {done.stdout}"
    b.cli("restore", "c", place, CONSENT)


@bug(290)
def test_damaged_manifest_that_alone_tells_of_another_cluster_needs_consent(two):  # noqa: F811
    a, b, place = two
    b.cli("restore", "c", place, "--as", "copy", CONSENT)
    b.client().delete("copy", ids=[7])
    b.cli("backup", "copy", place)
    (manifest,) = place.glob("copy/*/manifest.json")
    manifest.write_text(manifest.read_text()[:-9])
    done = a.cli("restore", "c", place, "--as", "new", check=False)
    assert done.returncode == 1 and "copy/" in done.stdout, f"a takedown was undone without consent: {done.stdout}"


@bug(291)
def test_copy_that_returns_to_its_originals_name_keeps_the_takedowns_of_a_later_namesake(up):
    """The original is created anew and loaded again, as for another shard count, and then has a takedown."""
    k = up()
    place, client = listed_and_backed_up(k), k.client()
    k.cli("restore", "c", place, "--as", "copy")
    client.drop_collection("c")
    create(client, shards=2)
    client.insert("c", [row(key) for key in range(10)])
    client.delete("c", ids=[7])
    k.cli("backup", "copy", place)
    client.drop_collection("c")
    done = k.cli("restore", "copy", place, "--as", "c")
    assert set(live(k)) == set(range(10)) - {7}, f"a takedown was undone under its own name: {done.stdout}"


@bug(300)
def test_every_restore_warns_of_an_emptied_copy_whose_deletes_are_bans(up):
    k = up()
    place, client = listed_and_backed_up(k), k.client()
    k.cli("restore", "c", place, "--as", "staging")
    client.alter_collection_properties("staging", {"tidewater.deletes_are_bans": True})
    client.delete("staging", filter="id >= 0")
    for attempt in "first", "second":
        assert rest(k, 0, "collections/drop", collectionName="c")["code"] == 0, "set-up: the drop failed"
        done = k.cli("restore", "c", place, check=False)
        assert done.returncode == HELD_FOR_OTHERS and "WARNING" in done.stdout, f"the {attempt} restore succeeded with no rows: {done.stdout}"
