"""A store that is slow, or answers only now and then, is taken for what it is not."""
import time

import pytest

from conftest import bug, create, eventually, row
from scenarios import S3Request, background, force_is_refused, live, one_sealed_row, rest, rows_within, s3  # noqa: F401
from test_log import set_links


@pytest.mark.parametrize("delay", [3.5, 0.5], ids=["slow", "control"])
@bug(731)
def test_backup_of_a_file_that_is_slow_to_read(s3, up, delay):  # noqa: F811
    """Every read of the base file is answered, rightly, after some seconds."""
    slow = set()

    class Slow(S3Request):
        def do_GET(self):
            time.sleep(delay * (self.target()[0] in slow))
            super().do_GET()

    s3.RequestHandlerClass = Slow
    k = up(gateways=1, store=s3.url)
    create(client := k.client())
    client.insert("c", [row(key) for key in range(2000)])
    client.flush("c", timeout=30)
    slow.update(name for name in s3.objects.copy() if name.endswith(".base"))
    assert slow, "set-up: there is no base file"
    done = k.cli("backup", "c", k.dir / "backups", check=False)
    assert done.returncode == 0, f"the backup of a whole file failed: {done.stdout}"


@pytest.mark.parametrize("delay", ["2200ms", "1500ms"], ids=["slow", "control"])
@bug(732)
def test_takedown_with_a_slow_store_and_one_follower_down(up, delay):
    k = up()
    _, (*running, follower) = one_sealed_row(k)
    k.kill(follower)
    k.failpoint(running, "blob/read", f"sleep {delay}")
    time.sleep(12)
    reply = rest(k, 0, "entities/delete", collectionName="c", filter="id in [1]")
    assert reply["code"] == 0, f"a majority that has etcd and a working store refused a takedown: {reply}"


@pytest.mark.parametrize("case", ["brief_return", "control"])
@bug(733)
def test_force_recover_beside_a_majority_whose_store_comes_and_goes(up, case):
    """Two replicas and a gateway are cut off from everything. The store answers them only just after the command's roll call."""
    k = up()
    client, (*far, _) = one_sealed_row(k)
    assert live(k, gateway=1) == [1], "set-up: the row is not there"
    far.append("gateway-2")
    meta = k.nodes["meta-1"]["argv"]
    host, port = meta[meta.index("--addr") + 1].split(":")
    calling = lambda: any((k.dir / "store/roll-calls/open").glob("*"))

    def cut(action):
        set_links(k, far, k.nodes.keys() - far, action)
        for name in f"link/to/{host}:{int(port) + 2}", "blob/read":
            k.failpoint(far, name, action)

    cut("fail")
    time.sleep(4)
    force = background(force_is_refused, k, far)
    assert eventually(calling, every=0.01) and eventually(lambda: not calling(), every=0.01), "set-up: there was no roll call"
    if case != "control":
        k.failpoint(far, "blob/read", "")
        time.sleep(1.7)
        k.failpoint(far, "blob/read", "fail")
    assert force.result(), "the command was not refused"
    assert eventually(lambda: rest(k, 1, "entities/delete", collectionName="c", filter="id in [1]")["code"] == 0), "the majority takes no takedown"
    assert not rows_within(client, 3), "a takedown that the majority acknowledged after the command still shows"
    cut("")
    assert rows_within(client, 20) == [], "a takedown that the majority acknowledged after the command is lost"
