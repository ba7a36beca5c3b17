"""Calls that failed in rolling upgrades, and in the change of model that followed them. Each case asserts what is right."""
import itertools
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from pymilvus import DataType, MilvusException

from conftest import BINARY, bug, create, row
from scenarios import bare_schema, live, rest_call
from test_market_finds import after
from test_operators_names_finds import old_cluster, previous, run_with  # noqa: F401
from test_reruns_and_restores_finds import filled


@bug(846)
@pytest.mark.parametrize("upgraded", [False, True], ids=["old_gateway", "control"])
def test_new_program_restores_through_a_gateway_of_the_last_release(old_cluster, tmp_path, upgraded):  # noqa: F811
    k, place = old_cluster, tmp_path / "backups"
    filled(k.client(), "c")
    if upgraded:
        run_with(k, BINARY, "gateway-1")
    k.cli("backup", "c", place)
    done = k.cli("restore", "c", place, "--as", "copy", check=False)
    assert live(k, "copy") == list(range(6)), f"the restore failed: {done.stdout.splitlines()[-1]}"


@bug(847)
@pytest.mark.parametrize("switched", [True, False], ids=["switched", "control"])
def test_delete_by_filter_that_is_under_way_outlasts_a_switch(up, switched):
    """A switch must land between a call's delete and its last write, so there are many of both."""
    k, stop = up(), threading.Event()
    client = k.client()
    for name in "v1", "v2":
        create(client, name)
    client.create_alias("v1", "listings")

    def take_down(first):
        for key in itertools.takewhile(lambda _: not stop.is_set(), itertools.count(first, 8)):
            for side, name in enumerate(["v1", "v2"]):  # Their keys differ, so that no takedown stops a switch.
                k.rest("entities/insert", {"collectionName": name, "data": [row(2 * key + side, seller=key)]})
            if (reply := rest_call(k, "entities/delete", key % 2, collectionName="listings", filter=f"seller == {key}"))["code"]:
                yield reply["message"]

    with ThreadPoolExecutor(8) as pool:
        failures = pool.map(list, map(take_down, range(8)))
        try:
            for name in ["v2", "v1"] * 20:
                time.sleep(0.2)
                if switched:
                    k.rest("aliases/alter", {"collectionName": name, "aliasName": "listings"})
        finally:
            stop.set()
        failed = list(itertools.chain(*failures))
    assert not failed, f"{len(failed)} takedowns failed, the first with: {failed[0]}"


@bug(848, case="expired")
@bug(893, case="control")
@pytest.mark.parametrize("seconds_left", [-100, 9999], ids=["expired", "control"])
def test_purge_refuses_no_new_write_of_an_expired_key(up, seconds_left):
    """Each key is deleted first, so that its upserts are challenged. A purge must land just before one applies, so there are many of both."""
    k = up()
    clients = [k.client(key % 2) for key in range(48)]
    schema = bare_schema(clients[0], 4).add_field("ends", DataType.TIMESTAMPTZ, nullable=True)
    for number in range(24):
        clients[0].create_collection(f"c{number}", schema=schema, properties={"ttl_field": "ends"}, num_shards=1)
    end = time.monotonic() + 15

    def relist(key):
        client, name, turns = clients[key], f"c{key % 24}", itertools.count()
        client.delete(name, ids=[key])
        while time.monotonic() < end:
            try:
                client.upsert(name, [row(key, ends=after(seconds_left - next(turns)))], timeout=15)
            except MilvusException as error:
                yield error.message

    with ThreadPoolExecutor(len(clients)) as pool:
        failed = list(itertools.chain(*pool.map(list, map(relist, range(len(clients))))))
    assert not failed, f"each key has one writer, and {len(failed)} upserts failed, the first with: {failed[0]}"
