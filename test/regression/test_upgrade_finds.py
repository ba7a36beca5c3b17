"""Calls that failed in rolling upgrades, and in the change of model that followed them. Each case asserts what is right."""
import itertools
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from conftest import BINARY, bug, create, row
from scenarios import live, rest_call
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
            for name in "v1", "v2":
                k.rest("entities/insert", {"collectionName": name, "data": [row(key, seller=key)]})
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
        failed = sum(failures, [])
    assert not failed, f"{len(failed)} takedowns failed, the first with: {failed[0]}"
