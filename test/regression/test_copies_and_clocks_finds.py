"""What an independent test of the core found beside the fixes of switches, clocks and resent deletes."""
import time

import pytest
from pymilvus import DataType, MilvusException

from conftest import BINARY, attempt, bug, create, eventually, ids, row
from scenarios import bare_schema, live, one_sealed_row, rest, restart
from test_log import force_recover_without
from test_market_finds import FORWARD, NEWER, begin_change_of_model, copy, create_listings
from test_retries import Relay

TTL = "collection.ttl.seconds"


def switch_by_renaming(client, move_standby):
    """The application uses the name c. The alias standby belongs to whichever collection is not in use."""
    create_listings(client, "c"), create_listings(client, "v2")
    client.create_alias("v2", "standby")
    client.alter_collection_properties("c", {FORWARD: "v2"})
    client.upsert("c", [row(1, version=1), row(2, version=1)])
    client.delete("c", ids=[2])
    copy(client, [row(1, version=1)])
    client.rename_collection("c", "v1"), client.rename_collection("v2", "c")
    if move_standby:
        client.alter_alias("v1", "standby")


@bug(810)
@pytest.mark.parametrize("moved", [True, False], ids=["standby_moved", "control"])
def test_queued_write_spares_a_takedown_once_the_old_collection_has_the_spare_alias(up, moved):
    client = up().client()
    switch_by_renaming(client, moved)
    client.delete("c", ids=[1])
    assert ids(client) == [], "set-up: the takedown did not apply"
    client.upsert("c", [row(1, version=1)], write_condition=NEWER)
    assert ids(client) == [], "an upsert with a write_condition brought back a row that had been taken down"


@bug(810)
@pytest.mark.parametrize("moved", [True, False], ids=["standby_moved", "control"])
def test_moving_a_spare_alias_deletes_no_live_listing(up, moved):
    client = up().client()
    switch_by_renaming(client, moved)
    client.upsert("c", [row(2, version=2)])
    assert ids(client) == [1, 2], "set-up: the key was not listed again"
    attempt(client.alter_alias, "c", "standby", timeout=20)
    assert ids(client) == [1, 2], "giving the collection in use an alias deleted one of its listings"


@bug(811)
@pytest.mark.parametrize("off, jump", [("-300ms", "-1h"), ("-300ms", "1h"), ("0s", "-1h"), ("0s", "1h")], ids=["back", "ahead", "control_back", "control_ahead"])
def test_gateway_that_is_slightly_off_does_not_follow_a_jump(up, off, jump):
    """The first gateway agrees with the stream nodes, and is then 0.3 s off. Theirs jump by an hour."""
    k = up()
    client = k.client(1)
    client.create_collection("c", 4, properties={TTL: 600})
    client.insert("c", [row(1)])
    for nodes, shift in (["gateway-1"], off), (k.streams, jump):
        time.sleep(2.5)  # for the clocks to be compared
        k.failpoint(nodes, "clock", f"shift {shift}")
    time.sleep(2.5)
    k.rest("entities/insert", {"collectionName": "c", "data": [row(2)]})
    found = [live(k, gateway=gateway) for gateway in (0, 1)]
    assert None not in found, "set-up: a read failed"
    assert found == [[1, 2], [1, 2]], f"of two new rows under a TTL of 10 minutes, the gateways show {found}"


@bug(812)
@pytest.mark.parametrize("case", ["truncate_then_forward", "name_passed_twice", "control"])
def test_resent_takedown_that_applied_is_not_called_refused(up, case):
    k = up()
    relay, outcomes = Relay(k.gateways[0]), []
    operator, caller = k.client(1), k.client(url="http://" + relay.address)
    create(operator), create(operator, "next")
    caller.insert("c", [row(1)])
    time.sleep(0.5)

    def take_down():
        try:
            outcomes.append(str(caller.delete("c", ids=[1], timeout=20) if case == "name_passed_twice" else caller.truncate_collection("c", timeout=20)))
        except MilvusException as error:
            outcomes.append(error.message)

    def meanwhile():
        assert eventually(lambda: not ids(operator), 10), "set-up: the first attempt did not apply"
        if case == "truncate_then_forward":
            operator.alter_collection_properties("c", {FORWARD: "next"})
        elif case == "name_passed_twice":
            for names in ("c", "old"), ("next", "c"), ("c", "next"):
                operator.rename_collection(*names)

    relay.lose_reply(take_down, meanwhile)
    assert not outcomes[0].startswith("refused"), f"a call that had deleted a row was answered with: {outcomes[0]}"


