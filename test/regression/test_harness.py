"""The harness itself, where a fault would fail other cases now and then."""
import os
import socket
import time
from concurrent.futures import ThreadPoolExecutor

import grpc
import pytest

from conftest import Cluster, attempt, eventually
from scenarios import give_new_address
from test_retries import Balancer, CallProxy, HoldingRelay, Relay


def test_each_thread_gets_the_process_that_it_started(tmp_path):
    k = Cluster(tmp_path)
    with ThreadPoolExecutor(6) as pool:
        started = list(pool.map(lambda n: k.spawn(["true", str(n)]), range(600)))
    for process in k.processes:
        process.wait()
    assert [int(process.args[1]) for process in started] == list(range(600)), "a thread was given another's process"


def test_ports_of_a_new_address_are_claimed(tmp_path):
    k = Cluster(tmp_path)
    k.nodes = {"node": {"argv": ["--addr", ""]}}
    give_new_address(k, "node")
    first = int(k.nodes["node"]["argv"][1].split(":")[1])
    for port in range(first, first + 4):
        with socket.socket(socket.AF_UNIX) as claim:
            assert not attempt(claim.bind, f"\0tidewater-port-{port}"), f"another case could take port {port}"


def test_killed_node_stays_dead_when_its_id_is_used_again(tmp_path):
    k = Cluster(tmp_path)
    k.nodes = {"node": {"argv": ["sleep", "60"]}}
    for _ in range(2):
        k.start("node")
        assert k.alive("node"), "a node that was started counts as dead"
        k.kill("node")
        k.nodes["node"]["pid"] = os.getpid()
        assert not k.alive("node"), "another process was taken for a killed node"


@pytest.mark.parametrize("kind", [Relay, Balancer, HoldingRelay, CallProxy])
def test_a_relay_that_loses_a_reply_lets_a_challenge_through(kind):
    """A stand-in for a stalled gateway sends a delete back twice, and then applies it."""
    attempts = []

    def delete(request, context):
        attempts.append(request)
        if request == b"stalled" and attempts.count(request) <= 2:
            context.abort(grpc.StatusCode.ABORTED, "sent back")
        return b"applied"

    methods = grpc.method_handlers_generic_handler("gateway", {"Delete": grpc.unary_unary_rpc_method_handler(delete)})
    gateway = grpc.server(ThreadPoolExecutor(1), handlers=[methods])
    address = f"127.0.0.1:{gateway.add_insecure_port('127.0.0.1:0')}"
    gateway.start()
    relay = kind([address] if kind is CallProxy else address)
    send = grpc.insecure_channel(relay.address if kind is Relay else relay.url.removeprefix("http://")).unary_unary("/gateway/Delete")
    assert send(b"prompt", timeout=30) == b"applied"

    def meanwhile():
        assert eventually(lambda: attempts.count(b"stalled") == 3, 10), "the relay lost a challenge"
        time.sleep(1)  # A reply that got through would end the call, which lose_reply checks.

    relay.lose_reply(lambda: [attempt(send, b"stalled", timeout=15) for _ in range(3)], meanwhile)
