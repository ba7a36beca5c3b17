"""Makes one call of test_every_client.py with pymilvus for each line of JSON, and answers with a line of JSON."""
import json
import logging
import sys

import pymilvus

logging.disable(logging.CRITICAL)
FAR, ORIGIN = [[99.0, 0.0, 0.0, 0.0]], [[0.0] * 4]
pymilvus.connections.connect(uri="http://" + sys.argv[1])
client = pymilvus.MilvusClient("http://" + sys.argv[1])


def drain(pages):
    while len(page := pages.next()):
        yield from page


def flat(hit):
    hit = hit if isinstance(hit, dict) else hit.to_dict()
    return {**hit["entity"], "id": hit["id"], "score": hit["distance"]}


def call(op, name, rows=None, keys=None, where=None, level=None):
    read = {"output_fields": ["*"], "consistency_level": level}
    reads = {
        "get": lambda: [dict(r) for r in client.get(name, keys, **read)],
        "query": lambda: [dict(r) for r in client.query(name, where, **read)],
        "count": lambda: client.query(name, where, ["count(*)"], consistency_level=level)[0]["count(*)"],
        "search": lambda: [flat(hit) for hit in client.search(name, FAR + ORIGIN, where, 100, **read)[1]],
        "scan": lambda: [dict(r) for r in drain(pymilvus.Collection(name).query_iterator(batch_size=2, expr=where, **read))],
        "scan_near": lambda: [flat(hit) for hit in drain(
            pymilvus.Collection(name).search_iterator(ORIGIN, "vector", {"metric_type": "L2"}, batch_size=2, expr=where, **read))],
    }
    writes = {
        "insert": lambda: client.insert(name, rows),
        "upsert": lambda: client.upsert(name, rows),
        "edit": lambda: client.upsert(name, rows, partial_update=True),
        "append": lambda: client.upsert(name, rows, partial_update=True, field_ops={"longs": "array_append"}),
        "delete": lambda: client.delete(name, ids=keys),
        "delete_where": lambda: client.delete(name, filter=where),
    }
    if op == "auto":
        return list(client.insert(name, rows)["ids"])
    if op in reads:
        return reads[op]()
    writes[op]()
    return True


for line in sys.stdin:
    try:
        print(json.dumps({"result": call(**json.loads(line))}, default=lambda v: v.tolist() if hasattr(v, "tolist") else list(v)), flush=True)
    except Exception as error:  # noqa: BLE001
        print(json.dumps({"error": f"{type(error).__name__}: {error}"}), flush=True)
