import {asked, card, counted, el, get, judged, link, loading, note, number, prose, table, wrapped} from "./dom.js";

/** @param {number[]} values */
const sum = values => values.reduce((a, b) => a + b, 0);

/** @param {boolean} stalled */
const writeState = stalled => judged(!stalled, stalled ? "STALLED" : "taking writes");

/** @param {import("./types").Overview} overview */
export function collectionsTable({collections}) {
  if (!collections.length) return note("There are no collections yet.");
  return el("div", {},
    table(["Name", "Aliases", "State", "Indexed rows", "Writes waiting to be indexed", "Shards", ""], collections.map(c => [
      link(c.name, {page: "collections", collection: c.name}), prose(c.aliases?.join(", ") ?? "–"),
      c.restoring ? "being restored" : writeState(c.shards.some(shard => shard.stalled)),
      number(sum(c.regions.map(region => region.rows + region.added))), number(sum(c.shards.map(shard => shard.growing))), number(c.shards.length),
      link("Browse rows", {page: "rows", collection: c.name}),
    ])),
    note("Searches see a write before it is indexed. Indexed rows include deleted and replaced ones until compaction removes them."));
}

/** @param {import("./types").Collection} c */
function storage(c) {
  const stored = sum(c.regions.map(region => region.rows + region.added));
  const owned = Map.groupBy(c.regions.flatMap(region => (region.owners ?? []).map(owner => ({owner, rows: region.rows + region.added}))), copy => copy.owner);
  return [
    card("Write logs", table(["Shard", "State", "Leader", "Replicas", "Writes waiting to be indexed"], c.shards.map(shard => [
      shard.name, writeState(shard.stalled), shard.leader || "none", wrapped(shard.replicas.join(", ")), number(shard.growing)]))),
    card("Index", note(`It stores ${counted(stored, "row")} in ${counted(c.regions.length, "region")}.`),
      table(["Query node", "Regions", "Rows"], [...owned].sort(([a], [b]) => a.localeCompare(b, "en", {numeric: true}))
        .map(([owner, copies]) => [owner, number(copies.length), number(sum(copies.map(copy => copy.rows)))]))),
  ];
}

/** @type {import("./types").Page} */
export function collectionsPage(main, first) {
  const collection = asked.collection ?? first.collections[0]?.name, list = el("div", {}), details = el("div", {className: "pair"});
  main.append(card("Collections", list));
  if (collection) {
    main.append(card(`Schema of ${collection}`, loading(async () => {
      /** @type {import("./types").Definition} */
      const {fields, settings} = await get("schema", {collection});
      return [note(settings.join(" ")), table(["Field", "Type", "Notes"], fields.map(field => [field.name, field.type, prose(field.notes.join(", "))]))];
    })), details);
  }
  return now => {
    list.replaceChildren(collectionsTable(now));
    details.replaceChildren(...now.collections.filter(c => c.name === collection).flatMap(storage));
  };
}
