"""Reads by the stock Node SDK, with no faults."""
import json, subprocess

from conftest import bug, create, row
from scenarios import node_sdk

PROGRAM = """
const {MilvusClient, ConsistencyLevelEnum} = require('@zilliz/milvus2-sdk-node');
const [a, b] = process.argv.slice(1, 3).map(address => new MilvusClient({address, logLevel: 'error'}));
const collection_name = 'c';
(async () => {%s})().then(r => { console.log(JSON.stringify(r)); process.exit(); });
"""


def node(k, body):
    """Runs the body of an async function that has a client of each gateway, and returns its result."""
    done = subprocess.run(["node", "-e", PROGRAM % body, *k.gateways], cwd=node_sdk(), capture_output=True, text=True, timeout=100)
    assert done.returncode == 0, "set-up: " + done.stderr
    return json.loads(done.stdout.splitlines()[-1])


@bug(199)
def test_node_search_that_names_strong_by_its_enum(up):
    """Each row is inserted, and then searched for exactly through the other gateway."""
    k = up()
    k.client().create_collection("c", dimension=4, metric_type="L2", consistency_level="Bounded")
    missed = node(k, """let missed = 0;
      for (let id = 1; id <= 1000; id++) {
        const vector = [id, 1, 0, 0], w = await a.insert({collection_name, data: [{id, vector}]});
        const r = await b.search({collection_name, data: vector, limit: 1, params: {exact: true}, consistency_level: ConsistencyLevelEnum.Strong});
        if (w.status.code || r.status.code) throw new Error(w.status.reason + r.status.reason);
        missed += r.results[0]?.id != id;
      }
      return missed;""")
    assert missed == 0, f"{missed} of 1,000 Strong searches missed a row that had been acknowledged"
    assert node(k, "return (await a.describeCollection({collection_name})).consistency_level") == "Strong", "its searches would send another level"
    assert k.client().describe_collection("c")["consistency_level"] == 2, "other clients must still be told Bounded"


@bug(200)
def test_node_get_of_no_keys(up):
    k = up()
    create(client := k.client())
    client.insert("c", [row(key) for key in range(500)])
    none, one, limited, count = node(k, """return [
      (await a.get({collection_name, ids: []})).data.length, (await a.get({collection_name, ids: [7]})).data.length,
      (await a.query({collection_name, limit: 5})).data.length, (await a.count({collection_name})).data]""")
    assert none == 0, f"a get of no keys returned {none} rows"
    assert (one, limited, count) == (1, 5, 500), "other reads must still work"
