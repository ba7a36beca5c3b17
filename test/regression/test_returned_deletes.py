"""A returning replica's deletes, when the record of written keys cannot say which keys were listed again (bug 877)."""
import shutil
from signal import SIGCONT

from conftest import bug, create, eventually, row
from scenarios import await_release, background, destroyed, live, rest
from test_log import force_recover_without
from test_market_finds import FORWARD, copy, create_listings
from test_two_clusters import second  # noqa: F401

KEYS = [1, 2, 3, 4, 5]


def force_and_delete(k, name="c"):
    """Forces the shard to go on without its replicas, which then delete every key but 5. Returns them, and what heals the cut."""
    k.client().flush(name, timeout=60)
    await_release(k, f"{name}/0")
    assert eventually(lambda: live(k, gateway=1) == KEYS), "set-up: the rows are not there"
    heal = force_recover_without(k, old := k.replicas(f"{name}/0"))
    assert eventually(lambda: rest(k, 1, "entities/delete", collectionName="c", filter="id in [1, 2, 3, 4]")["code"] == 0), "set-up: no delete"
    return old, heal


def relist(k, key, gateway=0):
    assert eventually(lambda: rest(k, gateway, "entities/upsert", collectionName="c", data=[row(key, version=2)])["code"] == 0, 90), "set-up: no listing"


def edit(k, key, gateway=0):
    sent = lambda: rest(k, gateway, "entities/upsert", collectionName="c", data=[{"id": key, "version": 3}], partialUpdate=True)["code"] == 0
    assert eventually(sent, 60), "set-up: no edit"


def seal_and_trim(k, nodes, name="c"):
    assert eventually(lambda: k.client().flush(name, timeout=60) or True, 120), "set-up: no flush"
    released = f'tidewater_stream_backlog_bytes{{shard="{name}/0"}} 0'
    assert eventually(lambda: all(released in k.page(node, "/metrics").splitlines() for node in nodes), 90), "set-up: the log is not trimmed"


def lose_the_record(k, old, name="c"):
    """Leaves no trace of the writes so far but their rows. A restarted replica replays them from its disk, so a later seal must trim them again."""
    seal_and_trim(k, others := set(k.streams) - set(old), name)
    for node in others:
        k.kill(node)
    folders = list((k.dir / "store/logs").rglob("written"))
    assert folders, "set-up: there is no record"
    for folder in folders:
        shutil.rmtree(folder)
    for node in others:
        k.start(node)
    edit(k, 5)
    seal_and_trim(k, others, name)


def settles_at(k, old, keys):
    """Every old replica has returned and handed over its deletes, and those keys are left."""
    reports = lambda: sum(log.read_text().count("a replica has returned with") for log in k.dir.glob("logs/gateway-*.log"))
    assert eventually(lambda: reports() and not list(k.dir.rglob("*.superseded")), 90), f"the deletes of {old} were not handed over"
    assert eventually(lambda: live(k) == keys), f"the rows are {live(k)}, not {keys}"


def with_rows(k):
    create(client := k.client())
    client.insert("c", [row(key, version=1) for key in KEYS])
    return k


@bug(877)
def test_returned_delete_spares_only_listings_without_the_record(up):
    """Row 1 is left alone, 2 is edited, 3 is listed again, and 4 is listed again and edited."""
    k = with_rows(up(stream=6))
    old, heal = force_and_delete(k)
    edit(k, 2), relist(k, 3), relist(k, 4), edit(k, 4)
    lose_the_record(k, old)
    heal()
    settles_at(k, old, [3, 4, 5])


@bug(877)
def test_returned_delete_removes_a_listing_that_it_followed(up):
    """The replicas were not destroyed, as the operator had said. They delete a key after the new log has listed it."""
    k = with_rows(up(stream=6))
    old, heal = force_and_delete(k)
    relist(k, 5), relist(k, 4)
    assert eventually(lambda: rest(k, 1, "entities/delete", collectionName="c", filter="id in [5]")["code"] == 0), "set-up: no delete"
    heal()
    settles_at(k, old, [4])


@bug(877)
def test_returned_delete_races_a_listing_and_an_edit(up):
    """The gateway is paused once it has read the rows' stamps. Row 2 is then edited, and 3 is listed again."""
    k = with_rows(up(stream=6))
    old, heal = force_and_delete(k)
    for key in 1, 2, 3, 4:
        edit(k, key)
    lose_the_record(k, old)
    k.failpoint(["gateway-1"], "returned/read", "pause")
    k.failpoint(["gateway-2"], "returned/read", "fail")
    heal()
    try:
        assert eventually(lambda: "stopped" in k.proc("gateway-1", "status"), 90), "no gateway read the stamps"
        edit(k, 2, gateway=1), relist(k, 3, gateway=1)
    finally:
        k.signal("gateway-1", SIGCONT)
    settles_at(k, old, [3, 5])


@bug(877)
def test_returned_delete_after_two_forced_recoveries(up):
    """Row 2 is listed between the two, 3 by a call that waits for the second, and 4 after it."""
    k = with_rows(up(stream=6))
    old, heal = force_and_delete(k)
    edit(k, 1), relist(k, 2)
    seal_and_trim(k, others := set(k.streams) - set(old))
    for node in others:
        k.kill(node)
    for node in others:
        shutil.rmtree(k.nodes[node]["dir"])
        k.start(node)
    waiting = background(relist, k, 3)
    forced = lambda: k.cli("force-recover", "--accept-data-loss", *destroyed(old), node="gateway-1", check=False).returncode == 0
    assert eventually(forced, 120), "set-up: the second recovery failed"
    waiting.result()
    relist(k, 4)
    lose_the_record(k, old)
    heal()
    settles_at(k, old, [2, 3, 4, 5])


@bug(877)
def test_returned_delete_reaches_a_successor_without_its_record(up):
    """Every row is copied, and the alias is switched. Row 2 is then edited, and 3 is listed again."""
    k = up(stream=6)
    client, rows = k.client(), [row(key, version=1) for key in KEYS]
    create_listings(client, "v1", shards=1)
    client.create_alias("v1", "c", timeout=60)
    client.insert("c", [dict(each) for each in rows])
    old, heal = force_and_delete(k, "v1")
    create_listings(client, "v2", shards=1)
    client.alter_collection_properties("v1", {FORWARD: "v2"}, timeout=60)
    copy(client, rows, timeout=60)
    client.alter_alias("v2", "c", timeout=60)
    edit(k, 2), relist(k, 3)
    lose_the_record(k, old, "v2")
    heal()
    settles_at(k, old, [3, 5])


@bug(877)
def test_returned_delete_in_a_copy_from_another_cluster(up, second, tmp_path_factory):  # noqa: F811
    """The rows were listed under a higher catalog version than this cluster will have."""
    client, place = second.up().client(), tmp_path_factory.mktemp("backups")
    create_listings(client, "c", shards=1), create_listings(client, "next", shards=1)
    for n in range(60):
        client.create_alias("next", f"a{n}"), client.drop_alias(f"a{n}")
    client.alter_collection_properties("c", {FORWARD: "next"}, timeout=60)
    client.insert("c", [row(key, version=1) for key in KEYS])
    second.cli("backup", "c", place)
    k = up(stream=6)
    k.cli("restore", "c", place, "--accept-missing-takedowns")
    old, heal = force_and_delete(k)
    edit(k, 2), relist(k, 3)
    lose_the_record(k, old)
    heal()
    settles_at(k, old, [3, 5])
