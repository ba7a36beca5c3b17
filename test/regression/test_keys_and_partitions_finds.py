"""What an independent test of the clients found with partitions and string keys."""
import json
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from pymilvus import Collection, DataType, MilvusException, connections

from conftest import bug, create, eventually, ids, row
from programs import go_program, java_program
from scenarios import restart
from test_clients_finds import create_from, gateway_at, stored
from test_every_client import WriteRelay
from test_older_sdks import python_with
from test_sdk_filters import keys_of, with_string_keys

# Prints an iterator's keys and its error. It stops after 20 pages.
ITERATE = r"""
import json, sys
from pymilvus import Collection, MilvusException, connections
url, kind, batch, options, params, doomed = json.loads(sys.argv[1])
connections.connect(uri=url)
c, keys, error = Collection("c"), [], None
try:
    options |= {"batch_size": batch, "consistency_level": "Strong"}
    pages = c.query_iterator(**options) if kind == "query" else c.search_iterator([[0.0, 0.0]], "vector", {"metric_type": "L2", "params": params}, **options)
    for _ in range(20):
        if not len(page := pages.next()):
            break
        keys += [r["id"] if kind == "query" else r.id for r in page]
        if keys[-1] == doomed:
            c.delete(f"id == {json.dumps(doomed)}")
except MilvusException as e:
    error = str(e)
print(json.dumps([keys, error]))
"""


def iterate(k, version, kind, batch, params=None, doomed=None, **options):
    """Version is pymilvus's, or "java". The doomed key is deleted if a page ends with it."""
    if version == "java":
        argv = [*java_program("older_search_iterator.java"), k.urls[0]]
    else:
        argv = [python_with(version) if version else sys.executable, "-c", ITERATE, json.dumps([k.urls[0], kind, batch, options, params or {}, doomed])]
    return json.loads(subprocess.run(argv, stdout=subprocess.PIPE, timeout=60, check=True).stdout)


def along_a_line(k, places):
    client = k.client()
    client.create_collection("c", dimension=2, id_type="string", max_length=100, metric_type="L2")
    client.insert("c", [{"id": key, "vector": [x, 0]} for key, x in places.items()])


