import {asked, card, counted, form, get, link, loading, note, number, prose, table} from "./dom.js";

/** @param {Record<string, string>} query */
async function results(query) {
  /** @type {import("./types").RowsPage} */
  const {key, columns, rows, more, milliseconds} = await get("rows", query);
  const searched = Boolean(query.like);
  return [
    note(`${counted(rows.length, "row")} from a strong ${searched ? "search" : "query"}, in ${number(milliseconds, 1)} ms`),
    table([key, ...searched ? ["Score"] : [], ...columns, ""], rows.map(row => [
      prose(row.key), ...searched ? [row.score.toPrecision(4)] : [],
      ...columns.map(column => Object.hasOwn(row.values, column) ? prose(row.values[column]) : note("null")),
      link("Find similar", {page: "rows", collection: query.collection, filter: query.filter ?? "", like: row.key}),
    ])),
    more ? link("Next page", {...query, after: rows[rows.length - 1].key}) : "",
  ];
}

/** @type {import("./types").Page} */
export function rowsPage(main, overview) {
  const collection = asked.collection ?? overview.collections[0]?.name;
  main.append(card("Rows",
    form("rows", overview, "Show", [
      {label: "Filter", name: "filter", placeholder: "price < 100"},
      {label: "Nearest to", name: "like", placeholder: "a key, or [0.1, …]"},
    ]),
    collection ? loading(() => results({...asked, collection})) : note("There are no collections yet.")));
}
