"""force-recover gives up a replica only on proof that it is not running."""
import json
import re
import shutil
from signal import SIGSTOP

import pytest

from conftest import BINARY, attempt, bug, eventually, row
from scenarios import background, destroyed, one_sealed_row, rest, rows_within
from test_log import set_links
from test_operators_names_finds import old_cluster, previous, run_with  # noqa: F401


def address(k, node):
    argv = k.nodes[node]["argv"]
    return argv[argv.index("--addr") + 1]


@bug(572)
@pytest.mark.parametrize("second_is", ["stopped", "replaced", "named by address"])
def test_each_silent_replica_needs_its_own_proof(up, second_is):
    k = up()
    client, (first, second, _) = one_sealed_row(k)
    for node in first, second:
        k.signal(node, SIGSTOP)
    done = k.cli("force-recover", "--accept-data-loss", *destroyed([first]), node="meta-1", check=False)
    assert done.returncode and f"--destroyed {second}" in done.stdout and f"--destroyed {first}" not in done.stdout, f"the command said: {done.stdout}"

    named = [first]
    if second_is == "named by address":
        named.append(address(k, second))
    else:
        k.kill(second)
    if second_is == "replaced":
        argv = k.nodes[second]["argv"]
        shutil.rmtree(argv[argv.index("--dir") + 1])
        k.start(second)
    done = k.cli("force-recover", "--accept-data-loss", *destroyed(named), node="meta-1", check=False)
    k.kill(first)
    assert done.returncode == 0, f"the command said: {done.stdout}"
    stated = {tuple(json.loads(file.read_text())["destroyed"]) for file in (k.dir / "store/logs").rglob("destroyed/*.json")}
    assert [sorted(names) for names in stated] == [sorted([first, second][:len(named)])], f"the store records {stated}"
    assert eventually(lambda: client.upsert("c", [row(2)], timeout=8), 30) and rows_within(client, 20) == [1, 2], "the shard did not recover"
    if k.alive(second):
        k.kill(second)


def force_until_fenced(k, write_delay):
    """Kills two replicas, starts a forced recovery whose writes are slow, and returns once it has fenced the log."""
    client, (*stopped, _) = one_sealed_row(k)
    for node in stopped:
        k.kill(node)
    k.failpoint(["meta-1"], "blob/write", f"sleep {write_delay}")
    command = background(k.cli, "force-recover", "--accept-data-loss", node="meta-1", check=False)
    fenced = lambda: any(int(file.name.split("-")[0]) for file in (k.dir / "store/logs").rglob("members/[0-9]*"))
    assert eventually(fenced, 50, every=0.01), "set-up: the command recorded nothing"
    return client, stopped, command


@bug(878)
def test_replicas_that_start_between_the_two_proofs(up):
    """The record has two copies, and the command's writes are slow, so the replicas are back before it looks again."""
    k = up()
    client, stopped, command = force_until_fenced(k, "2s")
    for node in stopped:
        k.start(node)
    k.failpoint(["meta-1"], "blob/write", "")
    assert command.result().returncode == 0, f"the command left the shard fenced: {command.result().stdout}"
    assert rows_within(client, 30) == [1], "the shard did not recover"


@bug(1202)
def test_replicas_that_fall_silent_between_the_two_proofs(up):
    """As above, but their ports no longer refuse the command's connections, as if their machines had been switched off."""
    k = up()
    client, stopped, command = force_until_fenced(k, "3s")
    set_links(k, ["meta-1"], stopped, "fail")
    k.failpoint(["meta-1"], "blob/write", "")
    done = command.result()
    assert done.returncode and "run this command again" in done.stdout, f"the command does not say that it has fenced the log: {done.stdout}"
    set_links(k, ["meta-1"], stopped, "")
    for node in stopped:
        k.start(node)
    assert eventually(lambda: k.cli("force-recover", "--accept-data-loss", node="meta-1"), 60), "the command's advice does not work"
    assert rows_within(client, 30) == [1], "the shard did not recover"


def test_upgraded_replicas_stop_by_themselves_while_an_older_node_can_force(old_cluster):  # noqa: F811
    """An older node's force-recover takes silence for proof. So a majority without the store stops, as it expects."""
    k = old_cluster
    client, _ = one_sealed_row(k)
    run_with(k, BINARY, *k.streams)
    *running, follower = k.replicas()
    for point in "blob/read", "blob/write":
        k.failpoint(running, point, "fail")
    k.kill(follower)
    noticed = lambda: all(re.search(rf'lost the object store.*"node":"{node}"', (k.dir / "output.log").read_text()) for node in running)
    assert eventually(noticed, 30), "set-up: the replicas have not noticed the outage"
    assert eventually(lambda: not any(k.status(node).get("leader_of") for node in running), 3), "a replica that may have been forced past leads"
    reply = attempt(rest, k, 0, "entities/delete", collectionName="c", filter="id in [1]")
    assert not reply or reply["code"], "a majority that may have been forced past acknowledged a takedown"
    for point in "blob/read", "blob/write":
        k.failpoint(running, point, "")
    assert eventually(lambda: client.delete("c", ids=[1], timeout=8), 30), "the shard did not resume with the store"
