// A line chart of the overview's last minutes.

/** @import { Overview, Tone } from "./types.js" */
import { h } from "./dom.js";
import { clock } from "./format.js";
import { HISTORY_MS, history } from "./pulse.js";

/** @typedef {{name: string, tone: Tone, value: (overview: Overview) => number | undefined}} Series */

const WIDTH = 600;
const HEIGHT = 100;
const MIN_SPAN_MS = 60_000;

/** A longer gap between two readings isn't drawn over: nothing was recorded. */
const MAX_GAP_MS = 15_000;

/** The lowest round number that isn't below the value. @param {number} value */
function ceiling(value) {
  const power = 10 ** Math.floor(Math.log10(value));
  return ([1, 1.5, 2, 3, 4, 6, 8].find((step) => step * power >= value) ?? 10) * power;
}

/** @type {(series: Series, x: (at: string) => number, top: number) => Element} */
function plot(series, x, top) {
  /** @type {[number, number][][]} */
  const runs = [];
  let lastMs = -Infinity;
  for (const overview of history) {
    const value = series.value(overview);
    if (value !== undefined) {
      if (Date.parse(overview.at) - lastMs > MAX_GAP_MS) {
        runs.push([]);
      }
      runs.at(-1)?.push([x(overview.at), HEIGHT * (1 - value / top)]);
      lastMs = Date.parse(overview.at);
    }
  }
  const line = runs.map((run) => `M${run.join("L")}h0`).join("");
  const area = runs.map((run) => `M${run.join("L")}V${HEIGHT}H${run[0]?.[0]}Z`).join("");
  return h(`g.${series.tone}`, {}, h("path.area", { d: area }), h("path.line", { d: line }));
}

/**
 * @param {string} title
 * @param {(value: number) => string} show
 * @param {Series[]} all
 */
export function chart(title, show, all) {
  const latest = history.at(-1);
  const endMs = Date.parse(latest?.at ?? "");
  const spanMs = Math.min(HISTORY_MS, Math.max(MIN_SPAN_MS, endMs - Date.parse(history[0]?.at ?? "")));
  const top = ceiling(Math.max(2, ...all.flatMap((series) => history.map((each) => 1.1 * (series.value(each) ?? 0)))));
  /** @param {string} at */
  const x = (at) => WIDTH * (1 - (endMs - Date.parse(at)) / spanMs);
  /** @type {(series: Series, overview?: Overview) => string} */
  const reading = (series, overview) => {
    const value = overview && series.value(overview);
    return value === undefined ? "–" : show(value);
  };
  const hovers = history.map((each, index) => {
    const from = x(history[index - 1]?.at ?? each.at);
    const tip = [clock(each.at), ...all.map((series) => `${series.name}: ${reading(series, each)}`)].join("\n");
    return h("rect.hover", { x: from, width: Math.max(0, x(each.at) - from), height: HEIGHT }, h("title", {}, tip));
  });
  return h(
    "section.chart",
    {},
    h("h2", {}, title),
    h(
      "div.legend",
      {},
      all.map((series) =>
        h(`div.${series.tone}`, {}, h("strong", {}, reading(series, latest)), h("span", {}, series.name)),
      ),
    ),
    h("div.axis", {}, h("span"), show(top)),
    h(
      "svg",
      { viewBox: `0 0 ${WIDTH} ${HEIGHT}`, preserveAspectRatio: "none", role: "img", "aria-label": title },
      h("path.grid", { d: `M0 0H${WIDTH}M0 ${HEIGHT / 2}H${WIDTH}M0 ${HEIGHT}H${WIDTH}` }),
      all.map((series) => plot(series, x, top)).reverse(),
      hovers,
    ),
    h("div.axis", {}, h("span", {}, clock(new Date(endMs - spanMs).toISOString())), "Now"),
  );
}
