import {card, el, judged, note, number, table} from "./dom.js";

const units = ["searched vectors", "queries", "inserted bytes", "deleted keys"];

/**
 * Each gateway's counters of use and of refusals, by "node|metric|caller|collection|unit".
 * @param {import("./types").Overview} overview
 */
const counters = ({nodes}) => new Map(nodes.flatMap(node => Object.entries(node.vitals?.values ?? {})
  .filter(([series]) => /^api_(used|quota_refusals)_total:/.test(series))
  .map(([series, count]) => /** @type {[string, number]} */ ([`${node.name}|${series.replace(":", "|")}`, count]))));

/** @type {import("./types").Page} */
export function usagePage(main) {
  const place = el("div", {});
  main.append(card("Use by caller and collection", note("Each figure is for a second, over all the gateways."), place));
  /** @type {Map<string, number>} */
  let before = new Map();
  let then = 0;
  return overview => {
    const now = counters(overview), seconds = (performance.now() - then) / 1000;
    /** @type {Map<string, Record<string, number>>} */
    const rows = new Map();
    for (const [series, count] of now) {
      const [, metric, caller, collection, unit] = series.split("|"), pair = `${caller}|${collection}`;
      const row = rows.get(pair) ?? {}, column = metric === "api_used_total" ? unit : "refused";
      row[column] = (row[column] ?? 0) + Math.max(0, count - (before.get(series) ?? count)) / seconds;
      rows.set(pair, row);
    }
    const figure = (/** @type {number | undefined} */ rate) => number(before.size ? rate : undefined, 1);
    place.replaceChildren(rows.size === 0 ? el("p", {}, "No caller has used a collection in the last ten minutes.") : table(
      ["Caller", "Collection", "Searched vectors", "Queries", "Inserted bytes", "Deleted keys", "Calls refused for a quota"],
      [...rows].toSorted(([a], [b]) => a.localeCompare(b)).map(([pair, row]) =>
        [...pair.split("|"), ...units.map(unit => figure(row[unit])), judged(!row.refused, figure(row.refused))])));
    [before, then] = [now, performance.now()];
  };
}
