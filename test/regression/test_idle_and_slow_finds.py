"""Fixes that do not reach an idle collection, a slow store, or another kind of change."""
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from pymilvus import DataType, MilvusException

from conftest import bug, create, eventually, ids, row
from scenarios import background, bare_schema, force_is_refused, live, one_sealed_row, rest, restart, rows_within
from test_log import set_links
from test_retries import Relay

TTL = "collection.ttl.seconds"


def up_with_early_idling(up):
    """The setting stands for two minutes without a call."""
    up.__self__.env["TIDEWATER_IDLE_AFTER"] = "2s"
    return up()


def await_quiet(k):
    line = 'tidewater_stream_tick_age_seconds{shard="c/0"} 0'
    assert eventually(lambda: all(line in k.page(node, "/metrics").splitlines() for node in k.streams), 60), "set-up: the shard did not quiesce"
    time.sleep(1.5)  # for the leader to stop too


def write_after_a_force(k, client, far, store_faults, route, **body):
    """Cuts two replicas and a gateway from the other nodes and etcd, fails to force the third replica, and then writes through that gateway.
    Returns the live keys once the cut has healed."""
    far = [*far, "gateway-2"]
    meta = k.nodes["meta-1"]["argv"]
    host, port = meta[meta.index("--addr") + 1].split(":")

    def cut(action):
        set_links(k, far, k.nodes.keys() - far, action)
        for name, fault in {f"link/to/{host}:{int(port) + 2}": "fail", **store_faults}.items():
            k.failpoint(far, name, action and fault)

    cut("fail")
    time.sleep(4)
    force_is_refused(k, far)
    assert eventually(lambda: rest(k, 1, route, collectionName="c", **body)["code"] == 0), "the majority takes no write"
    cut("")
    assert eventually(lambda: all(k.status(node)["ready"] for node in k.streams), 30), "set-up: the shard did not recover"
    found = rows_within(client, 20)
    assert found is not None, "set-up: reads did not resume"
    return found


@pytest.mark.parametrize("case", ["idle", "control"])
@bug(640)
def test_force_recover_beside_an_idle_majority(up, case):
    """The collection is empty, since a log with rows takes longer to quiesce."""
    k = up_with_early_idling(up) if case == "idle" else up()
    create(client := k.client())
    *far, _ = k.replicas()
    assert live(k, gateway=1) == [], "set-up: the second gateway cannot read"
    if case == "idle":
        await_quiet(k)
    found = write_after_a_force(k, client, far, {"blob/read": "fail", "blob/write": "fail"}, "entities/insert", data=[row(1)])
    assert found == [1], "an insert that was acknowledged after the command is lost"


@pytest.mark.parametrize("reads,writes", [("sleep 5s", "sleep 5s"), ("", "fail"), ("fail", "fail")], ids=["slow", "read-only", "control"])
@bug(641)
def test_force_recover_beside_a_majority_with_a_poor_store(up, reads, writes):
    k = up()
    client, (*far, _) = one_sealed_row(k)
    assert live(k, gateway=1) == [1], "set-up: the row is not there"
    found = write_after_a_force(k, client, far, {"blob/read": reads, "blob/write": writes}, "entities/delete", filter="id in [1]")
    assert found == [], "a takedown that was acknowledged after the command is lost"


@pytest.mark.parametrize("case", ["idle", "control"])
@bug(642)
def test_briefly_stalled_insert_to_an_idle_collection(up, case):
    """The insert waits for about 0.1 s in a paused gateway. In the control that gateway has just read the collection."""
    k = up_with_early_idling(up)
    moderator, seller = k.client(0), k.client(1)
    create(moderator)
    seller.insert("c", [row(5)])
    time.sleep(9)
    ids(moderator)
    if case == "control":
        ids(seller)
    time.sleep(0.4)
    k.signal("gateway-2", signal.SIGSTOP)
    insert = background(seller.insert, "c", [row(1)])
    time.sleep(0.08)
    moderator.delete("c", ids=[1])
    time.sleep(0.03)
    k.signal("gateway-2", signal.SIGCONT)
    insert.result()
    assert ids(moderator) == [5], "an insert that stalled in its gateway undid a later, acknowledged delete"


def release_and_load(client, own, _):
    client.release_partitions("c", [f"p{own}"])
    client.load_partitions("c", [f"p{own}"])


def make_and_drop_index(client, own, _):
    index = client.prepare_index_params()
    index.add_index(f"f{own}", index_type="INVERTED", index_name=f"f{own}")
    client.create_index("c", index)
    client.drop_index("c", f"f{own}")


def make_and_drop_alias(client, own, _):
    client.create_alias("c", f"a{own}")
    client.drop_alias(f"a{own}")


def set_ttl_or_another_property(client, own, turn):
    properties = [{TTL: 9999 - turn}, {"collection.description": str(turn)}, {"mmap.enabled": turn % 2 == 0}, {"lazyload.enabled": turn % 2 == 0}]
    client.alter_collection_properties("c", properties[own])


