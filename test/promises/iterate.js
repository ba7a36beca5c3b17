// Iterates over a collection with the unmodified Node SDK. It prints each page, and then waits for a line of input.
// It uses the query iterator, unless its argument is searchIterator.

const { MilvusClient } = require('@zilliz/milvus2-sdk-node');
const client = new MilvusClient({ address: process.env.TIDEWATER_GATEWAYS, logLevel: 'error' });
const lines = require('node:readline').createInterface({ input: process.stdin })[Symbol.asyncIterator]();

async function iterate() {
  const filter = process.env.TIDEWATER_FILTER ?? 'id >= 0';
  const options = { collection_name: process.env.TIDEWATER_COLLECTION, filter, output_fields: ['id'], batchSize: 50 };
  const pages = process.argv[2] === 'searchIterator' ? client.searchIterator({ ...options, data: [0, 1, 0, 0] }) : client.queryIterator(options);
  for await (const page of await pages) {
    console.log('page:', JSON.stringify(page.map(row => Number(row.id))));
    await lines.next();
  }
  return 'ok';
}

iterate().catch(error => JSON.stringify(String(error))).then(result => {
  console.log('end:', result);
  process.exit();
});
