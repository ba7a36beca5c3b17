// Iterates over a collection with the unmodified Node SDK. It prints each page, and then waits for a line of input.

const { MilvusClient } = require('@zilliz/milvus2-sdk-node');
const client = new MilvusClient({ address: process.env.TIDEWATER_GATEWAYS, logLevel: 'error' });
const lines = require('node:readline').createInterface({ input: process.stdin })[Symbol.asyncIterator]();

async function iterate() {
  const options = { collection_name: process.env.TIDEWATER_COLLECTION, filter: 'id >= 0', output_fields: ['id'], batchSize: 50 };
  for await (const page of await client.queryIterator(options)) {
    console.log('page:', JSON.stringify(page.map(row => Number(row.id))));
    await lines.next();
  }
  return 'ok';
}

iterate().catch(error => JSON.stringify(String(error))).then(result => {
  console.log('end:', result);
  process.exit();
});
