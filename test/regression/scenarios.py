"""The parts of scenarios that tests of several subjects share."""
import base64, hashlib, http.server, json, os, re, shutil, subprocess, threading, time, urllib.parse
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import parse_qs, urlsplit
from xml.sax.saxutils import escape

import grpc
import pytest
from pymilvus import DataType
from pymilvus.grpc_gen import milvus_pb2, schema_pb2
from pymilvus.grpc_gen.milvus_pb2_grpc import MilvusServiceStub

from conftest import BINARY, Cluster, attempt, create, eventually, free_ports, ids, row


SERVICE = "/milvus.proto.milvus.MilvusService/"


def node_sdk():
    """The folder of the stock Node SDK. It is installed only once, since npm may replace files that another test is loading."""
    folder = os.path.join(os.environ["REGRESSION_CACHE"], "node")
    once = 'test -e "$1/$2" || { npm install --prefer-offline --no-audit --prefix "$1" "@zilliz/milvus2-sdk-node@$2" && touch "$1/$2"; }'
    if not attempt(subprocess.run, ["flock", folder + ".lock", "sh", "-c", once, "sh", folder, "3.0.6"], check=True, capture_output=True, timeout=120):
        pytest.skip("npm could not install the Node SDK")
    return folder


def peak_mb(k, node):
    return int(re.search(r"VmHWM:\s*(\d+)", k.proc(node, "status"))[1]) // 1024


def bare_schema(client, dimension):
    schema = client.create_schema().add_field("id", DataType.INT64, is_primary=True)
    return schema.add_field("vector", DataType.FLOAT_VECTOR, dim=dimension)


def background(call, *args, **kwargs):
    pool = ThreadPoolExecutor(1)
    pending = pool.submit(attempt, call, *args, **kwargs)
    pool.shutdown(wait=False)
    return pending


def rest_call(k, path, gateway=0, **body):
    """A REST call's reply, which unlike an SDK's call is never repeated."""
    return json.loads(k.http(f"{k.urls[gateway]}/v2/vectordb/{path}", json.dumps(body).encode()))


def live_keys(k, name="c", gateway=0):
    """The live keys by a strong query, or None if the query fails."""
    reply = attempt(rest_call, k, "entities/query", gateway, collectionName=name, filter="id >= 0", outputFields=["id"],
                    consistencyLevel="Strong", limit=16000) or {}
    return sorted(int(r["id"]) for r in reply["data"]) if reply.get("code") == 0 else None


class FirstAttempts(grpc.UnaryUnaryClientInterceptor):
    def intercept_unary_unary(self, proceed, details, request):
        return proceed(details._replace(metadata=[*(details.metadata or []), ("tidewater-first-attempt", "true")]), request)


def plain_channel(address, options=None):
    """A channel whose calls say that they are no retries."""
    return grpc.intercept_channel(grpc.insecure_channel(address, options), FirstAttempts())


def stub_of(k, gateway=0):
    return MilvusServiceStub(plain_channel(k.gateways[gateway]))


def upsert_request(key, dynamic=b"{}", name="c"):
    request = milvus_pb2.UpsertRequest(collection_name=name, num_rows=1)
    request.fields_data.add(field_name="id", type=schema_pb2.Int64).scalars.long_data.data.append(key)
    vectors = request.fields_data.add(field_name="vector", type=schema_pb2.FloatVector).vectors
    vectors.dim = 4
    vectors.float_vector.data.extend(row(key)["vector"])
    request.fields_data.add(field_name="$meta", type=schema_pb2.JSON, is_dynamic=True).scalars.json_data.data.append(dynamic)
    return request


SECRET = "plate-ZX4711-of-a-stolen-car"


def put_disk(k, node, copy):
    """Gives a stopped node a copy of some folder in place of its own."""
    shutil.rmtree(k.nodes[node]["dir"], ignore_errors=True)
    shutil.copytree(copy, k.nodes[node]["dir"])


def reconnect(k):
    assert eventually(k.client), "set-up: the gateway did not come back"
    return k.clients[-1]


def rows_within(client, seconds, name="c"):
    """The live keys, or None if no strong query succeeds in time."""
    found = []
    return found[0] if eventually(lambda: not found.append(ids(client, name)), seconds) else None


def await_release(k, shard="c/0"):
    """Waits until every replica has let go of the shard's writes. That takes a view after the one that sealed them.
    Until then a gateway keeps them too, and can answer without a query node."""
    line, replicas = f'tidewater_stream_backlog_bytes{{shard="{shard}"}} 0', k.replicas(shard)
    assert eventually(lambda: all(line in k.page(node, "/metrics").splitlines() for node in replicas), 60), "set-up: the log is not trimmed"


def force_is_refused(k, silent, node="meta-1"):
    """Runs force-recover --accept-data-loss, which must name one of the silent nodes, and fence no log."""
    done = k.cli("force-recover", "--accept-data-loss", node=node, check=False)
    assert done.returncode and any(name in done.stdout for name in silent), f"the command gave up a node that may be running: {done.stdout}"
    epochs = [int(file.name.split("-")[0]) for file in (k.dir / "store/logs").rglob("members/[0-9]*")]
    assert not any(epochs), f"the command was refused after it had fenced the log: {done.stdout}"


