"""Drills that put a load on a collection of realistic vectors: the recall metric, churn, a backfill and a burst past saturation."""
import collections, os, re, threading, time, uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import grpc
import numpy as np
from pymilvus.grpc_gen import common_pb2 as common, milvus_pb2 as pb, schema_pb2 as schema

import connect
from apis import LEVELS, TIMEOUT, pairs
from faults import eventually

DIM, LOADED, QUERIES_A_SECOND, SECONDS = 128, 100_000, 200, 30
REPLIES = {"Search": pb.SearchResults, "Insert": pb.MutationResult, "Delete": pb.MutationResult}
Reply = collections.namedtuple("Reply", "seconds code message")  # The code is None if no reply came.


class Listings:
    """A collection of LOADED rows. Its vectors are overlapping clusters of 24 dimensions, bent into 128, so that a search must probe many cells."""

    def __init__(self, drills):
        self.d, self.name, self.rng = drills, "d" + uuid.uuid4().hex[:8], np.random.default_rng(drills.random.getrandbits(32))
        normal, weights = self.rng.standard_normal, np.arange(1, 2001) ** -0.7
        self.centres, self.spreads, self.weights = normal((2000, 24)), self.rng.uniform(0.63, 1.17, (2000, 1)), weights / weights.sum()
        self.layers = (normal((24, 256)) / 24 ** 0.5).astype("f4"), (normal((256, DIM)) / 16).astype("f4")
        self.channels = [connect.channel(address, [("grpc.enable_retries", 0), ("grpc.use_local_subchannel_pool", 1), ("grpc.primary_user_agent", "promise-check")])
                         for address in drills.k.gateways]
        self.vectors = self.draw(LOADED)

    def __enter__(self):
        fields = [{"fieldName": "id", "dataType": "Int64", "isPrimary": True}, {"fieldName": "tenth", "dataType": "Int64"},
                  {"fieldName": "vector", "dataType": "FloatVector", "elementTypeParams": {"dim": DIM}}]
        self.d.must("collections/create", self.name, schema={"fields": fields}, indexParams=[{"fieldName": "vector", "indexName": "vector", "metricType": "L2"}])
        for first in range(0, LOADED, 5000):
            request = self.insert(first, self.vectors[first:first + 5000])
            assert eventually(lambda: self.call(0, "Insert", request).code == 0, 30), "the rows could not be loaded"
        self.d.sealed(self.name)
        described = self.d.apis[0].send("DescribeCollection", pb.DescribeCollectionRequest(collection_name=self.name))
        self.d.apis[0].send("ManualCompaction", pb.ManualCompactionRequest(collectionID=described.collectionID, collection_name=self.name))
        assert eventually(lambda: not self.d.must("indexes/describe", self.name, indexName="vector")[0]["pendingRows"], 120), "the rows were not indexed"
        time.sleep(3)
        return self

    def __exit__(self, *_):
        for channel in self.channels:
            channel.close()
        self.d.must("collections/drop", self.name)

    def draw(self, n, vague=False):
        """Vague vectors lie between the clusters, so they are unlike any stored row."""
        cluster = self.rng.choice(2000, n, p=self.weights)
        points = self.centres[cluster] + self.spreads[cluster] * self.rng.standard_normal((n, 24))
        vectors = np.maximum(points.astype("f4") @ self.layers[0], 0) @ self.layers[1] + 0.03 * self.rng.standard_normal((n, DIM), "f4")
        return (vectors + self.draw(n) + self.draw(n)) / 3 if vague else vectors

    def insert(self, first, vectors):
        request, keys = pb.InsertRequest(collection_name=self.name, num_rows=len(vectors)), range(first, first + len(vectors))
        for name, values in ("id", keys), ("tenth", [key % 10 for key in keys]):
            request.fields_data.add(field_name=name, type=schema.Int64).scalars.long_data.data.extend(values)
        column = request.fields_data.add(field_name="vector", type=schema.FloatVector).vectors
        column.dim = DIM
        column.float_vector.data.extend(vectors.ravel().tolist())
        return request

    def search(self, vectors, k, level="Bounded", where="", guarantee=2, **params):
        group = common.PlaceholderGroup(placeholders=[common.PlaceholderValue(tag="$0", type=common.FloatVector, values=[v.tobytes() for v in vectors])])
        return pb.SearchRequest(collection_name=self.name, consistency_level=LEVELS[level], guarantee_timestamp=guarantee, dsl=where, dsl_type=common.BoolExprV1,
                                placeholder_group=group.SerializeToString(), nq=len(vectors), search_params=pairs(topk=k, params=params))

    def begin(self, gateway, method, request, then, due=None):
        """Sends a call, and later gives its Reply to `then`. It is timed from when it was due."""
        due = due or time.monotonic()

        def ended(future):
            seconds = time.monotonic() - due
            message = None if future.exception() else future.result()
            then(Reply(seconds, message and message.status.code, message))
        send = self.channels[gateway].unary_unary("/milvus.proto.milvus.MilvusService/" + method, type(request).SerializeToString, REPLIES[method].FromString)
        send.future(request, timeout=TIMEOUT, metadata=[("client-request-unixmsec", str(int(time.time() * 1000))), *connect.grpc_metadata()]).add_done_callback(ended)

    def call(self, gateway, method, request):
        replies, done = [], threading.Event()
        self.begin(gateway, method, request, lambda reply: (replies.append(reply), done.set()))
        done.wait()
        return replies[0]


