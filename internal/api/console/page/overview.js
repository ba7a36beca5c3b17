import {chart} from "./chart.js";
import {collectionsTable} from "./collections.js";
import {asked, card, el, get, link, note} from "./dom.js";

const measures = [
  {name: "searches", title: "Searches a second"},
  {name: "search", title: "Search latency, p99 in ms", digits: 1},
  {name: "recall", title: "Recall of the worst kind of search", digits: 3, range: [0.9, 1]},
  {name: "failures", title: "Failed calls a second", digits: 1},
  {name: "writes", title: "Write calls a second"},
  {name: "deleteWait", title: "Time to hide a deleted row, p99 in ms", digits: 1},
  {name: "snapshotAge", title: "Staleness of answers, p99 in ms"},
  {name: "unsealed", title: "Writes waiting to be indexed"},
];

/** @type {import("./types").Page} */
export function overviewPage(main) {
  const spans = [5, 15, 60], minutes = spans.find(span => span === Number(asked.minutes)) ?? spans[0];
  const charts = measures.map(chart), collections = el("div", {});
  main.append(
    note("The last", ...spans.flatMap(span => [" ", span === minutes ? el("b", {}, `${span}`) : link(`${span}`, {minutes: `${span}`})]),
      " minutes, in local time. A node's part of the history goes when it stops."),
    el("section", {className: "charts"}, ...charts.map(({figure}) => figure)),
    card("Collections", collections));

  /** @type {import("./types").Point[]} */
  let points = [];
  async function poll() {
    try {
      // The newest points are asked for again, since some node may not have recorded its part yet.
      const settled = points.slice(-1000, -2);
      points = [...settled, ...await get("charts", {after: `${settled.at(-1)?.time ?? 0}`})];
      charts.forEach(({draw}) => draw(points, 60 * minutes));
    } finally {
      setTimeout(poll, 5000);
    }
  }
  poll();
  return now => collections.replaceChildren(collectionsTable(now));
}