@bug(813)
@pytest.mark.parametrize("seconds", [3, 600], ids=["shorter_than_a_rows_age", "control"])
def test_switch_to_a_collection_with_a_shorter_ttl(up, seconds):
    client = up().client()
    begin_change_of_model(client, **{TTL: 900})
    client.alter_collection_properties("v2", {TTL: seconds})
    client.upsert("c", [row(1, version=1)])
    time.sleep(4)
    assert copy(client, [row(1, version=1)])["upsert_count"] == 1, "set-up: the copy was skipped"
    assert attempt(client.alter_alias, "v2", "c", timeout=20), "the switch asks for the copy of a row that has just been copied"


@bug(814)
@pytest.mark.parametrize("late", [True, False], ids=["added_when_the_switch_asks", "control"])
def test_switch_keeps_the_values_of_a_field_that_was_added_meanwhile(up, late):
    client = up().client()
    add = lambda name: client.add_collection_field(name, field_name="hidden", data_type=DataType.BOOL, nullable=True, default_value=False)
    begin_change_of_model(client)
    add("c")
    if not late:
        add("v2")
    client.upsert("c", [row(1, version=1, hidden=True)])
    copy(client, [row(1, version=1, hidden=True)])
    if late:
        assert not attempt(client.alter_alias, "v2", "c"), "set-up: the switch did not ask for the field"
        add("v2")
    attempt(client.alter_alias, "v2", "c", timeout=20)
    found = client.get("c", [1], output_fields=["hidden"])[0]["hidden"]
    assert found is True, f"a row was written and copied with hidden=True, and after the switch it has {found}"
    copy(client, [row(1, version=1)])
    assert attempt(client.alter_alias, "v2", "c", timeout=20), "the switch is refused though the row was copied again"
    assert client.get("c", [1], output_fields=["hidden"])[0]["hidden"] is True, "the second copy lost the value"


@bug(815)
@pytest.mark.parametrize("case", ["widened", "declared", "longer", "control"])
def test_copy_takes_what_it_leaves_out_from_its_original(up, case):
    """The successor widens a field, declares a dynamic one, or has the limit that the old collection has since raised."""
    client = up().client()
    text, int32, int64 = {"datatype": DataType.VARCHAR, "max_length": 4}, {"datatype": DataType.INT32}, {"datatype": DataType.INT64}
    old, new, value = {"widened": (int32, int64, 7), "declared": (None, int64, 7), "longer": (text, text, "seven"), "control": (int64, int64, 7)}[case]
    for name, field in ("v1", old), ("v2", new):
        schema = bare_schema(client, 4).add_field("version", DataType.INT64)
        schema.enable_dynamic_field = True
        client.create_collection(name, schema=schema.add_field("price", nullable=True, **field) if field else schema, consistency_level="Strong")
    client.create_alias("v1", "c")
    client.alter_collection_properties("v1", {FORWARD: "v2"})
    if case == "longer":
        client.alter_collection_field("c", "price", {"max_length": 40})
    client.upsert("c", [row(1, version=1, price=value)])
    attempt(copy, client, [row(1, version=1)])
    attempt(client.alter_alias, "v2", "c", timeout=20)
    found = client.get("c", [1], output_fields=["price"])[0].get("price")
    assert found == value, f"a listing's price was {value!r}, and after the switch it is {found}"


@bug(816)
@pytest.mark.parametrize("tried", [True, False], ids=["earlier_call_timed_out", "control"])
def test_copy_counts_from_the_first_ttl_after_a_failed_attempt(up, tried):
    k = up()
    begin_change_of_model(client := k.client(1))
    client.alter_collection_properties("v2", {TTL: 12})
    assert live(k) == [], "set-up: the first gateway cannot read"
    if tried:
        operator = k.client(0)
        k.failpoint(["gateway-1"], "blob/write/catalog", "sleep 2s")
        assert not attempt(operator.alter_collection_properties, "c", {TTL: 12}, timeout=3), "set-up: the call did not time out"
        k.kill("gateway-1")
    client.insert("c", [row(1, version=1)])
    written = time.monotonic()
    time.sleep(8)
    assert TTL not in client.describe_collection("c")["properties"], "set-up: the failed call set the TTL"
    began = time.monotonic()
    client.alter_collection_properties("c", {TTL: 12})
    copy(client, [row(1, version=1)])
    client.alter_alias("v2", "c")
    time.sleep(max(0, written + 12.5 - time.monotonic()))
    found, age = ids(client), time.monotonic() - began
    assert age < 11 and ids(client, "v1") == [1], "set-up: the read came too late"
    assert found == [1], f"{age:.1f} s after a first TTL of 12 s was set, the switch has lost a row whose original lives"


