import {asked, get, link, messageOf} from "./dom.js";
import {collectionsPage} from "./collections.js";
import {nodesPage} from "./nodes.js";
import {overviewPage} from "./overview.js";
import {rowsPage} from "./rows.js";
import {slowQueriesPage} from "./slow.js";
import {takedownsPage} from "./takedowns.js";
import {usagePage} from "./usage.js";

/** @type {{name: string, title: string, show: import("./types").Page}[]} */
const pages = [
  {name: "overview", title: "Overview", show: overviewPage},
  {name: "nodes", title: "Nodes", show: nodesPage},
  {name: "collections", title: "Collections", show: collectionsPage},
  {name: "rows", title: "Rows", show: rowsPage},
  {name: "slow", title: "Slow queries", show: slowQueriesPage},
  {name: "usage", title: "Usage", show: usagePage},
  {name: "takedowns", title: "Takedowns", show: takedownsPage},
];
const page = pages.find(({name}) => name === (asked.page ?? (asked.collection && "rows"))) ?? pages[0];

/** @param {string} selector */
const part = selector => /** @type {HTMLElement} */ (document.querySelector(selector));

/** @param {string[]} troubles */
function showVerdict(troubles, allWell = "") {
  const shown = troubles.length > 6 ? [...troubles.slice(0, 5), `There are ${troubles.length - 5} more problems.`] : troubles;
  Object.assign(part("#verdict"), {className: troubles.length ? "bad" : "good", textContent: shown.join(" ") || allWell});
}

/** @param {import("./types").Overview} overview */
function showHealth({nodes, collections}) {
  showVerdict([
    ...collections.flatMap(c => c.shards).filter(shard => shard.stalled).map(shard => `Shard ${shard.name} is stalled.`),
    ...nodes.filter(node => ["silent", "dead"].includes(node.state)).map(node => `${node.name} is ${node.state}.`),
    ...nodes.flatMap(node => (node.vitals?.problems ?? []).map(problem => `${node.name}: ${problem.detail}.`)),
  ], `${nodes.length === 1 ? "The node is" : `All ${nodes.length} nodes are`} up, and every shard is taking writes.`);
}

/** @type {((now: import("./types").Overview) => void) | undefined} */
let update;

async function refresh() {
  try {
    const now = await get("overview");
    showHealth(now);
    update ??= page.show(part("main"), now) ?? (() => {});
    update(now);
  } catch (error) {
    showVerdict([`This node does not answer: ${messageOf(error)}`]);
  }
  setTimeout(refresh, 2000);
}

document.title = `${page.title} · Tidewater`;
part("nav").append(...pages.map(({name, title}) =>
  Object.assign(link(title, {page: name}), {ariaCurrent: name === page.name ? "page" : null})));
refresh();
