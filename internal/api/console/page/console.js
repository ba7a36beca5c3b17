import {measures, coresBusy} from "./measures.js";

const points = 120; // of each plot, a second apart
const byId = id => document.getElementById(id);
const number = (value, digits = 0) =>
  Number.isFinite(value) ? value.toLocaleString("en", {minimumFractionDigits: digits, maximumFractionDigits: digits}) : "–";

// el makes an element. Text is only ever added as text, since it includes users' data.
function el(tag, {style, ...properties}, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  Object.assign(element.style, style);
  element.append(...children);
  return element;
}
const cell = (content, className = "") => el("td", {className}, content);

function plot({title, of, digits}) {
  const [svg, line] = ["svg", "polyline"].map(tag => document.createElementNS("http://www.w3.org/2000/svg", tag));
  const latest = el("b", {}, "–"), peak = el("span", {className: "note"}), values = [];
  svg.setAttribute("preserveAspectRatio", "none");
  svg.append(line);
  byId("plots").append(el("figure", {className: "card"}, el("figcaption", {}, title), latest, " ", peak, svg));
  return (...moment) => {
    if (values.push(of(...moment)) > points) values.shift();
    const top = Math.max(0, ...values.filter(Number.isFinite));
    svg.setAttribute("viewBox", `0 0 ${Math.max(values.length - 1, 10)} 1`);
    line.setAttribute("points", values.flatMap((v, i) => Number.isFinite(v) ? `${i},${1 - v / (1.1 * top || 1)}` : []).join(" "));
    latest.textContent = number(values.at(-1), digits);
    peak.textContent = `peak ${number(top, digits)}`;
  };
}

function showVerdict(troubles, allWell) {
  Object.assign(byId("verdict"), {className: troubles.length ? "bad" : "good", textContent: troubles.join(" ") || allWell});
}

function showHealth({nodes, collections}) {
  const stalled = collections.flatMap(c => c.shards).filter(shard => shard.stalled);
  const absent = nodes.filter(node => ["silent", "dead"].includes(node.state));
  showVerdict([
    ...stalled.map(shard => `Shard ${shard.name} is stalled.`),
    ...absent.slice(0, 5).map(node => `${node.name} is ${node.state}.`),
    ...nodes.flatMap(node => (node.vitals?.problems ?? []).map(problem => `${node.name}: ${problem.detail}.`)).slice(0, 5),
  ], `All ${nodes.length} nodes are up, and every shard is ticking.`);
}

function showNodes(before, now, seconds) {
  byId("nodes").replaceChildren(...now.nodes.map(({name, zone, state, vitals}) => el("tr", {},
    cell(zone ? `${name} (${zone})` : name), cell(state, {ready: "good", degraded: "bad", silent: "bad", dead: "bad"}[state]),
    cell(number(coresBusy(before, now, seconds, name), 2)),
    cell(vitals ? `${number(vitals.values.process_resident_memory_bytes / 1e6)} MB` : "–"),
    cell([...vitals?.coordinator ? ["the cluster"] : [], ...vitals?.leader_of ?? []].join(", ")))));
}

function shardRow(shard) {
  const bar = el("div", {className: "bar", style: {width: `${Math.sqrt(shard.growing) / 2}px`, maxWidth: "120px"}});
  return el("tr", {},
    cell(shard.name), shard.stalled ? cell("STALLED", "bad") : cell("ticking", "good"), cell(shard.leader || "no leader"),
    cell(number(shard.growing)), cell(bar));
}

function regionBlock(region, known) {
  const rows = region.rows + region.added;
  return el("div", {
    className: known.has(region.id) ? "region" : "region new", style: {width: `${8 + rows / 1500}px`},
    title: `Region ${region.id}: ${number(region.rows)} rows and ${number(region.added)} added, on ${region.owners.join(", ")}`,
  }, el("i", {style: {width: `${100 * region.added / rows}%`}}));
}

function showCollections(before, now) {
  byId("collections").replaceChildren(...now.collections.map(c => {
    const known = new Set(before.collections.find(old => old.name === c.name)?.regions.map(region => region.id));
    const stored = c.regions.reduce((sum, region) => sum + region.rows + region.added, 0);
    return el("section", {className: "card"},
      el("h2", {}, `${c.name} `, el("small", {}, `${c.dim} dimensions, ${c.metric}`)),
      el("div", {className: "pair"},
        el("div", {}, el("p", {className: "note"}, "Growing: each shard, its leader, and its changes above the frontier"),
          el("table", {}, ...c.shards.map(shardRow))),
        el("div", {}, el("p", {className: "note"}, `Sealed: view ${c.view} stores ${number(stored)} rows in ` +
          `${c.regions.length} regions. Amber was sealed since the last compaction.`),
          el("div", {className: "regions"}, ...c.regions.map(region => regionBlock(region, known))))));
  }));
  const names = now.collections.map(c => c.name), select = byId("search").collection;
  if (String(names) !== String([...select.options].map(option => option.value))) {
    select.replaceChildren(...names.map(name => new Option(name)));
  }
}

async function get(path) {
  const reply = await fetch(new URL(path, location.origin + location.pathname), {signal: AbortSignal.timeout(15000)});
  if (!reply.ok) throw new Error(await reply.text());
  return reply.json();
}

// The search is kept in the address, so that it can be shared.
async function search(query) {
  history.replaceState(null, "", `?${query}`);
  let hits = [];
  try {
    const found = await get(`search?${query}`);
    hits = found.hits;
    byId("outcome").textContent = `${hits.length} rows from a strong search, in ${number(found.milliseconds, 1)} ms`;
  } catch (error) {
    byId("outcome").textContent = error.message;
  }
  byId("hits").replaceChildren(...hits.map(hit => el("tr", {}, cell(hit.key), cell(hit.score.toPrecision(4)), cell(hit.fields))));
}

byId("search").onsubmit = event => {
  event.preventDefault();
  search(new URLSearchParams(new FormData(event.target)));
};
const shared = new URLSearchParams(location.search);
if (shared.has("like")) {
  for (const name of ["like", "filter"]) byId("search")[name].value = shared.get(name) ?? "";
  search(shared);
}

const plots = measures.map(plot);
let before;
async function refresh() {
  try {
    const now = {...await get("overview"), at: performance.now()};
    const moment = [before ?? now, now, (now.at - before?.at) / 1000];
    showHealth(now);
    showNodes(...moment);
    showCollections(...moment);
    if (before) plots.forEach(draw => draw(...moment));
    before = now;
  } catch (error) {
    showVerdict([`This node does not answer: ${error.message}`]);
  }
  setTimeout(refresh, 1000);
}
refresh();
