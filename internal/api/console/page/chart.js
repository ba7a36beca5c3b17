import {el, number} from "./dom.js";

const width = 340, height = 130, left = 46, right = 14, top = 8, bottom = 18;

/** @type {(tag: string, attributes: Record<string, string | number>, text?: string) => SVGElement} */
function shape(tag, attributes, text = "") {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, String(value));
  element.append(text);
  return element;
}

/** Round values that cover a range. @type {(low: number, high: number) => number[]} */
function ticks(low, high) {
  const rough = (high - low) / 4, power = 10 ** Math.floor(Math.log10(rough));
  const gap = power * ([1, 2, 5].find(factor => factor * power >= rough) ?? 10);
  const first = Math.floor(low / gap + 1e-9), last = Math.ceil(high / gap - 1e-9);
  return Array.from({length: last - first + 1}, (_, i) => (first + i) * gap);
}

/** @type {(time: number, timeStyle: "short" | "medium") => string} */
const clock = (time, timeStyle) => new Date(1000 * time).toLocaleTimeString("en-GB", {timeStyle});

/**
 * A line chart of one figure. Its vertical axis covers at least the given range.
 * @param {{name: string, title: string, digits?: number, range?: number[]}} measure
 */
export function chart({name, title, digits = 0, range = [0, 1]}) {
  const svg = shape("svg", {viewBox: `0 0 ${width} ${height}`, role: "img", "aria-label": title});
  const value = el("b", {}, "–"), when = el("span", {className: "note"});

  /** @param {import("./types").Point | undefined} point */
  function readOut(point) {
    value.textContent = number(point?.[name], digits);
    when.textContent = point ? ` at ${clock(point.time, "medium")}` : "";
  }

  /** @type {(all: import("./types").Point[], seconds: number) => void} */
  function draw(all, seconds) {
    const end = all.at(-1)?.time ?? Date.now() / 1000, start = end - seconds;
    const points = all.filter(point => point.time >= start), values = points.flatMap(point => point[name] ?? []);
    const levels = ticks(Math.min(...range, ...values), Math.max(...range, ...values));
    const x = (/** @type {number} */ time) => left + (width - left - right) * (time - start) / seconds;
    const y = (/** @type {number} */ v) => height - bottom - (height - top - bottom) * (v - levels[0]) / (levels[levels.length - 1] - levels[0]);
    const gap = seconds / (seconds > 900 ? 4 : 5), times = [];
    for (let time = Math.ceil(start / gap) * gap; time <= end; time += gap) times.push(time);
    // The line breaks where nothing was measured, and a lone point shows as a dot.
    const line = points.map((point, i) => {
      const v = point[name], joined = points[i - 1]?.[name] !== undefined && point.time - points[i - 1].time <= 10;
      return v === undefined ? "" : `${joined ? "L" : "M"}${x(point.time).toFixed(1)},${y(v).toFixed(1)}h0`;
    });
    svg.replaceChildren(
      ...levels.flatMap(level => [
        shape("line", {x1: left, x2: width - right, y1: y(level), y2: y(level)}),
        shape("text", {class: "level", x: left - 6, y: y(level) + 3}, level.toLocaleString("en", {notation: "compact", maximumSignificantDigits: 3})),
      ]),
      ...times.map(time => shape("text", {class: "time", x: x(time), y: height - 3}, clock(time, "short"))),
      shape("path", {d: line.join("")}));
    svg.onpointermove = event => {
      const box = svg.getBoundingClientRect(), at = width * (event.clientX - box.left) / box.width;
      readOut(points.find(point => x(point.time) >= at) ?? points.at(-1));
    };
    svg.onpointerleave = () => readOut(points.at(-1));
    if (!svg.matches(":hover")) readOut(points.at(-1));
  }
  return {figure: el("figure", {className: "card"}, el("figcaption", {}, title), value, when, svg), draw};
}
