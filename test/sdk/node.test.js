// The unmodified Node SDK against the gateways in TIDEWATER_GATEWAYS. sdk_test.go runs this.

const assert = require('node:assert/strict');
const { readFileSync } = require('node:fs');
const { after, test } = require('node:test');
const { setTimeout: sleep } = require('node:timers/promises');
const { DataType, FunctionType, MilvusClient, RRFRanker, WeightedRanker } = require('@zilliz/milvus2-sdk-node');

const gateways = process.env.TIDEWATER_GATEWAYS.split(',');
const client = new MilvusClient({ address: gateways[0] });
const other = new MilvusClient({ address: gateways.at(-1) });
after(() => Promise.all([client.closeConnection(), other.closeConnection()]));

// The SDK returns a failed Status rather than throwing it.
async function ok(call) {
  const reply = await call;
  const status = reply.status ?? reply;
  assert.equal(status.error_code, 'Success', status.reason);
  return reply;
}

async function refused(words, call) {
  const reply = await call;
  assert.match((reply.status ?? reply).reason, new RegExp('^refused.*' + words));
}

async function create(t, collection_name, options) {
  await ok(client.createCollection({ collection_name, ...options }));
  t.after(() => ok(client.dropCollection({ collection_name })));
  return { collection_name };
}

const ids = rows => rows.map(row => Number(row.id));

test('a quick collection, from insert to compaction', async t => {
  assert.equal((await client.hasCollection({ collection_name: 'node_quick' })).value, false);
  const c = await create(t, 'node_quick', { dimension: 2, metric_type: 'L2' });
  assert.equal((await other.hasCollection(c)).value, true);
  assert.ok((await ok(other.showCollections())).data.some(({ name }) => name === c.collection_name));

  const data = Array.from({ length: 100 }, (_, id) => ({ id, vector: [id, 0], parity: id % 2 }));
  assert.equal(Number((await ok(client.insert({ ...c, data }))).insert_cnt), 100);
  for (let pass = 0; pass < 2; pass++) {
    const { results } = await ok(other.search({
      ...c, data: [[0, 0], [99, 0]], limit: 2, filter: 'parity == 1', output_fields: ['parity'],
      consistency_level: 'Session', params: { exact: true },
    }));
    assert.deepEqual(results[0], [{ score: 1, id: '1', parity: 1 }, { score: 9, id: '3', parity: 1 }]);
    assert.deepEqual(ids(results[1]), [99, 97]);
    assert.deepEqual(ids((await ok(other.search({ ...c, data: [50.1, 0], limit: 2, offset: 1 }))).results), [51, 49]);
    assert.equal((await ok(client.flushSync({ collection_names: [c.collection_name] }))).flushed, true);
  }

  await ok(client.upsert({ ...c, data: [{ id: 5, vector: [-1, 0], parity: 7 }] }));
  assert.deepEqual((await ok(other.get({ ...c, ids: [5], output_fields: ['vector', 'parity'] }))).data, [{ id: '5', vector: [-1, 0], $meta: { parity: 7 } }]);
  await ok(client.delete({ ...c, ids: [0, 1] }));
  await ok(client.delete({ ...c, filter: 'id >= {least}', exprValues: { least: 50 } }));
  assert.deepEqual(ids((await ok(other.query({ ...c, filter: 'parity == 0', limit: 2, offset: 1 }))).data), [4, 6]);

  const { compactionID } = await ok(client.compact(c));
  while ((await ok(other.getCompactionState({ compactionID }))).state !== 'Completed') await sleep(50);
  assert.equal((await ok(other.count(c))).data, 48);
  assert.equal(Number((await ok(other.getCollectionStatistics(c))).data.row_count), 48);
});

test('a declared schema with string keys', async t => {
  const c = await create(t, 'node_schema', {
    fields: [
      { name: 'pk', data_type: DataType.VarChar, is_primary_key: true, max_length: 16 },
      { name: 'v', data_type: DataType.FloatVector, dim: 2 },
      { name: 'sold', data_type: DataType.Bool },
      { name: 'price', data_type: DataType.Double, default_value: 1.5 },
      { name: 'size', data_type: DataType.Int16, nullable: true },
      { name: 'doc', data_type: DataType.JSON },
    ],
    index_params: [{ field_name: 'v', index_type: 'IVF_FLAT', metric_type: 'IP', params: { nlist: 16 } }],
  });
  await ok(client.loadCollection(c));
  const a = { pk: 'a', v: [1, 0], sold: true, price: 3, size: 4, doc: { k: [1] } };
  const b = { pk: 'b', v: [0, 1], sold: false, doc: {} };
  await ok(client.insert({ ...c, data: [b, a] }));
  assert.deepEqual((await ok(other.get({ ...c, ids: ['a', 'b'], output_fields: ['*'] }))).data, [a, { ...b, price: 1.5, size: null }]);
  const { results } = await ok(other.search({ ...c, data: [2, 0], limit: 1, consistency_level: 'Strong', params: { nprobe: 4 } }));
  assert.deepEqual(results, [{ score: 2, ...a }]);
  await ok(client.delete({ ...c, ids: ['a'] }));
  assert.deepEqual((await ok(other.query({ ...c, filter: 'sold' }))).data, []);
});

