"""The harness itself, where a fault would fail other cases now and then."""
import os
import socket
from concurrent.futures import ThreadPoolExecutor

from conftest import Cluster, attempt
from scenarios import give_new_address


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
