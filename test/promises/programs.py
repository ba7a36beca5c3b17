"""Drills that need other programs: the Go and Node SDKs' iterators, the compiler, and a second node that is given files of another version."""
import http.client, json, os, re, socket, struct, subprocess, time
from contextlib import contextmanager
from pathlib import Path

import pyarrow.parquet as pq

from apis import post
from faults import BINARY, eventually

HERE = Path(__file__).resolve().parent
UNKNOWN = 77  # a version that nothing has


def iterate(d, sdk, name, between):
    """Runs an SDK's iterator, 50 rows to a page, and calls `between` after each page. Returns the keys, and the error that ended it, if any."""
    argv = ["node", HERE / "iterate.js"] if sdk == "Node" else [d.k.data / "goclient.test", "-test.run=TestIteratorDriver", "-drive"]
    env = {**os.environ, "NODE_PATH": str(HERE.parent / "sdk/node_modules"), "TIDEWATER_GATEWAYS": d.k.gateways[0], "TIDEWATER_COLLECTION": name}
    keys, pages = [], 0
    with subprocess.Popen(["timeout", "120", *argv], env=env, text=True, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as driver:
        for line in driver.stdout:
            word, _, rest = line.strip().partition(": ")
            if word == "end":
                return keys, rest.removeprefix("ok")
            if word == "page":
                keys, pages = keys + json.loads(rest), pages + 1
                between(pages)
                print(file=driver.stdin, flush=True)
    raise AssertionError(f"the {sdk} driver ended with {driver.returncode}")


def sdk_iterators(d, rows):
    """Keys that are multiples of 4 exist throughout. Between pages they are overwritten, others come or go, and nodes fail."""
    lasting, streams = range(0, 4000, 4), d.k.role("stream")
    subprocess.run(["nice", "go", "-C", HERE.parent / "sdk/goclient", "test", "-c", "-vet=off", "-o", d.k.data / "goclient.test"], env={**os.environ, "CGO_ENABLED": "0"}, check=True)
    for sdk in "Go", "Node":
        for meanwhile in "overwrites, deletes and faults", "inserts", "a stalled shard":
            name = d.collection(range(0, 4000, 2))

            def between(page):
                if meanwhile == "inserts":
                    d.must("entities/upsert", name, data=rows(d.random.sample(range(1, 4000, 2), 20)))
                elif meanwhile == "a stalled shard":
                    if page == 5:
                        d.k.kill(*streams[1:])
                        time.sleep(3)
                else:
                    d.must("entities/upsert", name, data=rows(d.random.sample(lasting, 20)))
                    d.must("entities/delete", name, filter=f"id in {d.random.sample(range(2, 4000, 4), 10)}")
                    if page % 12 == 0:
                        d.sealed(name)
                        with d.n.killed(d.random.choice(streams + d.k.role("query"))):
                            pass
                        d.settle()
            keys, error = iterate(d, sdk, name, between)
            for node in streams:
                d.k.start(node)
            d.settle()
            d.saw("SDK iterator", sdk=sdk, meanwhile=meanwhile, rows=len(keys), repeated=len(keys) - len(set(keys)), skipped=len(set(lasting) - set(keys)), error=error[:200])
            d.must("collections/drop", name)


def build(d):
    """Builds the commit that the binary under test names, from a clean clone, for this machine and for arm64. Go's modules must be on this machine already."""
    commit, clone = d.k.config["commit"], d.k.data / "clone"
    subprocess.run(["git", "clone", "--quiet", "--shared", "--no-checkout", HERE.parent.parent, clone], check=True)
    subprocess.run(["git", "-C", clone, "checkout", "--quiet", commit], check=True)
    for arch in "", "arm64":
        (clone / "tidewater").unlink(missing_ok=True)
        env = {**os.environ, "CGO_ENABLED": "0", "GOFLAGS": "-buildvcs=auto", "GOARCH": arch}  # That is the default. An empty GOFLAGS would yield to `go env -w`.
        built = subprocess.run(["nice", "go", "build", "./cmd/tidewater"], cwd=clone, env=env, text=True, capture_output=True, timeout=900)
        facts = {"arch": arch or "this machine", "status": built.returncode, "said": built.stderr[-300:]}
        if built.returncode == 0 and arch:
            facts["right"] = (clone / "tidewater").read_bytes()[18:20] == struct.pack("<H", 183)  # ELF's number for arm64
        elif built.returncode == 0:
            facts["said"] = subprocess.run([clone / "tidewater", "version"], text=True, capture_output=True).stdout
            facts["right"] = bool(re.match(rf"tidewater v\S+, commit {commit}", facts["said"]))
        d.saw("build", **facts)


def crc32c(data):
    crc = 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ 0x82F63B78 * (crc & 1)
    return struct.pack("<I", crc ^ 0xFFFFFFFF)


def versions(d, rows):
    """Each thing is given an unknown version, with checksums to match. It must be refused in words that have both numbers."""
    def saw(thing, own, refused, text):
        lines = [line for line in text.splitlines() if re.search(rf"(version|format)\D{{1,3}}{UNKNOWN}\b", line, re.I)]
        words = re.split("(?i)version|format", lines[0], maxsplit=1)[1] if lines else ""
        d.saw("other version", thing=thing, refused=refused, names_both=bool(re.search(rf"(?<![\d.:]){own}(?![\d.]\d)", words)), said=(lines or [text])[0][-300:])
    protocol = re.search(r"protocol (\d+)", subprocess.check_output([BINARY, "version"], text=True))[1]
    for role in "meta", "stream", "query", "index", "gateway":
        hello = struct.pack("<IQBB", 9, 1, 6, UNKNOWN) + bytes(9)  # The length, the call, the verb of a greeting and the version.
        with socket.create_connection(d.k.nodes[d.k.role(role)[0]]["addr"].split(":"), 5) as connection:
            connection.sendall(crc32c(hello) + hello)
            answer = connection.makefile("rb").read()
        saw(f"a greeting to a {role} node", protocol, answer[16:17] == b"\3", answer[18:].decode(errors="replace"))

    name, file, backups = d.collection(range(10)), d.k.data / "versions.parquet", d.k.data / "versions"
    assert d.k.cli("export", name, file).returncode == 0 and d.k.cli("backup", name, backups).returncode == 0
    table, metadata = pq.read_table(file), pq.read_metadata(file).metadata
    pq.write_table(table.replace_schema_metadata({**metadata, b"tidewater.version": b"%d" % UNKNOWN}), file)
    done = d.k.cli("import", empty := d.collection(), file)
    saw("an export", metadata[b"tidewater.version"].decode(), done.returncode != 0 and d.keys(empty) == [], done.stdout)
    manifest, = backups.rglob("manifest.json")
    field = re.search(r'("Version":\s*)(\d+)', text := manifest.read_text())
    manifest.write_text(text.replace(field[0], f"{field[1]}{UNKNOWN}", 1))
    done = d.k.cli("restore", name, backups, "--as", name + "copy")
    saw("a backup", field[2], done.returncode != 0, done.stdout)

    # Files in the store are changed under a node of their own, since the main cluster must go on.
    def relabel_record(data):
        return data[0], (changed := bytes([UNKNOWN]) + data[1:-4]) + crc32c(changed)

    def relabel_rows(data):
        return data[5], (changed := data[:5] + bytes([UNKNOWN]) + data[6:12]) + crc32c(changed) + data[16:]
    is_record = lambda file: file.parent.name in ("records", "spares")
    for n, (thing, chosen, relabel) in enumerate([("the catalog", lambda f: is_record(f) and "catalog" in f.parts, relabel_record),
                                                  ("a view", lambda f: is_record(f) and "views" in f.parts, relabel_record),
                                                  ("a file of rows", lambda f: f.suffix in (".base", ".seal"), relabel_rows)]):
        folder = d.k.data / f"versions-{n}"
        call = lambda route, **body: post(http.client.HTTPConnection("127.0.0.1:19590", timeout=3), route, {"collectionName": "v", **body})
        query = lambda: call("entities/query", filter="id >= 0", outputFields=["vector"], consistencyLevel="Strong")

        @contextmanager
        def running(log):
            node = d.k.spawn([BINARY, "node", "--addr=127.0.0.1:7590", "--api=127.0.0.1:19590", f"--dir={folder}/node", f"--store={folder}/store"], log)
            try:
                yield
            finally:
                node.kill()
                node.wait()
        with running(folder.name + "-before"):
            assert eventually(lambda: call("collections/create", dimension=4)["code"] == 0, 30)
            assert call("entities/insert", data=rows(range(10)))["code"] == call("collections/flush")["code"] == 0
            time.sleep(3)
        files = [f for f in (folder / "store").rglob("*") if f.is_file() and chosen(f)]
        assert files, f"the store does not have {thing}"
        owns = {}
        for file in files:
            owns[file.name], changed = relabel(file.read_bytes())
            file.write_bytes(changed)
        with running(folder.name):
            answered = eventually(lambda: query()["code"] == 0, 8)
            reply = query()
        said = [reply.get("message", ""), *(d.k.data / "logs" / f"{folder.name}.log").read_text().splitlines()]
        own, line = next(((own, line) for line in said for name, own in owns.items() if name in line), (None, said[0]))  # Each kind of file has a version of its own.
        saw(thing, own, not answered, line)
