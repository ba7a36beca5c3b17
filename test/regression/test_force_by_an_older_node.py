"""Until the cluster version is raised, a node of ca3a802a can force with no proof, so upgraded replicas must stop by themselves."""
import os

import pytest

import conftest
from conftest import BINARY, attempt, bug, create, eventually, row
from scenarios import live, rest, rows_within
from test_idle_and_slow_finds import await_quiet, up_with_early_idling
from test_log import cut_off_replicas
from test_operators_names_finds import run_with


@bug(131, case="majority")
@bug(640, case="idle_majority")
@bug(875, case="every_replica")
@pytest.mark.parametrize("cut_off", ["majority", "idle_majority", "every_replica"])
def test_upgraded_replicas_acknowledge_nothing_after_an_older_nodes_force(up, monkeypatch, cut_off):
    """The collection is empty, since a log with rows takes longer to quiesce."""
    released = os.path.abspath(os.path.join(os.path.dirname(__file__), "../../.tools/tidewater-ca3a802a"))
    if not os.path.exists(released):
        pytest.skip("`make regression` builds the last release's program, if the checkout has its commit")
    with monkeypatch.context() as patch:
        patch.setattr(conftest, "BINARY", released)
        k = up_with_early_idling(up) if cut_off == "idle_majority" else up(stream=6 if cut_off == "every_replica" else 3)
    create(client := k.client())
    run_with(k, BINARY, *k.replicas(), "gateway-2")
    replicas = k.replicas()
    assert eventually(lambda: live(k, gateway=1) == []), "set-up: the second gateway cannot read"
    if cut_off == "idle_majority":
        await_quiet(k)
    cut_off_replicas(k, replicas if cut_off == "every_replica" else replicas[:2])
    k.cli("force-recover", "--accept-data-loss", node="gateway-1")
    reply = attempt(rest, k, 1, "entities/insert", collectionName="c", data=[row(1)])
    assert not reply or reply["code"], "the replicas that were given up acknowledged an insert"
    assert rows_within(client, 30) == [], "the forced shard does not work"
