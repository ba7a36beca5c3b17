import {card, el, judged, note, number, prose, table, wrapped} from "./dom.js";

/** @param {number} seconds */
function duration(seconds) {
  if (seconds < 120) return `${number(seconds)} s`;
  if (seconds < 7200) return `${number(seconds / 60)} min`;
  return seconds < 172800 ? `${number(seconds / 3600)} h` : `${number(seconds / 86400)} days`;
}

/** A link to a page of another node's console. @type {(node: import("./types").Member, page: string) => HTMLElement} */
export const consoleOf = (node, page) => el("a", {href: new URL(`/console/?page=${page}`, new URL(node.status_url, location.href))}, node.name);

/** @param {import("./types").Overview} overview */
function versions({nodes, cluster_version: active}) {
  const builds = new Set(nodes.flatMap(({vitals}) => vitals ? `${vitals.version} ${vitals.commit}` : []));
  const newest = Math.min(...nodes.map(node => node.newest_version ?? active));
  return [
    `The cluster writes the formats of version ${active}.`,
    builds.size > 1 ? `Its nodes run ${builds.size} different builds.` : "",
    nodes.length && newest > active ? `Every node supports version ${newest}, so the upgrade can be finalised.` : "",
  ].join(" ");
}

/** @type {import("./types").Page} */
export function nodesPage(main) {
  /** @type {Map<string, import("./types").Vitals | null>} */
  let before = new Map(), beforeAt = 0;
  return now => {
    const seconds = (performance.now() - beforeAt) / 1000;
    const rows = now.nodes.map(node => {
      const {vitals} = node, old = before.get(node.name), values = vitals?.values ?? {};
      const busy = old && old.pid === vitals?.pid ? (values.process_cpu_seconds_total - old.values.process_cpu_seconds_total) / seconds : NaN;
      return [
        consoleOf(node, "overview"),
        judged(["ready", "alive"].includes(node.state), node.drained ? `${node.state}, drained` : node.state),
        wrapped(node.roles.join(", ")), node.zone ?? "–", node.addr,
        el("span", {title: vitals ? `Commit ${vitals.commit}` : ""}, vitals?.version ?? "–"),
        values.process_start_time_seconds ? duration(Date.now() / 1000 - values.process_start_time_seconds) : "–",
        `${number(busy, 2)} of ${node.cores}`, `${number(values.process_resident_memory_bytes / 1e6)} MB`,
        prose([...vitals?.coordinator ? ["the cluster"] : [], ...vitals?.leader_of ?? []].join(", ")),
        wrapped((vitals?.problems ?? []).map(problem => problem.detail).join("; ")),
      ];
    });
    main.replaceChildren(card("Nodes", note(versions(now)),
      table(["Name", "State", "Roles", "Zone", "Address", "Version", "Up for", "Cores busy", "Memory", "Leads", "Problems"], rows)));
    before = new Map(now.nodes.map(node => [node.name, node.vitals]));
    beforeAt = performance.now();
  };
}
