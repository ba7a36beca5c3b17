// Makes one call of test_every_client.py with the Node SDK for each line of JSON, and answers with a line of JSON.
const {MilvusClient} = require('@zilliz/milvus2-sdk-node');
const client = new MilvusClient({address: process.argv[2], logLevel: 'error'});

async function checked(pending) {
  const reply = await pending;
  if (reply.status.error_code !== 'Success') throw new Error(reply.status.reason);
  return reply;
}

async function drain(pending) {
  const rows = [];
  for await (const page of await pending) rows.push(...page);
  return rows;
}

async function call({op, name: collection_name, rows: data, keys: ids, where: filter, level: consistency_level}) {
  const read = {collection_name, filter, consistency_level, output_fields: ['*']}, near = {...read, data: [0, 0, 0, 0]};
  switch (op) {
    case 'insert': return checked(client.insert({collection_name, data}));
    case 'auto': return (await checked(client.insert({collection_name, data}))).IDs.int_id.data;
    case 'upsert': return checked(client.upsert({collection_name, data}));
    case 'edit': return checked(client.upsert({collection_name, data, partial_update: true}));
    case 'append': return checked(client.upsert({collection_name, data, partial_update: true, field_ops: [{field_name: 'longs', op: 'ARRAY_APPEND'}]}));
    case 'delete': return checked(client.delete({collection_name, ids}));
    case 'delete_where': return checked(client.delete({collection_name, filter}));
    case 'get': return (await checked(client.get({collection_name, ids, consistency_level, output_fields: ['*']}))).data;
    case 'query': return (await checked(client.query(read))).data;
    case 'count': return (await checked(client.query({...read, output_fields: ['count(*)']}))).data[0]['count(*)'];
    case 'search': return (await checked(client.search({...read, data: [[99, 0, 0, 0], near.data], limit: 100}))).results[1];
    case 'scan': return drain(client.queryIterator({...read, batchSize: 2}));
    case 'scan_near': return drain(client.searchIterator({...near, batchSize: 2}));
  }
  throw new Error('no such op');
}

require('readline').createInterface({input: process.stdin}).on('line', line => {
  call(JSON.parse(line)).then(result => ({result}), error => ({error: String(error.message ?? JSON.stringify(error))}))
    .then(reply => console.log(JSON.stringify(reply)));
}).on('close', () => process.exit());
