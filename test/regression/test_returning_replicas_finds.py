"""What the takedowns of replicas that return after a forced recovery miss."""
import re
import shutil
from signal import SIGCONT, SIGSTOP

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from conftest import bug, eventually, ids, row
from scenarios import force_is_refused, live, one_sealed_row, rest, rows_within
from test_log import force_recover_without, set_links
from test_market_finds import FORWARD, copy, create_listings


def import_other_keys(k, rows):
    vectors = pa.ListArray.from_arrays(np.arange(rows + 1, dtype="i4") * 4, np.random.default_rng(1).random(rows * 4, "f4"))
    pq.write_table(pa.table({"id": np.arange(rows) + 10, "vector": vectors}), file := k.dir / "rows.parquet")
    k.cli("import", "c", file)


@pytest.mark.parametrize("case", ["many_other_keys", "partial_update", "record_lost", "control"])
@bug(877, case="record_lost")
@bug(730, case="partial_update")
@bug(690, case="many_other_keys")
def test_takedown_of_a_returning_replica_whose_key_was_not_listed_again(up, case):
    k = up(stream=6)
    client, replicas = one_sealed_row(k)
    assert live(k, gateway=1) == [1], "set-up: the row is not there"
    heal = force_recover_without(k, replicas)
    assert eventually(lambda: rest(k, 1, "entities/delete", collectionName="c", filter="id in [1]")["code"] == 0), "set-up: no delete"
    assert eventually(lambda: client.upsert("c", [row(2)], timeout=10)), "set-up: the new log takes no write"
    import_other_keys(k, 600_000 if case == "many_other_keys" else 100)
    if case in ("partial_update", "record_lost"):
        client.upsert("c", [{"id": 1, "price": 3}], partial_update=True)
    client.flush("c", timeout=60)
    if case == "record_lost":
        spares = set(k.streams) - set(replicas)
        for node in spares:
            k.kill(node)
        for folder in list((k.dir / "store/logs").rglob("written")):
            shutil.rmtree(folder)
        for node in spares:
            k.start(node)
    heal()
    reports = lambda: re.findall(r'a replica has returned.*("deletes".*)', "".join(log.read_text() for log in k.dir.glob("logs/gateway-*.log")))
    assert eventually(reports, 40), "set-up: no replica returned"
    assert eventually(lambda: not ids(client, among=[1]), 3), f"an acknowledged takedown was dropped, though nobody listed its key again: {reports()[0]}"


@bug(786)
def test_takedowns_of_a_returning_replica_reach_the_successor(up):
    """The old side deletes rows 1, 2 and 5 and bans row 3. The new side copies them all to a successor, switches to it, edits 1 and lists 2 again."""
    k = up(stream=6)
    client, rows = k.client(), [row(key, version=1) for key in (1, 2, 3, 4, 5)]
    create_listings(client, "v1", shards=1)
    client.create_alias("v1", "c", timeout=60)
    client.insert("c", [dict(each) for each in rows])
    client.flush("c", timeout=60)
    assert live(k, gateway=1) == [1, 2, 3, 4, 5], "set-up: the rows are not there"
    heal = force_recover_without(k, k.replicas("v1/0"))
    assert eventually(lambda: rest(k, 1, "entities/delete", collectionName="c", filter="id in [1, 2, 5]")["code"] == 0), "set-up: no delete"
    assert eventually(lambda: rest(k, 1, "bans/create", collectionName="c", id=3, reason="fake")["code"] == 0), "set-up: no ban"
    create_listings(client, "v2", shards=1)
    client.alter_collection_properties("v1", {FORWARD: "v2"}, timeout=60)
    copy(client, rows, timeout=60)
    client.alter_alias("v2", "c", timeout=60)
    client.upsert("c", [row(2, version=2)], timeout=60)
    client.upsert("c", [{"id": 1, "version": 2}], partial_update=True, timeout=60)
    heal()
    assert eventually(lambda: live(k) == [2, 4], 40), f"after the old replicas' return the successor has {live(k)}"


@bug(876)
def test_returning_ban_spares_a_listing_that_followed_its_lift(up):
    """The old side bans keys 1 and 3, and inserts 77. The new side repeats and lifts the ban of 1, and lists 1 to 3."""
    k = up(stream=6)
    client, replicas = one_sealed_row(k)
    assert live(k, gateway=1) == [1], "set-up: the row is not there"
    heal = force_recover_without(k, replicas)
    assert eventually(lambda: rest(k, 1, "bans/create", collectionName="c", id=[1, 3], reason="fake")["code"] == 0), "set-up: no ban"
    assert eventually(lambda: rest(k, 1, "entities/upsert", collectionName="c", data=[row(77)])["code"] == 0), "set-up: no insert"
    assert eventually(lambda: client.upsert("c", [row(2)], timeout=10)), "set-up: the new log takes no write"
    ban = rest(k, 0, "bans/create", collectionName="c", id=[1], reason="repeated")["data"]["banId"]
    assert rest(k, 0, "bans/lift", collectionName="c", id=[1], banIds=[ban], reason="appeal")["code"] == 0, "set-up: no lift"
    client.upsert("c", [row(1), row(3)], timeout=30)
    heal()
    assert eventually(lambda: ids(client, among=[2, 3]) == [2], 40), "the ban that nobody lifted was not applied"
    logged = lambda: any(re.search(r'are not applied.*"keys".*77', log.read_text()) for log in k.dir.glob("logs/gateway-*.log"))
    told = eventually(logged)
    assert ids(client) == [1, 2], "a ban that had been repeated and lifted deleted the relisting"
    assert told, "no gateway named the key whose insert was given up"
    client.upsert("c", [row(1, edition=2)], timeout=30)


@bug(878)
def test_shard_recovers_after_a_force_that_was_refused_late(up):
    """Two paused replicas wake once the command has been refused. test_force_needs_proof.py has nodes that return later."""
    k = up()
    client, (*far, _) = one_sealed_row(k)
    near = k.nodes.keys() - far
    set_links(k, far, near, "fail")
    for node in far:
        k.signal(node, SIGSTOP)
    force_is_refused(k, far)
    for node in far:
        k.signal(node, SIGCONT)
    set_links(k, far, near, "")
    assert rows_within(client, 10) == [1], "with all its nodes back, the shard stayed stalled"
