"""Takedowns across a rise in the horizon."""
import signal
import time

from conftest import bug, create, eventually, ids, row
from scenarios import all_ready, restart
from test_horizon import upsert_sent_at


def take_down(client):
    """Deletes key 1, and then more keys than a restarted replica remembers. Returns a time before that."""
    before = time.time()
    time.sleep(0.5)
    client.delete("c", ids=[1])
    client.delete("c", ids=list(range(1000, 11_000)))
    client.flush("c")
    return before


def recorded(k):
    return sum(f.stat().st_size for f in (k.dir / "store/last-writes").rglob("v1-*")) > 10_000 * 8


@bug(293)
def test_a_raised_horizon_admits_no_request_that_it_refused(up):
    create(client := (k := up()).client())
    k.cli("horizon", "10s")
    sent = take_down(client)
    assert eventually(lambda: client.upsert("c", [row(0)]) and not recorded(k), 60, 1), "set-up: the record did not expire"
    time.sleep(max(sent + 67 - time.time(), 0))  # For a minute, whatever a replica has forgotten counts against a request.
    restart(k, *k.streams)
    assert all_ready(k) and "horizon" in upsert_sent_at(k, sent, 1)
    k.cli("horizon", "168h")
    time.sleep(2)
    said = upsert_sent_at(k, sent, 1)
    assert ids(client) == [0], f"a request from before the takedown undid it, and said {said}"


@bug(294)
def test_a_paused_replica_does_not_expire_by_the_old_horizon(up):
    create(client := (k := up()).client())
    k.cli("horizon", "10s")
    time.sleep(3)
    k.signal(sleeper := k.replicas()[1], signal.SIGSTOP)
    try:
        k.cli("horizon", "100s")
        take_down(client)
        for _ in range(35):
            client.upsert("c", [row(0)])
            time.sleep(1)
        assert recorded(k), "set-up: the deletes were not recorded"
    finally:
        k.signal(sleeper, signal.SIGCONT)
    assert not eventually(lambda: client.upsert("c", [row(0)]) and not recorded(k), 45, 1), "the deletes expired within the horizon"
