import {asked, card, el, form, get, judged, loading, moment, note, number, prose, table} from "./dom.js";

/** @param {string[] | null | undefined} warnings */
const warn = warnings => (warnings ?? []).map(warning => el("p", {}, judged(false, warning)));

/** @type {(collection: string, key: string) => Promise<import("./dom.js").Content[]>} */
async function lookUp(collection, key) {
  /** @type {import("./types").KeyAudit} */
  const {since, takedowns, bans, stillIn, warnings} = await get("../admin/v1/audit", {collection, key});
  return [
    ...warn(warnings),
    ...warn(stillIn?.map(held => `The key ${held.unread ? "may still have" : "still has"} a row in ${held.collection} (${held.link}).`)),
    takedowns?.length ? table(["Action", "By", "Reason", "Hidden", "Bytes erased"], takedowns.map(t => [
      t.rowUnknown ? `${t.action}, if it had a row` : t.action, t.caller, prose(t.reason ?? ""), moment(t.hidden), t.erased ? moment(t.erased) : "not yet",
    ])) : el("p", {}, `The audit log has no takedown of this key since ${moment(since)}.`),
    takedowns?.some(t => t.erased) ? note("Erasure covers rows. It does not cover backups, exports, or the filters of deletes that a restored collection keeps.") : "",
    bans?.length ? table(["Banned", "By", "Reason", "Lifted"], bans.map(ban => [
      moment(ban.time), ban.caller, prose(ban.reason), prose(ban.lifted ? `${moment(ban.lifted.time)} by ${ban.lifted.caller}: ${ban.lifted.reason}` : "no"),
    ])) : "",
  ];
}

async function recentEvents() {
  /** @type {{events: import("./types").AuditEvent[] | null, warnings?: string[] | null}} */
  const {events, warnings} = await get("../admin/v1/audit-log", {since: "24h"});
  const newest = (events ?? []).toSorted((a, b) => Date.parse(b.time) - Date.parse(a.time)).slice(0, 200);
  return [
    ...warn(warnings),
    note(`The newest ${newest.length} of ${number(events?.length ?? 0)} in the last day.`),
    table(["Time", "By", "Action", "Collection", "Detail", "Outcome"], newest.map(e => [
      moment(e.time), e.caller, e.action, e.collection ?? "", prose(e.detail ?? ""), prose(e.outcome ?? "")])),
  ];
}

/** @type {import("./types").Page} */
export function takedownsPage(main, overview) {
  const {collection, key} = asked;
  main.append(
    card("Who took a listing down, and when",
      form("takedowns", overview, "Look up", [{label: "Key", name: "key", placeholder: "a listing's primary key"}]),
      collection && key !== undefined ? loading(() => lookUp(collection, key)) : note("This page needs an admin token, if the cluster has tokens.")),
    card("Changes of schema, and operators' actions", loading(recentEvents)));
}
