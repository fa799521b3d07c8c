/** @import { Break, Paged, Place, Reconciliation } from "../types.js" */
import { get, search } from "../api.js";
import { h } from "../dom.js";
import { capital, count, duration, money } from "../format.js";
import { figure, heading, notice, pager, quiet, section, table, tabs } from "../parts.js";
import { breakTable } from "./breaks.js";

/** A break's entry makes the totals agree, so that says little while one is open. @param {Reconciliation} status */
function verdict({ totals_match, open_breaks }) {
  if (!totals_match) {
    return figure("Totals", "Differ", "The gateway's and the ledger's", "bad");
  }
  return open_breaks
    ? figure("Totals", "Not reconciled", "They agree only with suspense", "warn")
    : figure("Totals", "Match", "The gateway's and the ledger's", "good");
}

/** @param {Reconciliation} status */
const figures = ({ open_breaks, matched, in_flight, lag_ms }) => [
  figure("Open breaks", count(open_breaks), "Booked against suspense", open_breaks ? "warn" : "plain"),
  figure("Matched", count(matched), `${count(in_flight)} more in flight`),
  figure("Feed lag", lag_ms === undefined ? "Unknown" : duration(lag_ms), "Behind the settlement feed"),
];

/** @param {Place} place */
export async function reconciliationPage({ query }) {
  const all = query.get("show") === "all";
  /** @type {[Promise<Reconciliation>, Promise<Paged & {breaks: Break[]}>]} */
  const reads = [
    get("/v1/reconciliation"),
    get(
      `/v1/reconciliation/breaks${search({ status: all ? "all" : "open", order: "newest", limit: "25", after: query.get("after") })}`,
    ),
  ];
  const [status, page] = await Promise.all(reads);
  return [
    heading("Reconciliation", "The ledger against the gateway's own record, operation by operation."),
    h(
      "div",
      {},
      status.feeds.map(
        ({ problem }) => problem && notice("warn", "The settlement feed can't be read", capital(problem)),
      ),
    ),
    h("div.figures", {}, verdict(status), figures(status)),
    section(
      "Totals",
      null,
      table(
        status.currencies,
        [
          ["Currency", (each) => h("strong", {}, each.currency), "wide"],
          ["At the gateway", (each) => money(each.gateway, each.currency), "number"],
          ["In the ledger", (each) => money(each.ledger, each.currency), "number"],
          ["In suspense", (each) => money(each.suspense, each.currency), "number"],
        ],
        h("p", {}, quiet("No money has moved yet.")),
      ),
    ),
    tabs(all ? "All breaks" : "Open breaks", {
      "Open breaks": "#/reconciliation",
      "All breaks": "#/reconciliation?show=all",
    }),
    breakTable(page.breaks),
    pager(page, query),
  ];
}
