"""Calls and commands that a slip in a script can produce."""
import subprocess

from conftest import BINARY, bug, create, ids, row
from scenarios import rest_call


@bug(536)
def test_ban_with_an_empty_list_of_ids_and_a_filter_is_refused(up):
    k = up()
    client = k.client()
    create(client)
    client.insert("c", [row(1)])
    reply = rest_call(k, "bans/create", collectionName="c", id=[], filter="id >= 0", reason="stolen")
    assert "either an id" in reply.get("message", "") and ids(client) == [1], f"a ban of no keys got {reply}"


@bug(537)
def test_mistyped_bans_command_fails():
    done = subprocess.run([BINARY, "bans", "snyc", "place", "c"], check=False, capture_output=True, text=True)
    assert done.returncode != 0 and "snyc" in done.stderr, "a command that copied no bans exited with 0"
