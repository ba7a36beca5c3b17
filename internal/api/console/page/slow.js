import {card, el, get, judged, loading, moment, note, number, prose, table} from "./dom.js";
import {consoleOf} from "./nodes.js";

/** @param {import("./types").SlowQuery} query */
const stages = query => (query.stages ?? []).filter(stage => stage.ms >= query.ms / 50).toSorted((a, b) => b.ms - a.ms)
  .map(stage => `${stage.name} ${number(stage.ms, 1)}` + (stage.node ? ` (${stage.node})` : "")).join(", ");

/** @type {import("./types").Page} */
export function slowQueriesPage(main, {nodes}) {
  const gateways = nodes.filter(node => node.roles.includes("gateway"));
  main.append(card("Slow queries",
    note("Each gateway lists its own:", ...gateways.flatMap(node => [" ", consoleOf(node, "slow")])),
    loading(async () => {
      /** @type {{thresholdMs: number, queries: import("./types").SlowQuery[] | null}} */
      const {thresholdMs, queries} = await get("../slow-queries");
      if (!queries?.length) return [el("p", {}, `No recent query here took over ${number(thresholdMs)} ms.`)];
      return [
        el("p", {}, `These took over ${number(thresholdMs)} ms. Filters are shown without their values.`),
        table(["Time", "Call", "Collection", "Caller", "Took, ms", "Where the time went, ms", "Level", "Vectors", "Limit", "Filter", "Outcome", "Trace"],
          queries.map(q => [
            moment(q.time), q.method + (q.exact ? ", exact" : ""), q.collection ?? "–", q.caller ?? "–", number(q.ms, 1), prose(stages(q)), q.level ?? "–",
            number(q.vectors), number(q.limit), prose(q.filter ?? ""), judged(!q.error, q.error || "answered"), q.traceId ?? "",
          ])),
      ];
    })));
}