@bug(817)
@pytest.mark.parametrize("conditional", [True, False], ids=["first_change_had_conditions", "control"])
def test_second_change_of_model_with_plain_copies_compares_every_field(up, conditional):
    client = up().client()
    begin_change_of_model(client)
    client.upsert("c", [row(1, version=1, state="on sale")])
    client.upsert("v2", [row(1, version=1, state="on sale")], **({"write_condition": NEWER} if conditional else {}))
    client.alter_alias("v2", "c"), client.drop_collection("v1")
    create_listings(client, "v3")
    client.alter_collection_properties("v2", {FORWARD: "v3"})
    client.upsert("v3", [row(1, version=1, state="on sale")])
    client.upsert("c", [{"id": 1, "state": "sold"}], partial_update=True)
    attempt(client.alter_alias, "v3", "c", timeout=20)
    assert client.get("c", [1], output_fields=["state"])[0]["state"] == "sold", "the switch undid an edit, though no copy had a write_condition"


@bug(818)
@pytest.mark.parametrize("case", ["ban_without_forwarding", "late_copy", "control_ban", "control_delete"])
def test_takedown_of_a_returning_replica_follows_the_name(up, case):
    """The old side takes row 1 down. The new side copies it and switches, and the old side returns."""
    k = up(stream=6)
    client, rows = k.client(), [row(key, version=1) for key in (1, 2)]
    create_listings(client, "v1", shards=1)
    client.create_alias("v1", "c", timeout=60)
    client.insert("c", [dict(each) for each in rows])
    client.flush("c", timeout=60)
    assert live(k, gateway=1) == [1, 2], "set-up: the rows are not there"
    heal = force_recover_without(k, k.replicas("v1/0"))
    path, what = ("bans/create", {"id": 1, "reason": "fake"}) if "ban" in case else ("entities/delete", {"filter": "id in [1]"})
    assert eventually(lambda: rest(k, 1, path, collectionName="c", **what)["code"] == 0), "set-up: the old side took nothing down"
    create_listings(client, "v2", shards=1)
    if case != "ban_without_forwarding":
        client.alter_collection_properties("v1", {FORWARD: "v2"}, timeout=60)
    copy(client, rows, timeout=60)
    client.alter_alias("v2", "c", timeout=60)
    if case == "late_copy":
        time.sleep(1)
        late = client.upsert("v2", rows[:1], write_condition={"field": "version", "op": "gte"}, timeout=60)
        assert late["upsert_count"] == 1, "set-up: the late copy was skipped"
    heal()
    assert eventually(lambda: live(k, "v1") == [2], 40), "set-up: the takedown did not reach the old collection"
    assert eventually(lambda: live(k) == [2], 5), "a returning replica's takedown reached the old collection, but the row still shows under the name"


@bug(819)
@pytest.mark.parametrize("down", [True, False], ids=["follower_down", "control"])
def test_takedown_with_etcd_and_a_majority_but_no_store(up, down):
    k = up()
    follower = one_sealed_row(k)[1][-1]
    for point in "blob/read", "blob/write":
        k.failpoint(k.nodes, point, "fail")
    if down:
        k.kill(follower)
    time.sleep(13)
    reply = rest(k, 0, "entities/delete", collectionName="c", filter="id in [1]")
    assert reply["code"] == 0, f"a majority that has etcd refused a takedown during an outage of the store: {reply}"


@bug(820)
@pytest.mark.parametrize("dropped", [True, False], ids=["dropped_meanwhile", "control"])
def test_force_recover_ends_though_a_collection_is_dropped(up, dropped):
    """The command's node reads the store slowly, so that the drop falls between two of its looks at the shard."""
    k = up()
    _, (lost, *others) = one_sealed_row(k)
    k.kill(lost), restart(k, *others)
    k.failpoint(["gateway-2"], "blob/read", "sleep 500ms")
    command = k.spawn([BINARY, "force-recover", "--node", k.nodes["gateway-2"]["status_url"]])
    assert eventually(lambda: any("c/0" in k.status(node).get("leader_of", []) for node in others), 40, 0.01), "set-up: the shard did not resume"
    if dropped:
        k.rest("collections/drop", {"collectionName": "c"})
    assert eventually(lambda: command.poll() == 0, 8), "force-recover has not succeeded 8 s after it had nothing left to do"
