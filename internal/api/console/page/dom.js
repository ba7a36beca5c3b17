// What every page uses. Text is only ever added as text, since it includes users' data.

/** @typedef {Node | string} Content */

/**
 * @param {string} tag
 * @param {Record<string, any>} properties
 * @param {...Content} children
 */
export function el(tag, {style, ...properties}, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  Object.assign(element.style, style);
  element.append(...children);
  return element;
}

/** @param {number | undefined} value */
export const number = (value, digits = 0) =>
  value !== undefined && Number.isFinite(value) ? value.toLocaleString("en", {minimumFractionDigits: digits, maximumFractionDigits: digits}) : "–";

/** @type {(count: number, noun: string) => string} */
export const counted = (count, noun) => `${number(count)} ${noun}${count === 1 ? "" : "s"}`;

/** @param {string} time in RFC 3339 */
export const moment = time => new Date(time).toISOString().replace("T", " ").replace("Z", " UTC");

/** @type {(...content: Content[]) => HTMLElement} */
export const note = (...content) => el("p", {className: "note"}, ...content);

/** @type {(good: boolean, text: string) => HTMLElement} */
export const judged = (good, text) => el("span", {className: good ? "good" : "bad"}, text);

/** @type {(title: Content, ...content: Content[]) => HTMLElement} */
export const card = (title, ...content) => el("section", {className: "card"}, el("h2", {}, title), ...content);

/** @type {(text: string, query: Record<string, string>) => HTMLElement} */
export const link = (text, query) => el("a", {href: `?${new URLSearchParams(query)}`}, text);

/** A cell that may be long, and so wraps. @type {(text: string) => HTMLElement} */
export const prose = text => el("div", {className: "prose"}, text);

/** Text that takes more lines before it makes its table scroll. @param {string} text */
export const wrapped = text => el("div", {className: "wrapped"}, text);

/** @type {(headings: string[], rows: Content[][]) => HTMLElement} */
export const table = (headings, rows) => el("div", {className: "scroll"}, el("table", {},
  el("thead", {}, el("tr", {}, ...headings.map(heading => el("th", {}, heading)))),
  el("tbody", {}, ...rows.map(row => el("tr", {}, ...row.map(content => el("td", {}, content)))))));

/** What the address asks for. Each page keeps its state there, so that it can be shared. */
export const asked = Object.fromEntries(new URLSearchParams(location.search));

/**
 * A form that reloads its page for one collection.
 * @param {string} page
 * @param {import("./types").Overview} overview
 * @param {string} action
 * @param {{label: string, name: string, placeholder: string}[]} inputs
 */
export function form(page, overview, action, inputs) {
  const names = new Set([...overview.collections.map(c => c.name), ...asked.collection ? [asked.collection] : []]);
  return el("form", {},
    el("input", {type: "hidden", name: "page", value: page}),
    el("label", {}, "Collection ", el("select", {name: "collection"}, ...[...names].map(name => new Option(name, name, false, name === asked.collection)))),
    ...inputs.map(({label, name, placeholder}) => el("label", {}, `${label} `, el("input", {name, placeholder, value: asked[name] ?? ""}))),
    el("button", {}, action));
}

/**
 * @param {string} path
 * @param {Record<string, string>} query
 * @returns {Promise<any>}
 */
export async function get(path, query = {}) {
  const url = new URL(`${path}?${new URLSearchParams(query)}`, location.origin + location.pathname);
  const reply = await fetch(url, {signal: AbortSignal.timeout(40000)});
  if (!reply.ok) throw new Error(await reply.text());
  return reply.json();
}

/** @param {unknown} error */
export const messageOf = error => error instanceof Error ? error.message : String(error);

/**
 * An element that is filled in later, with some content or the reason why there is none.
 * @param {() => Promise<Content[]>} load
 */
export function loading(load) {
  const place = el("div", {role: "status"}, note("Loading…"));
  load().then(content => place.replaceChildren(...content), error => place.replaceChildren(judged(false, messageOf(error))));
  return place;
}
