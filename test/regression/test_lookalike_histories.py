"""Histories that the cluster takes for others, in which the opposite outcome is right."""
import socket
import subprocess
import time

import grpc
import pytest

from conftest import BINARY, attempt, bug, create, eventually, ids, row
from restores import HELD_FOR_OTHERS
from scenarios import bare_schema, live
from test_clients_finds import Program, create_from, stored
from test_idle_and_slow_finds import TTL
from test_retries import CallProxy, Relay, take_down_once_listed
from test_retry_ids import once
from test_sdk_finds import add_field
from test_undone_drops import call, listed_and_backed_up, roll_back, save


@pytest.mark.parametrize("case", ["described", "hurried", "control"])
@bug(871, case="described")
@bug(871, case="control")
@bug(801, case="hurried")
def test_go_sdk_describes_a_collection_between_a_lost_reply_and_its_repeat(up, case):
    admin, relay = (k := up(gateways=1)).client(), Relay(k.gateways[0])
    create_from(admin, bare_schema(admin, 4))
    (program := Program(k, "gosdk", relay.address))("query", fields=["id"])
    add_field(admin, "stock")
    relay.mute = True
    assert "error" in program.reply("upsert", row=row(1, stock=5), millis=450 if case == "hurried" else 2000), "set-up: the first call did not time out"
    for s in list(relay.sockets):
        attempt(s.shutdown, socket.SHUT_RDWR)
    relay.mute = False
    assert eventually(lambda: "result" in program.reply("query", fields=["id"])), "set-up: the client did not connect again"
    if case != "control":
        program("describe")
    program("upsert", row=row(1, stock=5))
    assert stored(admin, 1)["stock"] == 5, f"a write with stock 5 was acknowledged, and stored {stored(admin, 1)['stock']}"


@pytest.mark.parametrize("case", ["mended-last", "control"])
@bug(802)
def test_every_clock_has_been_slow_since_the_gateway_started(up, case):
    """The machine's time stands for the slow one, so a step forward mends a clock. The control mends all at once."""
    writer, reader = (k := up()).client(0), k.client(1)
    writer.create_collection("c", 4, properties={TTL: 600})
    writer.insert("c", [row(0)])  # which waits for the clocks to be compared
    k.failpoint(k.nodes.keys() - ({"gateway-1"} if case == "mended-last" else set()), "clock", "shift 1h")
    for key in 1, 2, 3:  # The gateway has a vote each second.
        time.sleep(1)
        writer.insert("c", [row(key)])
    k.failpoint(["gateway-1"], "clock", "shift 1h")
    assert ids(reader, among=[3]), "under a TTL of 10 minutes, a row that was inserted through the last slow gateway was gone at once"


@pytest.mark.parametrize("relisted_in", ["copy", pytest.param("c", id="control")])
@bug(803)
def test_restore_keeps_a_relisted_row_without_a_release(up, relisted_in):
    """Row 7 is taken down in c, and then listed again. A new backup of the collection that has it replaces c."""
    client, place = listed_and_backed_up(k := up()), k.dir / "backups"
    k.cli("restore", "c", place, "--as", "copy")
    client.delete("c", ids=[7])
    call(k, "entities/upsert", collectionName=relisted_in, data=[row(7, edition=2)])
    k.cli("backup", relisted_in, place)
    client.drop_collection("c")
    done = k.cli("restore", relisted_in, place, "--as", "c", check=False)
    assert done.returncode in (0, HELD_FOR_OTHERS), f"set-up: {done.stdout}"
    assert 7 in live(k), f"a row that was listed after its takedown, and is live in the backup, is left out: {done.stdout!r}"


@pytest.mark.parametrize("case", ["unrecorded", "control"])
@bug(804)
def test_restore_after_a_rollback_has_lost_a_takedown(up, case):
    """Every disk and the store are put back to before a takedown. In the control, a backup has recorded it by then."""
    listed_and_backed_up(k := up())
    place, folders = k.dir / "backups", save(k, "machines")
    call(k, "entities/delete", collectionName="c", filter="id in [7]")
    if case == "control":
        k.cli("backup", "c", place)
    roll_back(k, folders)
    done = k.cli("restore", "c", place, "--as", "new", "--accept-missing-takedowns")
    assert 7 not in live(k, "new") or "WARNING" in done.stdout, f"a restore undid a takedown with no warning: {done.stdout!r}"


@pytest.mark.parametrize("case", ["until-it-exits", "control"])
@bug(805)
def test_takedowns_in_the_last_moments_of_a_restore(up, case):
    """The control has only the takedown from before the restore. The other case can pass by luck."""
    create(client := (k := up(gateways=1)).client())
    client.insert("c", [row(key) for key in range(5000)], timeout=60)
    k.cli("backup", "c", place := k.dir / "backups")
    client.delete("c", ids=[0])
    job, acknowledged = k.spawn([BINARY, "restore", "c", place, "--as", "copy", "--node", k.dir], stdout=subprocess.DEVNULL), [0]
    for key in [] if case == "control" else range(1, 5000):
        call(k, "entities/delete", collectionName="c", filter=f"id in [{key}]")
        if job.poll() is not None:
            break
        acknowledged.append(key)
    assert job.wait(180) == 0, "set-up: the restore failed"
    shown = ids(client, "copy", acknowledged)
    assert not shown, f"the copy has rows {shown}, whose takedowns were acknowledged while the restore ran"


@pytest.mark.parametrize("millis", [pytest.param(1, id="shortened"), pytest.param(10, id="control")])
@bug(806)
def test_java_resends_an_insert_after_a_short_backoff(up, millis):
    """The control has the SDK's default backoff."""
    create(admin := (k := up(gateways=1)).client())
    program = Program(k, "java", (relay := Relay(k.gateways[0])).address)
    program("backoff", millis=millis)
    program("insert", rows=[row(0)])
    relay.lose_reply(lambda: program.reply("insert", rows=[row(1)]), lambda: take_down_once_listed(admin, 1))
    assert not ids(admin, among=[1]), "Java's resent insert brought back a row that was taken down"


class ResendingProxy(CallProxy):
    """Sends the first insert twice, as a proxy does that retries by itself, and calls `between` in between."""

    def __init__(self, gateways, between):
        self.pending = [between]
        super().__init__(gateways)

    def service(self, details):
        def forward(request, context):
            headers = [("x-user-agent" if name == "user-agent" else name, value) for name, value in details.invocation_metadata]
            send = self.channels[0].unary_unary(details.method)
            try:
                reply = send(request, metadata=headers)
                if details.method.endswith("Insert") and self.pending:
                    self.pending[0]()
                    self.pending.clear()
                    reply = send(request, metadata=headers)
                return reply
            except grpc.RpcError as error:
                context.abort(error.code(), error.details())
        return grpc.unary_unary_rpc_method_handler(forward)


@pytest.mark.parametrize("case", ["plain", "control"])
@bug(807)
def test_proxy_resends_an_insert_by_itself(up, case):
    """The control has a retry ID."""
    create(admin := (k := up(gateways=1)).client())
    proxy = ResendingProxy(k.gateways, lambda: take_down_once_listed(admin, 1))
    attempt(k.client(url=proxy.url).insert, "c", [row(1)], **(once() if case == "control" else {}))
    proxy.server.stop(0)
    assert not proxy.pending, "set-up: the insert was not resent"
    assert not ids(admin), "an insert that a proxy resent brought back a row that was taken down"
