"""Backups and restores on a store that fails some requests. They wait or fail, and never take that for lost data."""
import subprocess

from conftest import BINARY, bug, create, ids, row
from scenarios import S3Request, s3  # noqa: F401


def refusing(server):
    """Returns a table, from a part of a name to the status and code with which the server refuses to read it."""
    refused = {}

    class Refusing(S3Request):
        def do_GET(self):
            for part, reply in refused.copy().items():
                if part in self.target()[0]:
                    return self.refuse(*reply)
            return super().do_GET()

    server.RequestHandlerClass = Refusing
    return refused


def through_an_outage(k, refused, part, *args):
    """Runs a command, and refuses some reads until it says that it waits for them."""
    refused[part] = 503, "ServiceUnavailable"
    said = []
    with subprocess.Popen([BINARY, *args, "--node", k.dir], env=k.env, text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT) as command:
        for line in command.stdout:
            said.append(line)
            if line.startswith("Still trying") and part in line:
                refused.clear()
    assert command.returncode == 0 and not refused, f"the {args[0]} did not wait for {part}, and exited with {command.returncode}: {said}"


@bug(2060)
@bug(2062)
def test_backup_and_restore_wait_for_the_store_and_keep_relisted_rows(s3, up):  # noqa: F811
    refused = refusing(s3)
    k = up(stream=1, query=1, gateways=1, store=s3.url)
    place = s3.url.replace("bucket?", "bucket/place?")
    create(client := k.client())
    client.insert("c", [row(1)], timeout=60)
    client.delete("c", ids=[1], timeout=60)
    client.drop_collection("c", timeout=60)  # After this, only the store has that delete.
    create(client)
    client.insert("c", [row(1), row(2)], timeout=60)
    through_an_outage(k, refused, "takedowns/", "backup", "c", place)
    through_an_outage(k, refused, "rows-", "restore", "c", place, "--as", "copy")
    assert ids(client, "copy") == [1, 2], "the copy lacks a relisted row"


@bug(2061)
def test_consent_does_not_cover_a_record_that_the_store_refuses(s3, up):  # noqa: F811
    """The name's last holder is not related to the backup, so only the name's takedowns keep key 1 down."""
    refused = refusing(s3)
    k = up(stream=1, query=1, gateways=1, store=s3.url)
    client = k.client()
    for name in "c", "rebuild":
        create(client, name)
        client.insert(name, [row(1), row(2)], timeout=60)
    k.cli("backup", "rebuild", k.dir / "place")
    client.delete("c", ids=[1], timeout=60)
    client.drop_collection("c", timeout=60)
    command = "restore", "rebuild", k.dir / "place", "--as", "c", "--accept-missing-takedowns"
    refused["takedowns/"] = 403, "AccessDenied"
    done = k.cli(*command, check=False)
    assert done.returncode == 1 and "cannot read the" in done.stdout, f"the restore went ahead without the record: {done.stdout}"
    refused.clear()
    k.cli(*command)
    assert ids(client, "c") == [2], "the takedown was undone"