@pytest.mark.parametrize("case", ["together", "control"])
@pytest.mark.parametrize("change", [release_and_load, make_and_drop_index, make_and_drop_alias, set_ttl_or_another_property])
@bug(643)
def test_clients_make_other_unrelated_changes(up, change, case):
    k = up()
    clients = [k.client(own % 2) for own in range(4)]
    schema = bare_schema(clients[0], 4)
    for own in range(4):
        schema.add_field(f"f{own}", DataType.INT64)
    clients[0].create_collection("c", schema=schema)
    for own in range(4):
        clients[0].create_partition("c", f"p{own}")
    time.sleep(1)
    with ThreadPoolExecutor(4 if case == "together" else 1) as pool:
        runs = [pool.submit(lambda own: [change(clients[own], own, turn) for turn in range(3)], own) for own in range(4)]
    errors = [str(run.exception()) for run in runs if run.exception()]
    assert not errors, f"{len(errors)} of 4 clients were refused, though each changed something of its own: {errors[0]}"


@pytest.mark.parametrize("case", ["slow-store", "control"])
@bug(644)
def test_row_written_while_a_first_ttl_is_being_set(up, case):
    """The store takes 6 s over the change's write of the catalog."""
    k = up()
    create(client := k.client(1))
    assert live(k) == [], "set-up: the first gateway cannot read"
    k.failpoint(["gateway-1"], "blob/write/catalog", "" if case == "control" else "sleep 6s")
    change = background(rest, k, 0, "collections/alter_properties", collectionName="c", properties={TTL: "6"})
    time.sleep(4.5)
    k.failpoint(["gateway-1"], "blob/write/catalog", "")
    written = time.monotonic()
    client.insert("c", [row(1)])
    assert change.result()["code"] == 0, "set-up: the TTL was not set"
    found, age = ids(client), time.monotonic() - written
    assert age < 5, "set-up: the read came too late"
    assert found == [1], f"under a TTL of 6 s that had just been set, a row was gone {age:.1f} s after its insert"


@pytest.mark.parametrize("case", ["keys", "filter", "truncate", "declared", "bans", "conditional", "control"])
@bug(645)
def test_delete_that_applied_is_not_called_refused(up, case):
    """The reply is lost, and the collection is renamed before pymilvus resends the call. The control keeps its name."""
    k = up()
    relay, outcomes = Relay(k.gateways[0]), []
    operator, caller = k.client(1), k.client(url="http://" + relay.address)
    create(operator)
    if case == "bans":
        operator.alter_collection_properties("c", {"tidewater.deletes_are_bans": "true"})
    caller.insert("c", [row(1, price=1, tag=1)])
    snapshot = operator.search("c", [row(1)["vector"]], consistency_level="Strong").get_session_ts()
    options = {"client_request_id": f"if_unchanged_since:{snapshot}"} if case == "conditional" else {}
    time.sleep(0.5)

    def delete():
        try:
            which = {"filter": "price == 1", "declared": "tag == 1"}.get(case, "id in [1]")
            outcomes.append(str(caller.truncate_collection("c") if case == "truncate" else caller.delete("c", filter=which, **options)))
        except MilvusException as error:
            outcomes.append(error.message)

    def meanwhile():
        assert eventually(lambda: not ids(operator)), "set-up: the first attempt did not apply"
        if case == "declared":
            operator.add_collection_field("c", field_name="tag", data_type=DataType.VARCHAR, max_length=9, nullable=True)
        elif case != "control":
            operator.rename_collection("c", "d")

    relay.lose_reply(delete, meanwhile)
    assert not outcomes[0].startswith("refused"), f"a delete that had applied was answered with: {outcomes[0]}"


def check_row_outlives_a_slow_clock(k):
    k.rest("entities/insert", {"collectionName": "c", "data": [row(1)]})
    k.failpoint(["gateway-1"], "clock", "")
    assert ids(k.client(1)) == [1], "under a TTL of 10 minutes, a row that was inserted through the only slow gateway was gone at once"


def up_with_a_ttl(up):
    k = up()
    k.client().create_collection("c", 4, properties={TTL: 600})
    time.sleep(2.5)  # for the clocks to be compared
    return k


@pytest.mark.parametrize("case", ["no-etcd", "control"])
@bug(646)
def test_slow_gateway_restarts_without_etcd(up, case):
    k = up_with_a_ttl(up)
    if case == "no-etcd":
        k.kill("meta-1")
    restart(k, "gateway-1")
    assert eventually(lambda: not k.failpoint(["gateway-1"], "clock", "shift -1h")), "set-up: the gateway did not start"
    assert eventually(lambda: live(k) == []), "set-up: the gateway does not answer"
    time.sleep(2)
    check_row_outlives_a_slow_clock(k)


@bug(726)
def test_gateway_turns_slow_while_most_voters_are_silent(up):
    """It reaches only the log's leader, which is enough for a write."""
    k = up_with_a_ttl(up)
    set_links(k, ["gateway-1"], k.replicas()[1:], "fail")
    k.failpoint(["gateway-1"], "clock", "shift -1h")
    check_row_outlives_a_slow_clock(k)


@pytest.mark.parametrize("case", ["mended-last", "control"])
@bug(647)
def test_slow_gateway_whose_clock_is_mended_last(up, case):
    """Every clock steps back, and all but one gateway's are put right. In the control only that gateway's steps."""
    k = up_with_a_ttl(up)
    k.failpoint(["gateway-1"] if case == "control" else k.nodes, "clock", "shift -1h")
    time.sleep(3)
    k.failpoint(k.nodes.keys() - {"gateway-1"}, "clock", "")
    time.sleep(3)
    check_row_outlives_a_slow_clock(k)
