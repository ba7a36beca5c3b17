"""A returning replica's deletes, when the record of written keys cannot say which keys were listed again (bug 877)."""
import json
import shutil
import time
from datetime import UTC, datetime
from signal import SIGCONT

from conftest import bug, create, eventually, row
from scenarios import await_release, background, destroyed, live, rest
from test_bulk_import_takedowns import named, run, save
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
    reports = lambda: sum(log.read_text().count("a replica has returned with") for log in [*k.dir.glob("logs/gateway-*.log"), k.dir / "output.log"])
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


def delete_in_old_log(k, *keys):
    assert eventually(lambda: rest(k, 1, "entities/delete", collectionName="c", filter=f"id in {list(keys)}")["code"] == 0), "set-up: no delete"


@bug(1262)
def test_returned_delete_judges_an_import_by_when_it_was_read(up):
    """Every row is imported from an old export. Before that, 2 is listed again and 3 comes in a new feed. Afterwards 4 is edited."""
    k = with_rows(up(stream=6))
    k.cli("export", "c", export := k.dir / "c.parquet")
    old, heal = force_and_delete(k)
    relist(k, 2)
    (feed := k.dir / "feed.jsonl").write_text(json.dumps(row(3, version=2)))
    k.cli("import", "c", feed, "--as-of", "now", node="gateway-1")
    k.cli("import", "c", export, node="gateway-1")
    edit(k, 4)
    lose_the_record(k, old)
    heal()
    settles_at(k, old, [2, 3, 5])


@bug(1262)
def test_returned_delete_judges_a_bulk_import_by_when_it_was_read(up):
    k = up(stream=6)
    create(k.client())
    assert live(k, gateway=1) == [], "set-up: the second gateway does not serve the collection"
    heal = force_recover_without(k, old := k.replicas())
    delete_in_old_log(k, 1, 2)
    save(k, [row(key) for key in KEYS])
    as_of = datetime.now(UTC).isoformat()
    delete_in_old_log(k, 3, 4)
    takes_writes = lambda: rest(k, 0, "entities/delete", collectionName="c", filter="id in [9]")["code"] == 0
    assert eventually(takes_writes, 90) and named(k, run(k, as_of=as_of)) == {}, "set-up: no import"
    heal()
    settles_at(k, old, [1, 2, 5])


@bug(1301)
def test_returned_delete_removes_a_listing_that_it_followed_without_the_record(up):
    k = with_rows(up(stream=6))
    old, heal = force_and_delete(k)
    relist(k, 5), relist(k, 4)
    delete_in_old_log(k, 5)
    edit(k, 5)
    lose_the_record(k, old)
    heal()
    settles_at(k, old, [4])


@bug(1301)
def test_returned_delete_reaches_a_successor_that_took_over_before_the_force(up):
    """Both collections lose their logs, and only the old one's replicas return. Row 2 is edited meanwhile, and 3 is listed again."""
    k = up(stream=6, gateways=1, **{"read-replica": "local"})
    client, rows = k.client(), [row(key, version=1) for key in KEYS]
    create_listings(client, "v1", shards=1), create_listings(client, "v2", shards=1)
    old, others = k.replicas("v1/0"), k.replicas("v2/0")
    assert not set(old) & set(others), "set-up: the collections share a node"
    client.create_alias("v1", "c", timeout=60)
    client.insert("c", [dict(each) for each in rows])
    client.alter_collection_properties("v1", {FORWARD: "v2"}, timeout=60)
    copy(client, rows, timeout=60)
    client.alter_alias("v2", "c", timeout=60)
    seal_and_trim(k, old, "v1"), seal_and_trim(k, others, "v2")
    k.kill("index-1")
    k.rest("entities/delete", {"collectionName": "v1", "filter": "id in [1, 2, 3, 4]"})
    assert live(k) == [5], "set-up: the delete was not forwarded"
    for node in "gateway-1", *k.streams:
        k.kill(node)
    for node in others:
        shutil.rmtree(k.nodes[node]["dir"])
    for node in "gateway-1", "index-1", *others:
        k.start(node)
    forced = lambda: k.cli("force-recover", "--accept-data-loss", node="gateway-1", check=False).returncode == 0
    assert eventually(forced, 120) and eventually(lambda: live(k) == KEYS), "set-up: the recovery failed, or lost no delete"
    edit(k, 2), relist(k, 3)
    lose_the_record(k, old, "v2")
    for node in old:
        k.start(node)
    settles_at(k, old, [3, 5])


@bug(1304)
def test_seal_from_before_a_force_undoes_no_delete_by_filter(up):
    """The index node is slow over a seal of row 2, whose log is lost meanwhile."""
    k = up(stream=6, gateways=1)
    create(client := k.client())
    client.insert("c", [row(1, seller=1)])
    seal_and_trim(k, old := k.replicas())
    k.failpoint(["index-1"], "index/job", "sleep 15s")
    earlier = set(k.dir.rglob("*.seal"))
    client.insert("c", [row(2, seller=2)])
    assert eventually(lambda: set(k.dir.rglob("*.seal")) - earlier), "set-up: no seal began"
    time.sleep(1)
    for node in old:
        k.kill(node)
    assert eventually(lambda: k.cli("force-recover", "--accept-data-loss", node="gateway-1"), 120), "set-up: the recovery failed"
    k.failpoint(["index-1"], "index/job", "")
    k.rest("entities/delete", {"collectionName": "c", "filter": "seller == 2"})
    relist(k, 3)
    seal_and_trim(k, set(k.streams) - set(old))
    assert live(k) == [1, 3], f"the rows are {live(k)}, although the seller's were taken down"


@bug(1500)
def test_view_put_from_before_a_force_undoes_no_delete_by_filter(up):
    """The coordinator stops in the middle of its put of a view with row 2, and goes on once that row's log has been given up."""
    k = up(stream=6, gateways=1)
    create(client := k.client())
    client.insert("c", [row(1, seller=1)])
    seal_and_trim(k, old := k.replicas())

    def stopped_in_the_put():
        """A view that has no delta is let through."""
        k.failpoint(["meta-1"], "blob/link", "pause")
        client.upsert("c", [row(2, seller=2)])
        assert eventually(lambda: "State:\tT" in k.proc("meta-1", "status")), "set-up: no view was put"
        if any(b".delta" in draft.read_bytes() for draft in (k.dir / "store/.drafts").iterdir()):
            return True
        k.signal("meta-1", SIGCONT)
        return False

    assert any(stopped_in_the_put() for _ in range(5)), "set-up: no view had row 2"
    for node in old:
        k.kill(node)
    assert eventually(lambda: k.cli("force-recover", "--accept-data-loss", node="gateway-1"), 120), "set-up: the recovery failed"
    k.rest("entities/delete", {"collectionName": "c", "filter": "seller == 2"})
    k.signal("meta-1", SIGCONT)
    relist(k, 3)
    seal_and_trim(k, set(k.streams) - set(old))
    assert live(k) == [1, 3], f"the rows are {live(k)}, although the seller's were taken down"
