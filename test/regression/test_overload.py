"""Loads that a large user sends, and that must stop service for no longer than they last."""
import json
import signal
import subprocess
import time

import numpy as np
import pytest
from pymilvus import DataType

from conftest import bug
from programs import go_program
from scenarios import bare_schema, metric

pytestmark = pytest.mark.cores(6)


def go_sdk_load(k, rows, **flags):
    """Makes c and starts the Go SDK's load on the first gateway. Returns a function that waits for what became of each second's calls."""
    program, client = go_program("gosdk", "load_gosdk.go"), k.client()
    schema = bare_schema(client, 128).add_field("price", DataType.INT64).add_field("title", DataType.VARCHAR, max_length=100)
    client.create_collection("c", schema=schema, num_shards=1)
    k.load("c", np.random.default_rng(1).random((rows, 128)), price=np.zeros(rows, "i8"), title=["x" * 100] * rows)
    argv = [program, f"-rows={rows}", *(f"-{name}={value}" for name, value in flags.items()), k.gateways[0]]
    load = k.spawn(argv, stdout=subprocess.PIPE, text=True)
    assert load.stdout.readline() == "begun\n", "set-up: the load did not begin"

    def outcome():
        report = json.loads(next(line for line in load.stdout if line.startswith("{")))  # The SDK logs there too.
        print(report)
        assert report["series"][0]["Failed"] < flags["rate"] / 20, "set-up: the cores cannot carry the steady load"
        return report["series"]
    return outcome


def pause_gateway(k, seconds):
    k.signal("gateway-1", signal.SIGSTOP)
    time.sleep(seconds)
    k.signal("gateway-1", signal.SIGCONT)


def evicted_replies(k):
    return int(metric(k, "gateway-1", "tidewater_api_evicted_calls_total", 'budget="replies'))


@bug(1440)
@pytest.mark.parametrize("burst", [10_000, 25_000])
def test_burst_of_searches_does_not_block_the_clients_takedowns(up, burst):
    """One client, with gRPC's default window, makes thousands of calls at once. Every twentieth is a takedown, and none fails."""
    k = up()
    series = go_sdk_load(k, 2000, rate=500, seconds=4, burst=burst)()
    deleted, sent = sum(second["Deleted"] for second in series), (2000 + burst) // 20
    assert deleted == sent, f"with no fault, {sent - deleted} of {sent} takedowns failed within 10 s; the gateway evicted {evicted_replies(k)} replies"


@bug(1440)
def test_go_client_is_served_again_after_its_gateway_was_paused(up):
    k = up()
    outcome = go_sdk_load(k, 2000, rate=2000, seconds=20)
    time.sleep(2)
    pause_gateway(k, 5)
    late = outcome()[12:]
    failed, slowest = sum(second["Failed"] for second in late), max(second["SlowestMs"] for second in late)
    assert slowest < 1500, (f"of the 16,000 calls made 5 s or more after the pause had ended, {failed} failed and the slowest took {slowest} ms; "
                            f"the gateway evicted {evicted_replies(k)} replies")


@bug(1441)
def test_steady_edits_recover_from_a_paused_gateway(up):
    """Each call gives ten rows a new price."""
    k = up()
    outcome = go_sdk_load(k, 200_000, op="edit", rate=1500, seconds=22)
    time.sleep(2)
    pause_gateway(k, 4)
    late = outcome()[-10:]
    failed, slowest = sum(second["Failed"] for second in late), max(second["SlowestDeleteMs"] for second in late)
    assert failed < 150 and slowest < 1500, f"of the 15,000 calls made over 5 s after the pause had ended, {failed} failed, and a takedown took {slowest} ms"
