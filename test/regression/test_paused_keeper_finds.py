"""A retry must not pass for a new call when the gateway that keeps its client's challenges is paused."""
import queue
import signal
import time
from concurrent.futures import Future, ThreadPoolExecutor

import grpc
import pytest

from conftest import attempt, bug, create, ids, row
from test_retries import CallProxy

THREADS = 14


class Balancer(CallProxy):
    """Holds each attempt at an upsert until the test says what becomes of it."""

    def __init__(self, gateways):
        self.held = queue.SimpleQueue()
        super().__init__(gateways)

    def service(self, details):
        if not details.method.endswith("Upsert"):
            return super().service(details)

        def forward(request, context):
            def send(gateway):
                headers = [h for h in details.invocation_metadata if h[0] != "user-agent"]
                return self.channels[gateway].unary_unary(details.method).future(request, metadata=headers, timeout=30)

            self.held.put((send, fate := Future()))
            if isinstance(outcome := fate.result(60), grpc.StatusCode):
                context.abort(outcome, "from the proxy")
            if outcome.exception():
                context.abort(outcome.code(), outcome.details())
            return outcome.result()
        return grpc.unary_unary_rpc_method_handler(forward)

    def take(self, calls):
        """The next attempt of each call that has not ended."""
        attempts = []
        while len(attempts) < sum(not call.done() for call in calls):
            if held := attempt(self.held.get, timeout=0.02):
                attempts.append(held)
        return attempts


def batch(key):
    """A write that takes some milliseconds to read."""
    return [row(key)] + [row(1000 * (key + 1) + i, text="x" * 500) for i in range(400)]


@bug(2207)
@pytest.mark.parametrize("case", ["paused", "control"])
def test_retry_at_a_keeper_that_has_just_woken(up, case):
    """The keeper pauses during each call's second attempt, and wakes as the third ones arrive.
    The times only make the trigger likely. No order of events may revive a row."""
    k = up(gateways=3, stream=1, query=1)
    create(moderator := k.client())
    proxy, keeper = Balancer(k.gateways), 0
    seller = k.client(url=proxy.url)
    for turn in range(8):
        keys, name = list(range(turn * THREADS, (turn + 1) * THREADS)), f"gateway-{keeper + 1}"
        with ThreadPoolExecutor(THREADS) as pool:
            calls = [pool.submit(attempt, seller.upsert, "c", batch(key), timeout=60) for key in keys]
            first = proxy.take(calls)
            for send, _ in first:
                attempt(send(turn % 3).result)
            moderator.delete("c", ids=keys, timeout=30), time.sleep(0.3)
            for _, fate in first:
                fate.set_result(grpc.StatusCode.UNAVAILABLE)

            second = proxy.take(calls)
            k.signal("stream-1", signal.SIGSTOP)
            replies = [send((keeper + 1) % 3) for send, _ in second]
            time.sleep(0.12)
            if case == "paused":
                k.signal(name, signal.SIGSTOP)
            k.signal("stream-1", signal.SIGCONT)
            began = time.monotonic()
            for reply, (_, fate) in zip(replies, second):
                attempt(reply.exception, 1), fate.set_result(reply)
            waited = time.monotonic() - began

            for i, (send, fate) in enumerate(proxy.take(calls)):
                fate.set_result(send(keeper if i % 4 == 3 else (keeper + 2) % 3))
            time.sleep(0.05), k.signal(name, signal.SIGCONT)
            for _, fate in proxy.take(calls):
                fate.set_result(grpc.StatusCode.INVALID_ARGUMENT)
        if waited < 0.24:  # No attempt waited for it, so it is not the keeper.
            keeper = (keeper + 1) % 3
        else:
            time.sleep(2)  # A slow gateway is shunned for a while.
    proxy.server.stop(0)
    assert not (revived := ids(moderator, among=range(8 * THREADS))), f"resent upserts undid the takedowns of {revived}"