def destroyed(nodes):
    return [f"--destroyed={node}" for node in nodes]


def one_sealed_row(k):
    """Makes the collection c with key 1, and returns a client and the shard's replicas."""
    client = k.client()
    create(client)
    client.insert("c", [row(1)])
    client.flush("c", timeout=30)
    await_release(k)
    time.sleep(1)
    return client, k.replicas()


def all_ready(k, seconds=20):
    return eventually(lambda: all(k.status(node).get("ready") for node in k.nodes), seconds)


def stop_all(k):
    for node in k.nodes:
        if k.alive(node):
            k.kill(node)


def start_all(k):
    for node in k.nodes:
        k.start(node)


def rest(k, gateway, path, **body):
    """A REST call's reply, which unlike an SDK's call is never repeated."""
    return json.loads(k.http(f"{k.urls[gateway]}/v2/vectordb/{path}", json.dumps(body).encode()))


def live(k, name="c", gateway=0):
    """The live keys by a strong query, or None if the query fails."""
    reply = attempt(rest, k, gateway, "entities/query", collectionName=name, filter="id >= 0", outputFields=["id"],
                    consistencyLevel="Strong", limit=16000) or {}
    return sorted(int(r["id"]) for r in reply["data"]) if reply.get("code") == 0 else None


def comes_back(k, keys, seconds=20):
    return eventually(lambda: live(k) == keys, seconds)


def sealed_and_unsealed(k):
    """Makes c with 100 sealed rows, then adds 10 and deletes one. Returns the live keys."""
    client = k.client()
    create(client)
    client.insert("c", [row(key) for key in range(100)])
    client.flush("c")
    client.insert("c", [row(key) for key in range(100, 110)])
    client.delete("c", ids=[7])
    return [key for key in range(110) if key != 7]


def set_flag(k, node, flag, value):
    argv = k.nodes[node]["argv"]
    argv[argv.index(flag) + 1] = str(value)


def give_new_address(k, node):
    port = free_ports(4)
    set_flag(k, node, "--addr", f"127.0.0.1:{port}")
    k.nodes[node]["status_url"] = f"http://127.0.0.1:{port + 1}/status"


def store_vanishes(k):
    """Makes c, replaces the store's folder with an empty one under the running cluster, and goes on writing for 20 s.
    Returns the keys whose inserts were acknowledged, and those whose inserts were tried."""
    client, store = k.client(), k.dir / "store"
    create(client)
    for start in range(0, 300, 100):
        client.insert("c", [row(key) for key in range(start, start + 100)])
        client.flush("c")
    store.rename(k.dir / "unmounted")
    (store / ".drafts").mkdir(parents=True)  # as any node or command does that opens the folder; an S3 bucket is made by the next put
    acknowledged = list(range(300))
    for key in range(300, 320):
        if (attempt(rest, k, 0, "entities/insert", collectionName="c", data=[row(key)]) or {}).get("code") == 0:
            acknowledged.append(key)
        time.sleep(1)
    return acknowledged


@pytest.fixture
def lone(tmp_path):
    """Starts `tidewater node` with every role, as a cluster of one: lone(store, prefix)."""
    k = Cluster(tmp_path)

    def start(store, prefix=()):
        api = f"127.0.0.1:{free_ports()}"
        k.urls = ["http://" + api]
        k.nodes = {"node": {"argv": [BINARY, "node", "--addr", "", "--api", api, "--dir", tmp_path / "node", "--store", store]}}
        give_new_address(k, "node")
        k.start("node", prefix)
        return k

    (tmp_path / "node").mkdir()
    yield start
    k.close()


@pytest.fixture
def s3_behind_a_proxy():
    """A small S3 server in memory. Its `fault` may answer a request in its place, as a proxy would, and then returns True."""
    objects = {"/bucket/cluster-id": b"ANYCLUSTERID"}

    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version, disable_nagle_algorithm, log_message = "HTTP/1.1", True, lambda *_: None

        def reply(self, code, body=b"", length=None):
            self.send_response(code)
            for header in ("Content-Length", length or len(body)), ("ETag", '"0"'), ("Last-Modified", self.date_time_string()):
                self.send_header(*header)
            self.end_headers()
            self.wfile.write(body)

        def refuse(self, code, name):
            self.reply(code, f"<Error><Code>{name}</Code></Error>".encode())

        def serve(self):
            body, url = self.rfile.read(int(self.headers["Content-Length"] or 0)), urlsplit(self.path)
            if server.fault(self):
                return
            if self.command == "PUT":
                taken = objects.setdefault(url.path, kept := bytearray(body)) is not kept
                return self.refuse(412, "PreconditionFailed") if taken else self.reply(200)
            if self.command == "DELETE":
                objects.pop(url.path, None)
                return self.reply(204)
            if "list-type" in url.query:
                prefix = "/bucket/" + parse_qs(url.query).get("prefix", [""])[0]
                found = (f"<Contents><Key>{k[8:]}</Key><Size>{len(v)}</Size></Contents>" for k, v in objects.copy().items() if k.startswith(prefix))
                return self.reply(200, f"<ListBucketResult>{''.join(found)}</ListBucketResult>".encode())
            if (data := objects.get(url.path)) is None:
                return self.refuse(404, "NoSuchKey")
            if not self.headers["Range"]:
                return self.reply(200, data)
            first, last = map(int, self.headers["Range"].removeprefix("bytes=").split("-"))
            self.reply(206, data[first:last + 1])

        do_GET = do_PUT = do_DELETE = serve

    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
    server.fault, server.handle_error = lambda request: False, lambda *_: None
    server.url = f"s3://bucket?endpoint=http://127.0.0.1:{server.server_port}"
    threading.Thread(target=server.serve_forever, daemon=True).start()
    yield server
    server.shutdown()