test('what is unsupported is refused, and does not look like success', async t => {
  const c = await create(t, 'node_refusals', { dimension: 2 });
  await refused('CreateResourceGroup', client.createResourceGroup({ resource_group: 'group' }));
  await refused('ListCredUsers', client.listUsers());
  await refused('radius', client.search({ ...c, data: [1, 0], params: { radius: 1, range_filter: 0.5 } }));
  await refused('expected', client.delete({ ...c, filter: 'id in [' }));
  assert.equal((await ok(client.checkHealth())).isHealthy, true);
});

const keyed = keys => keys.map(id => ({ id, vector: [1, 0] }));

async function drain(pages, keys = []) {
  for await (const page of pages) keys.push(...page.map(row => row.id));
  return keys;
}

test('a failed page of an iterator throws, and other failed queries return a Status', async t => {
  const c = await create(t, 'node_pages', { dimension: 2 });
  await ok(client.insert({ ...c, data: keyed([1, 2, 3]) }));
  const options = { ...c, batchSize: 2, output_fields: ['id'] };
  assert.deepEqual(await drain(await client.queryIterator(options)), ['1', '2', '3']);
  await refused('expected', client.query({ ...c, filter: 'id in [', limit: 2 }));
  await refused('not found', client.query({ collection_name: 'node_absent', filter: 'id >= 0', limit: 2 }));

  const begun = await client.queryIterator(options);
  await ok(client.releaseCollection(c));
  await assert.rejects(drain(begun), /refused.*not loaded/);
  await assert.rejects(client.queryIterator(options)); // Its count fails.
  await refused('not loaded', client.query({ ...c, filter: 'price > 1', limit: 2 }));
  await refused('not loaded', client.get({ ...c, ids: [1] }));

  // The SDK retries this failure by itself before it throws.
  await ok(client.loadCollection(c));
  const outlived = await client.queryIterator(options);
  await ok(client.dropCollection(c));
  await assert.rejects(drain(outlived), /refused.*not found.*retried 3 times/);
});

test('a key that the iterator fails to escape throws', async t => {
  const c = await create(t, 'node_quotes', { fields: [
    { name: 'id', data_type: DataType.VarChar, is_primary_key: true, max_length: 16 },
    { name: 'vector', data_type: DataType.FloatVector, dim: 2 },
  ], index_params: [{ field_name: 'vector', index_type: 'FLAT', metric_type: 'L2' }] });
  await ok(client.loadCollection(c));
  await ok(client.insert({ ...c, data: keyed(["it's", 'z']) }));
  await assert.rejects(drain(await client.queryIterator({ ...c, batchSize: 1 })), /refused/);
});

// This is the loop that docs/compatibility.md gives in place of the iterator.
test('paging by key reads every row while others are inserted', async t => {
  const c = await create(t, 'node_by_key', { dimension: 2 });
  await ok(client.insert({ ...c, data: keyed([10, 20, 30, 40]) }));
  const guide = readFileSync('../../docs/compatibility.md', 'utf8');
  const everyRow = eval('(' + guide.match(/```js\n(async function\* everyRow[^]*?)```/)[1] + ')');
  const keys = [];
  for await (const page of everyRow(client, c.collection_name, 'id != 30', 2)) {
    if (keys.length === 0) await ok(other.insert({ ...c, data: keyed([21, 22, 23]) }));
    keys.push(...ids(page));
  }
  assert.deepEqual(keys, [10, 20, 21, 22, 23, 40]);
});

