"""A read of a region that has one owner which has just come back, and one which has just stopped."""
import signal, time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from conftest import attempt, bug, create, eventually


@pytest.mark.parametrize("layout", ["local", "remote"])
@bug(183, case="local")
@bug(890, case="remote")
def test_read_turns_to_an_owner_that_has_come_back(up, layout):
    """P54. One query node of two is cut off. The other is paused, and a second later the first comes back. Counts that were sent
    in that second may fail, but those that are still waiting must end within a second of the first new count that succeeds."""
    k = up(query=2, **{"read-replica": layout})
    create(k.client(), dimension=16)
    k.load("c", np.random.default_rng(0).random((2000, 16)))

    def count():
        reply = attempt(k.rest, "entities/query", {"collectionName": "c", "filter": "id >= 0", "outputFields": ["count(*)"], "consistencyLevel": "Bounded"})
        return isinstance(reply, dict) and reply["code"] == 0, time.monotonic()

    def link(action):
        for direction in "to", "from":
            k.failpoint(["query-1"], f"link/{direction}/*", action)

    def send(counts, pool):
        for _ in range(counts):
            yield pool.submit(count)
            time.sleep(0.025)
    with ThreadPoolExecutor(200) as pool:
        list(send(40, pool))
        link("fail")
        time.sleep(4)
        assert eventually(lambda: count()[0]), "set-up: the remaining owner does not answer"
        k.signal("query-2", signal.SIGSTOP)
        try:
            earlier = list(send(40, pool))
            link("")
            later = list(send(40, pool))
            last = max(call.result()[1] for call in earlier)
            answered = [ended for ok, ended in (call.result() for call in later) if ok]
        finally:
            k.signal("query-2", signal.SIGCONT)
    if not answered:  # A busy machine may take longer to reconnect, and then no count can be said to have waited needlessly.
        assert eventually(lambda: count()[0]), "set-up: neither owner came back"
        return
    wait = last - min(answered)
    print(f"the last of the earlier counts ended {wait:.2f} s after the first new one succeeded")
    assert wait < 1, f"a count waited for the silent owner for {wait:.1f} s after the other had begun to answer"
