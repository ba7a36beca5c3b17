"""Threads of one pymilvus client make the identical call, and are late by set times, as they are when they wait for the interpreter."""
import threading
import time
import types
from concurrent.futures import ThreadPoolExecutor

import pymilvus.decorators
import pytest

from conftest import create, ids, row

# In milliseconds, before each attempt but the first. The first thread makes its call alone, and the others join while it is away.
LATENESS = [(40, 0, 0, 0, 0, 0), (105, 0, 0, 0, 0, 0), (105, 85, 65, 45, 25, 5), (60, 105, 0, 105, 0, 105), (105,) * 6]


@pytest.mark.cores(2)
def test_identical_calls_from_threads_that_are_late(up, monkeypatch):
    """Six threads repeat the takedown of a row that has been listed again, and then its listing. No call fails (bug 148)."""
    client, thread, failures = up().client(), threading.local(), []
    create(client)

    def sleep(backoff):
        thread.sent_back.set()
        time.sleep(backoff + thread.late)
    monkeypatch.setattr(pymilvus.decorators, "time", types.SimpleNamespace(**vars(time) | {"sleep": sleep}))

    def together(call, lateness):
        sent_back = threading.Event()

        def work(n):
            thread.sent_back, thread.late = sent_back, lateness[n] / 1000
            if n:
                assert sent_back.wait(30), "set-up: the first call was not challenged"
                time.sleep(0.012)  # They come just when the first thread is due.
            try:
                call()
            except pymilvus.MilvusException as error:
                failures.append((lateness, error))
        with ThreadPoolExecutor(len(lateness)) as pool:
            list(pool.map(work, range(len(lateness))))

    thread.sent_back, thread.late = threading.Event(), 0
    for key, lateness in enumerate(LATENESS):
        client.insert("c", [row(key)])
        client.delete("c", ids=[key])
        client.upsert("c", [row(key, price=1)])
        together(lambda key=key: client.delete("c", ids=[key]), lateness)
        assert not failures and key not in ids(client), f"a new takedown failed: {failures[:1]}"
        together(lambda key=key: client.upsert("c", [row(key, price=2)]), lateness)
        assert not failures and key in ids(client), f"a new listing failed: {failures[:1]}"
