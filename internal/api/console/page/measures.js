// What the plots show. Each measure compares two overviews taken some seconds
// apart, node by node, so that a node that restarts or falls silent is left out
// and does not bend the totals.

function* pairs(before, now) {
  for (const {name, vitals} of now.nodes) {
    const old = before.nodes.find(node => node.name === name)?.vitals;
    if (vitals && old?.pid === vitals.pid) yield [old, vitals];
  }
}

// observed returns the buckets of what some histograms gained.
function observed(before, now, ...names) {
  const sum = [];
  for (const [old, vitals] of pairs(before, now)) {
    for (const name of names) {
      vitals.histograms[name]?.forEach(({bound, count}, i) => {
        sum[i] = {bound, count: (sum[i]?.count ?? 0) + count - (old.histograms[name]?.[i].count ?? 0)};
      });
    }
  }
  return sum;
}

const rate = (...names) => (before, now, seconds) => (observed(before, now, ...names).at(-1)?.count ?? 0) / seconds;

// p99 interpolates within a bucket, and gives milliseconds.
const p99 = name => (before, now) => {
  const buckets = observed(before, now, name), rank = 0.99 * buckets.at(-1)?.count;
  if (!rank) return NaN;
  const i = buckets.findIndex(bucket => bucket.count >= rank), low = buckets[i - 1] ?? {bound: 0, count: 0};
  return 1000 * (low.bound + (buckets[i].bound - low.bound) * (rank - low.count) / (buckets[i].count - low.count));
};

function failures(before, now, seconds) {
  let sum = 0;
  for (const [old, vitals] of pairs(before, now)) sum += (vitals.values.api_failures_total ?? 0) - (old.values.api_failures_total ?? 0);
  return sum / seconds;
}

function recall(_, now) {
  const measured = now.nodes.map(node => node.vitals?.values.search_recall).filter(value => value > 0);
  return measured.length ? Math.min(...measured) : NaN;
}

const backlog = (_, now) => now.collections.flatMap(c => c.shards).reduce((sum, shard) => sum + shard.growing, 0);

export const measures = [
  {title: "Searches a second", of: rate("api_seconds:Search")},
  {title: "Write calls a second", of: rate("api_seconds:Insert", "api_seconds:Upsert", "api_seconds:Delete")},
  {title: "Search latency, p99 in ms", of: p99("api_seconds:Search")},
  {title: "Failed calls a second", of: failures},
  {title: "Recall, at least", of: recall, digits: 3},
  {title: "Snapshot age, p99 in ms", of: p99("snapshot_age_seconds")},
  {title: "Delete lag to every gateway, p99 in ms", of: p99("stream_delete_wait_seconds")},
  {title: "Backlog: changes not yet sealed", of: backlog},
];

export function coresBusy(before, now, seconds, name) {
  for (const [old, vitals] of pairs(before, now)) {
    if (vitals.name === name) return (vitals.values.process_cpu_seconds_total - old.values.process_cpu_seconds_total) / seconds;
  }
  return NaN;
}