def rows(first, vectors):
    return [{"id": first + i, "vector": vector} for i, vector in enumerate(vectors.astype("f4"))]


def count(client, name="c"):
    return client.query(name, "", ["count(*)"], consistency_level="Strong", timeout=8)[0]["count(*)"]


def metric(k, node, name, label=""):
    lines = (attempt(k.page, node, "/metrics", timeout=3) or "").splitlines()
    return sum(float(line.split()[-1]) for line in lines if re.match(name + "[ {]", line) and label in line)


def restart(k, *nodes):
    for node in nodes:
        k.kill(node)
    for node in nodes:
        k.start(node)


def last_warning(k, node):
    text = (k.dir / f"logs/{node}.log").read_text() + (k.dir / "output.log").read_text()
    found = [line for line in text.splitlines() if f'"node":"{node}"' in line and '"INFO"' not in line]
    return found[-1][found[-1].find('"msg"'):][:350] if found else ""


class S3Request(http.server.BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

    def log_message(self, *_):
        pass

    def reply(self, status, body=b"", **headers):
        self.send_response(status)
        for header, value in {"Content-Length": len(body), "ETag": '"1"', "Last-Modified": self.date_time_string(), **headers}.items():
            self.send_header(header, str(value))
        self.end_headers()
        self.wfile.write(body)

    def refuse(self, status, code):
        self.reply(status, f"<Error><Code>{code}</Code></Error>".encode())

    def target(self):
        time.sleep(self.server.delay)
        url = urllib.parse.urlsplit(self.path)
        return urllib.parse.unquote(url.path).removeprefix("/bucket").lstrip("/"), dict(urllib.parse.parse_qsl(url.query))

    def do_PUT(self):
        data, (name, _) = self.rfile.read(size := int(self.headers["Content-Length"])), self.target()
        assert len(data) == size
        data = self.server.on_the_way(name, data)
        if (digest := self.headers["Content-MD5"]) and base64.b64decode(digest) != hashlib.md5(data).digest():
            return self.refuse(400, "BadDigest")
        with self.server.lock:
            taken = name in self.server.objects
            self.server.objects.setdefault(name, data)
        self.refuse(412, "PreconditionFailed") if taken else self.reply(200)

    def do_DELETE(self):
        self.server.objects.pop(self.target()[0], None)
        self.reply(204)

    def do_GET(self):
        name, query = self.target()
        if not name:
            found = sorted(item for item in self.server.objects.copy().items() if item[0].startswith(query.get("prefix", "")))
            listing = "".join(f"<Contents><Key>{escape(key)}</Key><Size>{len(data)}</Size></Contents>" for key, data in found)
            return self.reply(200, f"<ListBucketResult><IsTruncated>false</IsTruncated>{listing}</ListBucketResult>".encode())
        if (data := self.server.objects.get(name)) is None:
            return self.refuse(404, "NoSuchKey")
        if not (span := re.match(r"bytes=(\d+)-(\d+)", self.headers["Range"] or "")):
            return self.reply(200, data)
        part = data[int(span[1]):int(span[2]) + 1]
        self.reply(206, part) if part else self.refuse(416, "InvalidRange")


class S3(http.server.ThreadingHTTPServer):
    """A small, correct S3 server in memory. It can take time over each request, and `on_the_way` can change what a put sends."""
    daemon_threads, block_on_close, request_queue_size = True, False, 1024

    def __init__(self):
        super().__init__(("127.0.0.1", 0), S3Request)
        self.objects, self.lock, self.delay, self.on_the_way = {}, threading.Lock(), 0, lambda name, data: data
        self.url = f"s3://bucket?endpoint=http://127.0.0.1:{self.server_port}"
        self.others = []
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def another_endpoint(self):
        other = S3()
        other.objects, other.lock = self.objects, self.lock
        self.others.append(other)
        return other

    def handle_error(self, *_):
        pass  # a node was killed


@pytest.fixture
def s3():
    server = S3()
    yield server
    for endpoint in server, *server.others:
        endpoint.shutdown()
        endpoint.server_close()