// The proof in journal/bugs/bug-162 rests on this. If a later SDK fails it, that bug may have a fix.
test('an iterator that predates an insert sends what a later one with a limit does', async t => {
  const c = await create(t, 'node_histories', { dimension: 2 });
  const options = { ...c, filter: 'id > 0', batchSize: 2, output_fields: ['id'] };
  const sent = [];
  const recorded = new MilvusClient({ address: gateways[0] });
  t.after(() => recorded.closeConnection());
  await recorded.connectPromise;
  const acquire = recorded.channelPool.acquire.bind(recorded.channelPool);
  recorded.channelPool.acquire = async () => {
    const channel = await acquire();
    for (const name of ['Query', 'DescribeCollection']) {
      const send = Object.getPrototypeOf(channel)[name];
      channel[name] = (request, ...rest) => {
        sent.push(name + ' ' + send.requestSerialize(request).toString('hex'));
        return send.call(channel, request, ...rest);
      };
    }
    return channel;
  };
  async function history(before, after) {
    await ok(other.delete({ ...c, ids: [25] }));
    await ok(other.upsert({ ...c, data: keyed([10, 20, 30, 40]) }));
    sent.length = 0;
    const first = await before();
    await ok(other.insert({ ...c, data: keyed([25]) }));
    await drain(await after() ?? first);
    return [...sent];
  }
  async function look() {
    await recorded.describeCollection(c);
    await recorded.count(options);
  }
  const early = await history(() => recorded.queryIterator(options), look);
  const late = await history(look, () => recorded.queryIterator({ ...options, limit: 4 }));
  assert.equal(early.length, 6);
  assert.deepEqual(early, late);
});

test('keywords, sparse vectors and hybrid search', async t => {
  const c = await create(t, 'node_hybrid', {
    consistency_level: 'Strong',
    fields: [
      { name: 'id', data_type: DataType.Int64, is_primary_key: true },
      { name: 'photo', data_type: DataType.FloatVector, dim: 2 },
      { name: 'price', data_type: DataType.Int32 },
      { name: 'title', data_type: DataType.VarChar, max_length: 99, enable_analyzer: true, enable_match: true, analyzer_params: { type: 'english' } },
      { name: 'words', data_type: DataType.SparseFloatVector, is_function_output: true },
      { name: 'tags', data_type: DataType.SparseFloatVector },
    ],
    functions: [{ name: 'bm25', type: FunctionType.BM25, input_field_names: ['title'], output_field_names: ['words'], params: {} }],
    index_params: [
      { field_name: 'photo', index_type: 'AUTOINDEX', metric_type: 'L2' },
      { field_name: 'words', index_type: 'SPARSE_INVERTED_INDEX', metric_type: 'BM25' },
      { field_name: 'tags', index_type: 'SPARSE_WAND', metric_type: 'IP', params: { drop_ratio_build: 0.2 } },
    ],
  });
  await ok(client.insert({ ...c, data: [
    { id: 1, photo: [0, 0], price: 900, title: 'Brompton M6L folding bike', tags: { 7: 0.5 } },
    { id: 2, photo: [1, 0], price: 120, title: 'Folding bikes, a pair', tags: { 7: 2, 9: 1 } },
    { id: 3, photo: [2, 0], price: 40, title: 'Bike rack, folds flat', tags: { 9: 1 } },
  ] }));
  const found = async options => (await ok(other.search({ ...c, limit: 3, ...options }))).results;
  assert.deepEqual(ids(await found({ data: ['brompton bike'], anns_field: 'words' })), [1, 2, 3]);
  assert.deepEqual(await found({ data: [{ 7: 1 }], anns_field: 'tags', output_fields: ['tags'] }),
    [{ score: 2, id: '2', tags: { 7: 2, 9: 1 } }, { score: 0.5, id: '1', tags: { 7: 0.5 } }]);
  assert.deepEqual(ids((await ok(other.query({ ...c, filter: "PHRASE_MATCH(title, 'folding bike')" }))).data), [1, 2]);

  const data = [{ data: [2, 0], anns_field: 'photo', params: { ef: 10 } }, { data: 'm6l', anns_field: 'words' }, { data: { 7: 1 }, anns_field: 'tags' }];
  assert.deepEqual(ids(await found({ data })), [1, 2, 3]);
  assert.deepEqual((await found({ data, rerank: RRFRanker(1) })).map(hit => hit.score.toFixed(3)), ['1.083', '0.833', '0.500']);
  assert.deepEqual(ids(await found({ data, rerank: WeightedRanker([1, 0, 0.1]) })), [3, 2, 1]);
  const near100 = { name: 'price', type: FunctionType.RERANK, input_field_names: ['price'], params: { reranker: 'decay', function: 'exp', origin: 100, scale: 100 } };
  assert.deepEqual(ids(await found({ data, rerank: near100 })), [2, 3, 1]);
  assert.deepEqual(ids(await found({ data: ['brompton bike'], anns_field: 'words', rerank: near100 })), [2, 3, 1]);

  await ok(client.delete({ ...c, filter: "TEXT_MATCH(title, 'brompton')" }));
  assert.deepEqual((await found({ data, output_fields: ['price'] })).map(hit => hit.price), [120, 40]);
});