@pytest.mark.parametrize("partition, bans", [("uk", False), ("uk", True), ("", False)], ids=["partition", "bans", "control"])
@bug(825)
def test_javas_first_takedown_in_a_partition_arrives_late(up, partition, bans):
    admin = (k := up(gateways=1)).client()
    create(admin)
    if bans:
        admin.alter_collection_properties("c", {"tidewater.deletes_are_bans": "true"})
    admin.create_partition("c", "uk")
    admin.insert("c", [row(1)], partition_name="uk")
    argv = [*java_program("partition_delete.java"), k.urls[0]]
    java = k.spawn(argv, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    for absent in range(10, 30):  # The gateway learns how long this client's calls take to arrive.
        print(f"{absent},", file=java.stdin, flush=True)
        assert java.stdout.readline() == "ok\n", "set-up: a plain delete failed"
    k.signal(gateway_at(k), signal.SIGSTOP)
    try:
        print(f"1,{partition}", file=java.stdin, flush=True)
        time.sleep(0.3)
    finally:
        k.signal(gateway_at(k), signal.SIGCONT)
    reply = java.stdout.readline().strip()
    assert (reply, ids(admin)) == ("ok", []), f"the key's first takedown ended with {reply!r}, and left {ids(admin)}"


@pytest.mark.parametrize("which, relisted", [("1", False), ("id in [1]", True)], ids=["ids", "control"])
@bug(825)
def test_java_repeats_a_takedown_in_a_partition(up, which, relisted):
    create(admin := (k := up(gateways=1)).client())
    admin.create_partition("c", "uk")
    argv = [*java_program("partition_delete.java"), k.urls[0]]
    for listed in True, relisted:
        if listed:
            admin.insert("c", [row(1)], partition_name="uk")
        reply = subprocess.run(argv, input=f"{which},uk\n", stdout=subprocess.PIPE, text=True, timeout=60, check=True).stdout.strip()
        assert (reply, ids(admin)) == ("ok", []), f"a takedown ended with {reply!r}, and left {ids(admin)}"


@pytest.mark.parametrize("relisted_in", ["_default", "uk"], ids=["default", "control"])
@bug(826)
def test_resent_delete_in_a_partition_is_not_called_refused(up, relisted_in):
    seller, relay = (k := up(gateways=1)).client(), WriteRelay(k.gateways[0])
    create(seller)
    seller.create_partition("c", "uk")
    seller.insert("c", [row(1), row(2)], partition_name="uk")
    moderator = k.client(url="http://" + relay.address)
    for absent in range(10, 15):
        moderator.delete("c", filter=f"id in [{absent}]", partition_name="uk")
    with ThreadPoolExecutor() as pool:
        relay.armed = True
        pending = pool.submit(moderator.delete, "c", filter="id in [1, 2]", partition_name="uk")
        try:
            assert eventually(lambda: ids(seller) == [], 10), "set-up: the first attempt did not apply"
            seller.upsert("c", [row(1, price=5)], partition_name=relisted_in)
        finally:
            relay.cut()
    assert ids(seller) == [1], f"the retry left {ids(seller)}"
    assert "message=refused" not in str(pending.exception()), f"the call deleted two rows, and ended with {pending.exception()}"


@pytest.mark.parametrize("sdk, batch", [("gosdk", 1), ("oldgo", 1), ("gosdk", 2)], ids=["one_row", "2.4", "control"])
@bug(827)
def test_go_iterator_of_single_rows_whose_last_key_has_quotes_and_is_taken_down(up, sdk, batch):
    """The first page ends with the key that has quotes."""
    client = with_string_keys(k := up(gateways=1), keys := ["a", 'b" and id > "y', "c", "d", "z"][2 - batch:])
    assert keys_of(client) == keys, "set-up: the rows were not listed"
    argv = [go_program(sdk, f"iterate_and_delete_{sdk}.go"), k.gateways[0], str(batch)]
    printed = subprocess.run(argv, stdout=subprocess.PIPE, text=True, check=True).stdout
    assert printed.splitlines() == keys or "does not escape" in printed, f"of {keys}, the iterator gave {printed.splitlines()}"


@pytest.mark.parametrize("version, key", [("2.4.0", 'b" and id > "y'), ("2.4.15", 'b" and id > "y'), ("2.4.15", r"b\u007a")], ids=["2.4.0", "2.4.15", "backslash"])
@bug(906)
def test_pymilvus_2_4_iterator_whose_last_key_is_taken_down(up, version, key):
    with_string_keys(k := up(gateways=1), keys := ["a", key, "bb", "z"])
    found, error = iterate(k, version, "query", 2, doomed=key)
    assert found == keys or "does not escape" in str(error), f"of {keys}, the iterator gave {found}, and the error {error}"


@pytest.mark.parametrize("version, key", [(None, r"shop\new"), ("2.4.15", r"shop\new"), ("java", r"shop\new"), (None, 'b","y'), (None, "shop/new")],
                         ids=["newest", "2.4.15", "java", "quotes", "control"])
@bug(828)
def test_older_search_iterator_with_a_backslash_in_a_key(up, version, key):
    along_a_line(k := up(gateways=1), places := {"a": 1, key: 2, "y": 3, "z": 4})
    found, error = iterate(k, version, "search", 2)
    assert found == list(places) or ("does not escape" in str(error) and key != "shop/new" and len(set(found)) == len(found)), f"the iterator gave {found}, and the error {error}"


@pytest.mark.parametrize("version, last", [(None, 20), ("2.4.15", 20), ("2.5.18", 20), ("java", 20), (None, 1e6), (None, 4)],
                         ids=["newest", "2.4.15", "2.5.18", "java", "vast", "control"])
@bug(829)
def test_older_search_iterator_crosses_a_gap_in_the_scores(up, version, last):
    along_a_line(k := up(gateways=1), places := {"a": 1, "b": 2, "c": 3, "d": last})
    found, error = iterate(k, version, "search", 2)
    assert found == list(places) and not error, f"of {list(places)}, the iterator gave {found}, and the error {error}"


@pytest.mark.parametrize("version", [None, "2.4.0"], ids=["newest", "2.4.0"])
@bug(829)
def test_older_search_iterator_keeps_its_radius_and_filter_across_a_gap(up, version):
    along_a_line(k := up(gateways=1), {"a": 1, "b": 2, "c": 3, "d": 20, "e": 21, "f": 30})
    result = iterate(k, version, "search", 2, params={"radius": 500}, expr='id not in ["d"]')
    assert result == [["a", "b", "c", "e"], None], f"the iterator's keys and error are {result}"


# Prints the keys of an iterator that has no radius, beside one that has.
TWO_RADII = """
import sys
from pymilvus import Collection, connections
connections.connect(uri=sys.argv[1])
near, every = (Collection("c").search_iterator([[0.0, 0.0]], "vector", {"metric_type": "L2", "params": params}, batch_size=2, consistency_level="Strong")
               for params in ({"radius": 200}, {}))
while len(page := every.next()):
    print(*page.ids())
"""


@bug(905)
def test_older_search_iterators_that_differ_only_in_radius(up):
    along_a_line(k := up(gateways=1), places := {"a": 1, "b": 2, "c": 3, "d": 20})
    done = subprocess.run([python_with("2.4.15"), "-c", TWO_RADII, k.urls[0]], capture_output=True, text=True, timeout=60, check=False)
    found, refused = done.stdout.split(), done.returncode and "would end at a gap" in done.stderr
    assert refused or not done.returncode, "set-up: " + done.stderr
    assert found == list(places)[:max(len(found), 2) if refused else None], f"of {list(places)}, the iterator with no radius gave {found}"


@pytest.mark.parametrize("last", [20, 4], ids=["gap", "control"])
@bug(905)
def test_older_search_iterator_whose_gateway_has_restarted(up, last):
    along_a_line(k := up(gateways=1), places := {"a": 1, "b": 2, "c": 3, "d": last})
    connections.connect("restarted", uri=k.urls[0])
    pages = Collection("c", using="restarted").search_iterator([[0.0, 0.0]], "vector", {"metric_type": "L2"}, batch_size=2, consistency_level="Strong")
    restart(k, "gateway-1")
    assert eventually(lambda: k.status("gateway-1")["ready"], 60), "set-up: the gateway is not ready"
    found, refused = [], False
    try:
        while len(page := pages.next()):
            found += page.ids()
    except MilvusException as error:
        assert "would end at a gap" in error.message, f"set-up: {error}"
        refused = True
    assert refused == (last == 20) and found == list(places)[:len(found) if refused else None], f"of {list(places)}, the iterator gave {found}"


@pytest.mark.parametrize("version, key, offset", [(None, "", 0), (None, 2**63 - 1, 0), ("2.4.0", "", 0), ("2.4.15", "", 1), (None, 2**63 - 2, 0)],
                         ids=["empty", "greatest", "2.4.0", "offset", "control"])
@bug(830)
def test_pymilvus_iterator_with_no_filter_gives_every_key(up, version, key, offset):
    k = up(gateways=1)
    if key == "":
        client = with_string_keys(k, keys := [key, "a"])
    else:
        create(client := k.client())
        client.insert("c", [row(n) for n in [1, key]])
        keys = [1, key]
    assert keys_of(client) == keys, "set-up: the rows were not listed"
    found, error = iterate(k, version, "query", 10, offset=offset)
    assert found == keys[offset:] or ('pass expr=""' in str(error) and key != 2**63 - 2), f"of {keys}, the iterator gave {found}, and the error {error}"
    assert iterate(k, version, "query", 1, offset=offset, expr="") == [keys[offset:], None], "the error's advice does not work"


@pytest.mark.parametrize("kind", ["named", "raw"], ids=["named", "control"])
@bug(831)
def test_own_client_writes_an_array_that_is_given_as_a_named_json_type(up, kind):
    admin = (k := up(gateways=1)).client()
    schema = admin.create_schema().add_field("id", DataType.INT64, is_primary=True).add_field("vector", DataType.FLOAT_VECTOR, dim=4)
    create_from(admin, schema.add_field("info", DataType.JSON).add_field("sizes", DataType.ARRAY, element_type=DataType.INT64, max_capacity=9))
    reply = subprocess.run([go_program("own", "own_json_array.go"), k.gateways[0], kind], stdout=subprocess.PIPE, text=True, check=True).stdout
    if kind == "raw" or "refused" not in reply:
        assert (found := stored(admin, 1))["info"] == [42], "set-up: the JSON field does not hold the value"
        assert list(found["sizes"]) == [42], f"a write of [42] was acknowledged, and stored {found['sizes']}"
