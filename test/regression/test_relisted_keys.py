"""What a key that was taken down and listed again costs, and which retries must still be stopped."""
import time

import grpc
import pytest

from conftest import attempt, bug, create, ids, row
from test_late_calls import Swallower


class RoundRobin(Swallower):
    """Counts the attempts at upserts, and sends each to the next gateway."""
    upserts = 0

    def service(self, details):
        if details.method.endswith("Upsert"):
            self.upserts += 1
            self.turn = self.upserts % len(self.channels)
        return super().service(details)


@bug(301)
@pytest.mark.parametrize("gateways", [1, 2])
def test_a_relisted_key_is_charged_once(up, gateways):
    k = up()
    create(moderator := k.client(1), shards=2)
    proxy = RoundRobin(k.gateways[:gateways])
    seller = k.client(url="http://" + proxy.address)
    moderator.delete("c", ids=[1])
    attempts = []
    for price in range(8):
        before = proxy.upserts
        seller.upsert("c", [row(key, price=price) for key in range(10)])
        attempts.append(proxy.upserts - before)
    proxy.server.stop(0)
    assert attempts[0] > 1, "the relisting itself was not challenged"
    assert sum(n > 1 for n in attempts) <= gateways, f"the batches took {attempts} attempts"


@pytest.mark.parametrize("case", ["relisted by another", "still down"])
def test_a_client_that_has_passed_is_still_guarded(up, case):
    """An upsert is lost on its way, and its row is taken down. Another client lists the row again, or another thread passes a challenge."""
    k = up()
    create(moderator := k.client(1))
    proxy = Swallower(k.gateways)
    seller = k.client(url="http://" + proxy.address)
    moderator.delete("c", ids=[1, 2])
    seller.upsert("c", [row(1, price=1)])

    def meanwhile(_):
        proxy.hold = None
        time.sleep(0.5)
        moderator.delete("c", ids=[1])
        if case == "still down":
            seller.upsert("c", [row(2)])
        else:
            moderator.upsert("c", [row(1, price=3)])

    proxy.hold, proxy.failure = meanwhile, grpc.StatusCode.ABORTED  # After UNAVAILABLE, the client would take a new identifier.
    attempt(seller.upsert, "c", [row(1, price=2)])
    proxy.server.stop(0)
    assert ids(moderator) == ([2] if case == "still down" else [1]), "a retry undid the takedown"
    prices = [r["price"] for r in moderator.query("c", "id == 1", ["price"], consistency_level="Strong")]
    assert 2 not in prices, "a retry from before the takedown replaced the relisting"


@bug(298)
def test_a_retry_after_another_thread_has_listed_the_key_again(up):
    k = up()
    create(moderator := k.client(1))
    proxy = Swallower(k.gateways)
    seller = k.client(url="http://" + proxy.address)
    seller.upsert("c", [row(1, price=1)])

    def meanwhile(_):
        proxy.hold = None
        time.sleep(0.5)
        moderator.delete("c", ids=[1])
        seller.upsert("c", [row(1, price=3)])
        time.sleep(0.3)

    proxy.hold, proxy.failure = meanwhile, grpc.StatusCode.ABORTED
    attempt(seller.upsert, "c", [row(1, price=2)])
    proxy.server.stop(0)
    prices = [r["price"] for r in moderator.query("c", "id == 1", ["price"], consistency_level="Strong")]
    assert prices == [3], "a retry from before the takedown replaced the relisting"
