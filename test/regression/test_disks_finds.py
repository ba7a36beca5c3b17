"""Finds about wrong clocks and expiry."""
import time

import pytest

from conftest import bug, create, row
from scenarios import live_keys, rest_call


def set_ttl(client, seconds):
    client.alter_collection_properties("c", {"collection.ttl.seconds": seconds})


def insert(k, key, gateway=0):
    reply = rest_call(k, "entities/insert", gateway, collectionName="c", data=[row(key)])
    assert reply["code"] == 0, f"set-up: {reply}"


@pytest.mark.parametrize("case", ["fast_gateway", "control_right_clock"])
@bug(448)
def test_D1_older_rows_expire_after_a_ttl_set_through_a_fast_gateway(up, case):
    """P224, P133 and P62. A collection gets its first TTL, of 5 s, through a gateway whose clock is a day ahead for that one call.
    Its rows must have expired 20 s later, when every clock has long been right."""
    k = up(gateways=2)
    client = k.client()
    create(client)
    insert(k, 1)
    k.failpoint(["gateway-1"], "clock", "shift 24h" if case == "fast_gateway" else "shift 0s")
    set_ttl(client, 5)
    k.failpoint(["gateway-1"], "clock", "shift 0s")
    insert(k, 2)
    time.sleep(20)
    shown = [live_keys(k, gateway=gateway) for gateway in (0, 1)]
    assert shown == [[], []], f"20 s into a TTL of 5 s, with all clocks right, the gateways show {shown}"


@pytest.mark.parametrize("case", ["slow_gateway", "control_right_clock"])
@bug(449)
def test_D2_a_longer_ttl_set_through_a_slow_gateway_revives_nothing(up, case):
    """P225 and P62. One gateway of two is a minute slow. Rows expire, as reads through the other show for 12 s.
    The TTL is then lengthened through the slow one. The rows must stay gone. There are eight collections, since each has one purger."""
    k = up(gateways=2)
    slow, right, names = k.client(0), k.client(1), [f"c{i}" for i in range(8)]
    for name in names:
        create(right, name)
        right.alter_collection_properties(name, {"collection.ttl.seconds": 5})
    k.failpoint(["gateway-1"], "clock", "shift -1m" if case == "slow_gateway" else "shift 0s")
    for name in names:
        right.insert(name, [row(1)])
    time.sleep(17)
    assert all(live_keys(k, name, 1) == [] for name in names), "set-up: the rows did not expire"
    for name in names:
        slow.alter_collection_properties(name, {"collection.ttl.seconds": 86400})
    k.failpoint(["gateway-1"], "clock", "shift 0s")
    time.sleep(7)
    revived = [name for name in names if live_keys(k, name, 1)]
    assert not revived, f"the gateway whose clock was always right shows the expired row again in {revived}"


@pytest.mark.parametrize("case", ["logs_were_ahead", "control_right_clocks"])
@bug(450)
def test_D3_rows_expire_once_the_logs_clocks_are_right_again(up, case):
    """P133, P224 and P62. The stream nodes' clocks are an hour ahead for 80 s, and are then put right. The gateway's is never wrong.
    A row that is written afterwards, under a TTL of 10 s, must have expired 17 s later."""
    k = up(gateways=1)
    client = k.client()
    create(client)
    set_ttl(client, 10)
    k.failpoint(k.streams, "clock", "shift 1h" if case == "logs_were_ahead" else "shift 0s")
    time.sleep(80)
    k.failpoint(k.streams, "clock", "shift 0s")
    time.sleep(1)
    insert(k, 1)
    assert live_keys(k) == [1], "set-up: the row is not readable"
    time.sleep(17)
    shown = live_keys(k)
    assert shown == [], f"17 s into a TTL of 10 s, with all clocks right since before the insert, a strong query shows {shown}"
