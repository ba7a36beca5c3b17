"""A slow gateway costs the clients of the others no more than a dead one (promise 14)."""
import time

from conftest import attempt, bug, create, row


def slow_down_second_gateway(k):
    """Delays all that it sends by 300 ms, and waits for the 3 s that the promise allows."""
    k.failpoint(["gateway-2"], "link/to/*", "sleep 300ms")
    time.sleep(3)


def is_late(call, *args):
    """Whether the call failed, or took over 200 ms."""
    began = time.monotonic()
    return attempt(call, *args) is None or time.monotonic() - began > 0.2


@bug(238)
def test_relisting_beside_a_slow_gateway(up):
    """Each of 16 clients of the first gateway lists a deleted key again. The second keeps the challenges of about half of them."""
    k = up()
    clients = [k.client() for _ in range(16)]
    create(clients[0])
    clients[0].insert("c", [row(key) for key in range(16)], timeout=30)
    clients[0].delete("c", ids=list(range(16)), timeout=30)
    slow_down_second_gateway(k)
    late = sum(is_late(lambda: client.insert("c", [row(key)], timeout=8)) for key, client in enumerate(clients))
    assert late <= 1, f"{late} of 16 inserts failed or took over 200 ms"


@bug(239)
def test_iterator_beside_a_slow_gateway(up):
    """A client of the first gateway opens ten iterators, and reads the first page of each."""
    k = up()
    client = k.client()
    create(client)
    client.insert("c", [row(key) for key in range(50)], timeout=30)
    slow_down_second_gateway(k)
    late = sum(is_late(lambda: client.query_iterator("c", batch_size=100, filter="id >= 0", timeout=8).next()) for _ in range(10))
    assert late <= 1, f"{late} of 10 first pages failed or took over 200 ms"
