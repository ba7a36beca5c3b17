// Makes the writes that retry_test.go asks for, one a line, with the unmodified Node SDK.
// The argument shifts this process's wall clock by some milliseconds.

const RealDate = Date;
const now = () => RealDate.now() + Number(process.argv[2]);
globalThis.Date = new Proxy(RealDate, {
  construct: (_, args) => new RealDate(...(args.length ? args : [now()])),
  get: (_, name) => (name === 'now' ? now : RealDate[name]),
});

const { MilvusClient } = require('@zilliz/milvus2-sdk-node');
const client = new MilvusClient({ address: process.env.TIDEWATER_GATEWAYS, logLevel: 'error' });

function call(verb, collection_name, argument) {
  if (verb === 'delete') return client.delete({ collection_name, filter: argument });
  if (verb === 'drop') return client.dropCollection({ collection_name }).then(status => ({ status }));
  if (verb === 'release') return client.releaseCollection({ collection_name }).then(status => ({ status }));
  const row = { vector: [1, 1], tag: Number(argument) };
  if (verb === 'auto') return client.insert({ collection_name, data: [row] });
  return client[verb]({ collection_name, data: [{ id: row.tag, ...row }] });
}

require('node:readline').createInterface({ input: process.stdin }).on('line', async line => {
  const [verb, name, ...rest] = line.split(' ');
  const { status } = await call(verb, name, rest.join(' ')).catch(error => ({ status: { reason: String(error) } }));
  console.log('result:', status.error_code === 'Success' ? 'ok' : JSON.stringify(status.reason));
});
