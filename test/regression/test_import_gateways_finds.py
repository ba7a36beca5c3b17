"""Finds in imports beside a gateway that is slow, restarted or paused. Each case asserts what is right."""
import json
import signal
import threading

import pytest

from conftest import BINARY, bug, create, eventually, ids, row
from scenarios import S3Request, s3  # noqa: F401
from test_operators_names_finds import run_with
from test_reruns_and_restores_finds import restart


@pytest.mark.parametrize("case", ["slow_link", "restarted", "control"])
@bug(897)
def test_finished_import_stays_finished_beside_another_gateway(up, s3, tmp_path, monkeypatch, case):  # noqa: F811
    """Both imports use the first gateway. The faults are those that misled the record of runs, which is gone."""
    def hold_start(name, data):
        if name.startswith("imports/"):
            finished.wait(60)
        return data

    def delete_unless_run(request, delete=S3Request.do_DELETE):
        return request.refuse(503, "SlowDown") if request.server is faulty and "/imports/" in request.path else delete(request)

    k, file, finished = up(store=s3.url), tmp_path / "rows.jsonl", threading.Event()
    faulty = s3.another_endpoint() if case == "slow_link" else s3
    if case == "slow_link":
        faulty.on_the_way = hold_start
        k.nodes["gateway-2"]["argv"] = [arg.replace(s3.url, faulty.url) for arg in k.nodes["gateway-2"]["argv"]]
        run_with(k, BINARY, "gateway-2")
    monkeypatch.setattr(S3Request, "do_DELETE", delete_unless_run)
    create(client := k.client())
    file.write_text(json.dumps(row(1)))
    k.cli("import", "c", file)
    finished.set()
    if case == "restarted":
        run_with(k, BINARY, "gateway-2")
    client.delete("c", [1])
    restart(k, "c", file)
    assert ids(client) == [], "the import undid a takedown"
    k.cli("import", "c", file, "--as-of", "now")
    assert ids(client) == [1], "an import of newer data left out a row"


@pytest.mark.parametrize("paused", [True, False], ids=["paused", "control"])
@bug(898)
def test_command_ends_if_the_node_that_it_names_is_paused(up, paused):
    k = up()
    create(k.client())
    if paused:
        k.signal("gateway-2", signal.SIGSTOP)
    command = k.spawn([BINARY, "ban", "c", "1", "--reason=stolen", "--node", k.nodes["gateway-2"]["status_url"]])
    ended = eventually(lambda: command.poll() is not None, 20)
    k.signal("gateway-2", signal.SIGCONT)
    assert ended, "the command neither finished nor failed"
