"""Ordinary work that the fixes of stranded replicas and stored filters broke."""
import signal
import time

import pytest

from conftest import BINARY, attempt, bug, create, eventually, ids, row
from scenarios import one_sealed_row, rest_call
from test_operators_names_finds import old_cluster, previous, run_with  # noqa: F401
from test_releases_and_switches_finds import release_key_1, restore_holding_key_1


def deletes(k, key, gateway=0):
    return rest_call(k, "entities/delete", gateway, collectionName="c", filter=f"id in [{key}]")["code"] == 0


@bug(945)
@pytest.mark.parametrize("stopped", [2, 1], ids=["two", "control"])
def test_takedown_in_an_outage_after_drained_nodes_stop(up, stopped):
    k = up(stream=5)
    _, replicas = one_sealed_row(k)
    drained = sorted(set(k.streams) - set(replicas))
    k.cli("drain", *drained)
    for name in "blob/read", "blob/write":
        k.failpoint(k.nodes, name, "fail")
    for node in drained[:stopped]:
        k.signal(node, signal.SIGTERM)
    assert eventually(lambda: all("lost the object store" in (k.dir / f"logs/{node}.log").read_text() for node in replicas)), "set-up: no outage"
    assert eventually(lambda: not any(map(k.alive, drained[:stopped]))), "set-up: a drained node did not stop"
    time.sleep(4)
    assert attempt(deletes, k, 1), "a shard that has all its replicas takes no takedown, because drained nodes were stopped"


@bug(946)
@pytest.mark.parametrize("case", ["downgraded", "control"])
def test_filter_of_a_delete_is_erased_after_a_downgrade(up, request, previous, tmp_path, case):  # noqa: F811
    up.__self__.env["TIDEWATER_ERASE_WITHIN"] = "12s"
    k = request.getfixturevalue("old_cluster") if case == "downgraded" else up(gateways=1)
    run_with(k, BINARY, "gateway-1")
    create(client := k.client())
    client.insert("c", [row(1), row(2)])
    restore_holding_key_1(k, client, tmp_path / "backups")
    client.delete("r", filter='email == "forget-me@example.org"')
    if case == "downgraded":
        run_with(k, previous, "gateway-1")

    def quoting():
        return [str(file.relative_to(k.dir)) for file in (k.dir / "store").rglob("*") if b"forget-me" in (attempt(file.read_bytes) or b"")]
    assert eventually(lambda: not quoting(), 18), f"after the limit of erasure, the address is still in {quoting()}"


@bug(946)
def test_release_in_an_unfinished_upgrade_undoes_no_delete(old_cluster, tmp_path):  # noqa: F811
    run_with(k := old_cluster, BINARY, "gateway-1")
    create(client := k.client())
    client.insert("c", [row(1, seller=7), row(2, seller=8)])
    restore_holding_key_1(k, client, place := tmp_path / "backups")
    client.delete("r", filter="seller == 7")
    said = release_key_1(k, place)
    assert ids(client, "r") == [2] and "--accept-missing-takedowns" in said, f"the release asked for no consent: {said}"
    k.cli("restore", "c", place, "--as", "r", "--release", "1", "--accept-missing-takedowns")
    assert ids(client, "r") == [1, 2], "a release with consent left the row out"