def recall_of(reply, query, vectors, squares, live, k):
    """The share of the k nearest live rows that a reply has. A row that is as near as the last of them counts too."""
    distances = squares - 2 * (vectors @ query)
    return float((distances[list(reply.message.results.ids.int_id.data)] <= np.partition(distances[live], k - 1)[k - 1]).sum() / k)


def recall_metric(d):
    """Each kind of search has a series of its own. It is sent 600 times to one gateway, whose metric is then compared with the truth by brute force."""
    with Listings(d) as c:
        squares, tenths, seen = (c.vectors ** 2).sum(1), np.arange(LOADED) % 10, set()
        for kind, k, where, live, vague, target in [
                ("k = 1", 1, "", tenths >= 0, False, 0.95), ("k = 10", 10, "", tenths >= 0, False, 0.95), ("k = 100", 100, "", tenths >= 0, False, 0.95),
                ("vague", 20, "", tenths >= 0, True, 0.95), ("half of the rows", 10, "tenth < 5", tenths < 5, False, 0.95),
                ("a tenth of the rows", 10, "tenth == 3", tenths == 3, False, 0.95), ("a low target", 10, "", tenths >= 0, False, 0.8)]:
            recalls = []
            for query in c.draw(600, vague):
                reply = c.call(0, "Search", c.search([query], k, where=where, **({"recall": target} if target != 0.95 else {})))
                assert reply.code == 0, reply
                recalls.append(recall_of(reply, query, c.vectors, squares, live, k))
            time.sleep(1)
            series = dict(re.findall(rf'^tidewater_search_recall({{collection="{c.name}".*}}) (\S+)$', d.k.page(d.k.role("gateway")[0], "/metrics"), re.M))
            d.saw("recall metric", search=kind, target=target, true=np.mean(recalls), error=np.std(recalls) / len(recalls) ** 0.5,
                  reported=[float(series[labels]) for labels in series.keys() - seen])
            seen |= series.keys()


def watch_processors(k, stop):
    """Every 0.25 s: the time, and the processor time so far of each node, of this process, and of nobody on this run's cores."""
    def ticks(pid):
        return sum(map(int, Path(f"/proc/{pid}/stat").read_text().split()[13:15]))
    cores, samples = {f"cpu{n}" for n in os.sched_getaffinity(0)}, []
    while not stop.wait(0.25):
        idle = sum(int(words[4]) for words in map(str.split, Path("/proc/stat").read_text().splitlines()) if words[0] in cores)
        samples.append((time.monotonic(), {"idle": idle, "the drill": ticks("self"), **{name: ticks(node["pid"]) for name, node in k.nodes.items()}}))
    return samples


def cores_used(samples, start, end):
    (before, first), (after, last) = max((s for s in samples if s[0] <= start), default=samples[0]), min((s for s in samples if s[0] >= end), default=samples[-1])
    used = {name: round((last[name] - first[name]) / os.sysconf("SC_CLK_TCK") / max(after - before, 0.25), 2) for name in first}
    return {name: cores for name, cores in used.items() if cores >= 0.1 or name == "idle"}


