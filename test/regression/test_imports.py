"""A batch of `tidewater import` that is held up on its way to the gateway."""
import http.server, json, socket, subprocess, threading, time, urllib.parse

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from conftest import BINARY, bug, create, ids, row
from test_reruns_and_restores_finds import printed_skip, restart

KEYS = list(range(20))


class Forward(http.server.BaseHTTPRequestHandler):
    """Stands for the status port of a cluster's only gateway, and holds the first write until it is released."""

    def do_GET(self):
        members = json.loads(self.server.k.page("gateway-1", self.path))
        body = json.dumps(members).replace(self.server.target.netloc, self.server.address).encode()
        self.wfile.write(b"HTTP/1.0 200 OK\r\n\r\n" + body)

    def do_POST(self):
        proxy, body = self.server, self.rfile.read(int(self.headers["Content-Length"]))
        first = self.path.endswith("/write") and not proxy.held.is_set()
        if first:
            proxy.held.set()
            proxy.released.wait(60)
        reply = b""
        if not (first and proxy.fate == "lost"):
            with socket.create_connection((proxy.target.hostname, proxy.target.port)) as gateway:
                headers = "".join(f"{name}: {value}\r\n" for name, value in self.headers.items())
                request = f"POST {self.path} HTTP/1.0\r\n{headers}\r\n".encode() + body
                if first and proxy.fate == "closed":  # The end of the connection arrives with the request.
                    gateway.sendall(request, socket.MSG_MORE)
                    gateway.shutdown(socket.SHUT_WR)
                else:
                    gateway.sendall(request)
                reply = gateway.makefile("rb").read()
        if first:
            proxy.answered.set()
        self.wfile.write(reply)


@pytest.fixture
def held_import(up):
    """Starts an import of KEYS over rows that exist, and returns a client, the command and the proxy that holds its batch."""
    k = up()
    client = k.client(1)
    create(client, shards=2)
    client.insert("c", [row(key, title="old") for key in KEYS])
    pq.write_table(pa.table({"id": KEYS, "vector": [[1.0] * 4] * len(KEYS), "title": ["imported"] * len(KEYS)}), file := k.dir / "rows.parquet")
    proxy = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Forward)
    proxy.k, proxy.target, proxy.address = k, urllib.parse.urlparse(k.nodes["gateway-1"]["status_url"]), f"127.0.0.1:{proxy.server_port}"
    proxy.held, proxy.released, proxy.answered = threading.Event(), threading.Event(), threading.Event()
    threading.Thread(target=proxy.serve_forever, daemon=True).start()
    command = k.spawn([BINARY, "import", "c", file, "--node", f"http://{proxy.address}"], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    assert proxy.held.wait(30), "set-up: the import sent no batch through the proxy"
    time.sleep(0.5)  # A write within 200 ms of the batch would be concurrent with it.
    yield client, command, proxy
    proxy.shutdown()


def release(proxy, fate):
    proxy.fate = fate
    proxy.released.set()
    assert proxy.answered.wait(30), "set-up: the gateway did not answer"


def title(client, key):
    return client.query("c", f"id == {key}", ["title"], consistency_level="Strong")[0]["title"]


@bug(209)
@pytest.mark.parametrize("case", ["killed", "waiting", "resent"])
def test_held_batch_of_an_import_undoes_no_takedown(held_import, case):
    client, command, proxy = held_import
    if case == "killed":
        command.kill()
    client.delete("c", ids=KEYS[:1])
    release(proxy, "lost" if case == "resent" else "delivered")
    output = command.communicate(timeout=30)[0]
    assert ids(client) == KEYS[1:], "the import undid a takedown"
    assert case == "killed" or command.returncode == 3 and "the deleted key 0." in output, f"the import did not say what had happened: {output}"


@bug(209)
def test_batch_of_a_killed_import_replaces_no_newer_row(held_import):
    client, command, proxy = held_import
    command.kill()
    client.upsert("c", [row(0, title="newer")])
    release(proxy, "closed")
    time.sleep(1)  # The gateway may have answered before the shard did.
    assert title(client, 0) == "newer", "the batch of a killed import replaced a newer row"


@bug(209)
def test_held_import_that_meets_no_takedown_of_its_rows_succeeds(held_import):
    client, command, proxy = held_import
    client.upsert("c", [row(0, title="concurrent"), row(100)])
    client.delete("c", ids=[100])
    release(proxy, "delivered")
    output = command.communicate(timeout=30)[0]
    assert command.returncode == 0 and {title(client, key) for key in KEYS} == {"imported"}, f"the import failed: {output}"


@pytest.mark.parametrize("again", ["restarted", "resumed"])
@bug(498, case="restarted")
@bug(686, case="resumed")
def test_second_run_of_an_unfinished_import_revives_no_row(up, tmp_path, again):
    k, n, file = up(), 100_000, tmp_path / "rows.jsonl"
    client = k.client()
    create(client)
    good = "".join(json.dumps(row(key)) + "\n" for key in range(n))
    file.write_text(good + "{}\n")
    stopped = k.cli("import", "c", file, check=False)
    assert stopped.returncode and ids(client, among=[1, n - 1]) == [1], "set-up"
    client.delete("c", [1, n - 1])
    file.write_text(good)
    restart(k, "c", file, *(printed_skip(stopped) if again == "resumed" else []))
    assert ids(client, among=[0, 1, n - 2, n - 1]) == [0, n - 2], "the second run brought back a deleted row"
    k.cli("import", "c", file, "--as-of", "now")
    assert ids(client, among=[1]) == [1], "an import of newer data left a row out"
