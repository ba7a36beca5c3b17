"""A failover while every disk is slow."""
import time

from conftest import attempt, bug, create, eventually, row


@bug(184)
def test_failover_while_every_sync_is_slow(up):
    """Promise 9. Each sync of the logs takes 200 ms, and the leader is killed. Inserts resume within 1.5 s."""
    k = up(gateways=1)
    create(client := k.client())
    client.insert("c", [row(0)])
    assert eventually(lambda: all(k.status(node).get("ready") for node in k.streams)), "set-up: a stream node is not ready"
    leader = k.replicas()[0]
    k.failpoint(k.streams, "log/sync", "sleep 200ms")
    began = time.monotonic()
    k.kill(leader)
    resumed = eventually(lambda: attempt(client.upsert, "c", [row(1)], timeout=10))
    took = time.monotonic() - began
    print(f"inserts resumed after {took:.2f} s")
    assert resumed and took <= 1.5, f"inserts were stopped for {took:.2f} s"