def churn(c, during=lambda stop: None):
    """An open-loop load, with 2.4 rows inserted and 0.6 deleted for each query, in calls of ten. Returns each kind's p99, and the recall of a sample of the queries."""
    total, first, rng = QUERIES_A_SECOND * SECONDS, len(c.vectors), c.rng
    popular = np.arange(1, total + 1) ** -1.0
    queries = c.draw(total)[rng.choice(total, total, p=popular / popular.sum())] + 0.03 * rng.standard_normal((total, DIM), "f4")  # No two are the same, so no cache can answer.
    c.vectors = np.concatenate([c.vectors, c.draw(total * 24 // 10)])
    inserts = [c.insert(key, c.vectors[key:key + 10]) for key in range(first, len(c.vectors), 10)]
    doomed = rng.permutation(LOADED)[:total * 6 // 10].reshape(-1, 10)
    plan = [(n / total, ("Strong", "Session", "Bounded", "Bounded", "Bounded")[n % 5], n) for n in range(total)]
    plan += [(n / len(calls), kind, n) for kind, calls in (("Insert", inserts), ("Delete", doomed)) for n in range(len(calls))]
    replies, newest, stop = [], [1], threading.Event()

    def keep(kind, n, due, reply):
        replies.append((kind, n, due, reply))
        if kind in REPLIES and reply.code == 0:
            newest[0] = max(newest[0], reply.message.timestamp)
    with ThreadPoolExecutor() as pool:
        other, watcher, began = pool.submit(during, stop), pool.submit(watch_processors, c.d.k, stop), time.monotonic() + 0.5
        for share, kind, n in sorted(plan):
            time.sleep(max(0, (due := began + share * SECONDS) - time.monotonic()))
            match kind:
                case "Insert": request = inserts[n]
                case "Delete": request = pb.DeleteRequest(collection_name=c.name, expr=f"id in {doomed[n].tolist()}")
                case "Session": request = c.search(queries[n:n + 1], 10, kind, guarantee=newest[0], tracks_reads=True)
                case _: request = c.search(queries[n:n + 1], 10, kind, guarantee=2 * (kind == "Bounded"))
            c.begin(n % 2, kind if kind in REPLIES else "Search", request, lambda reply, call=(kind, n, due): keep(*call, reply), due)
        stop.set()
        assert eventually(lambda: len(replies) == len(plan), TIMEOUT + 2)
        more = other.result() or {}
    times, born, died = collections.defaultdict(list), np.where(np.arange(len(c.vectors)) < first, 0, np.inf), np.full(len(c.vectors), np.inf)
    for kind, n, due, reply in replies:
        times[kind].append(reply.seconds if reply.code == 0 else TIMEOUT)
        if kind == "Insert" and reply.code == 0:
            born[first + 10 * n:][:10] = due + reply.seconds
        if kind == "Delete":
            died[doomed[n]] = due
    facts = {"p99": {kind: round(float(np.percentile(seconds, 99)), 4) for kind, seconds in times.items()}, "failed": sum(reply.code != 0 for *_, reply in replies), **more}
    kind, _, due, reply = max(replies, key=lambda r: r[3].seconds)  # These help to find the cause of a miss, and are not judged.
    facts.update(worst=f"{kind}, {due - began:.1f} s in, {reply.seconds:.3f} s", cores_then=cores_used(watcher.result(), due, due + reply.seconds),
                 cores_overall=cores_used(watcher.result(), began, began + SECONDS))
    if not more:  # A backfill's rows are not in c.vectors.
        squares = (c.vectors ** 2).sum(1)
        recalls = [min(1, recall_of(reply, queries[n], c.vectors, squares, (born < due) & (due + reply.seconds < died), 10))
                   for kind, n, due, reply in replies if kind not in REPLIES and n % 11 == 0 and reply.code == 0]
        facts.update(recall=np.mean(recalls), error=np.std(recalls) / len(recalls) ** 0.5)
    return facts


def steady_churn(d):
    with Listings(d) as c:
        d.saw("churn", **churn(c))


def backfill(d):
    """The same churn, while another client sends new rows to one gateway, 2,000 at a time, as fast as it takes them."""
    with Listings(d) as c:
        batches = [c.insert(10 * LOADED + first, c.draw(2000)) for first in range(0, 4 * LOADED, 2000)]

        def fill(stop):
            time.sleep(3)  # The gateway must first have seen the reads.
            began, codes = time.monotonic(), collections.Counter()
            while batches and not stop.is_set():
                codes[c.call(0, "Insert", batches.pop()).code] += 1
            return {"mib_a_second": codes[0] * 2000 * DIM * 4 / 2 ** 20 / (time.monotonic() - began), "codes": sorted(codes, key=str), "rows": codes[0] * 2000}
        d.saw("backfill", cores=d.k.status(d.k.role("gateway")[0])["cores"], **churn(c, fill))


def saturation(d):
    """For 6 s one gateway is offered 1,500 large searches a second, which is several times what the cluster can answer. Then the usual rate returns."""
    with Listings(d) as c:
        requests, replies, total = [c.search([query], 2000) for query in c.draw(100)], [], 9000
        began = time.monotonic()
        for n in range(total):
            time.sleep(max(0, began + n / 1500 - time.monotonic()))
            c.begin(0, "Search", requests[n % 100], lambda reply: replies.append(reply._replace(message=reply.message and reply.message.status.reason)))
        ended, last_refusal = time.monotonic(), 0
        for query in c.draw(200):
            sent = time.monotonic()
            last_refusal = last_refusal if c.call(0, "Search", c.search([query], 10)).code == 0 else sent - ended
            time.sleep(0.02)
        assert eventually(lambda: len(replies) == total, TIMEOUT + 2)
        assert any(reply.code != 0 for reply in replies), "every search was answered, so the cluster was not saturated"
        waits = lambda words: [reply.seconds for reply in replies if reply.code == 8 and words in reply.message]
        d.saw("saturation", during=[began, ended], codes=collections.Counter(str(reply.code) for reply in replies), last_refusal=last_refusal,
              short_of_time=len(waits("processor time")), median_wait=np.median(waits("processor time") or [0]), p90_wait=np.percentile(waits("") or [0], 90))
