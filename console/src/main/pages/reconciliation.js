/** @import { Break, Objection, Paged, Place, Reconciliation, Tone } from "../types.js" */
import { get, search } from "../api.js";
import { h } from "../dom.js";
import { capital, count, duration, money, words } from "../format.js";
import { figure, heading, notice, pager, quiet, section, table, tabs } from "../parts.js";

import { breakTable } from "./breaks.js";

/** @type {Record<string, [value: string, note: string, tone: Tone]>} */
const VERDICTS = {
  totals_differ: ["Differ", "The gateway's and the ledger's", "bad"],
  overdrawn: ["Not reconciled", "A gateway is overdrawn", "bad"],
  open_breaks: ["Not reconciled", "They agree only with suspense", "warn"],
  feed_unreadable: ["Unknown", "The feed can't be read", "warn"],
  behind: ["Unknown", "It hasn't reached the present", "warn"],
};

/** The node gives the worst objection first. @param {Reconciliation} status */
const verdict = ({ objections: [worst] }) =>
  worst
    ? figure("Totals", ...(VERDICTS[worst.cause] ?? ["Not reconciled", words(worst.cause), "warn"]))
    : figure("Totals", "Match", "The gateway's and the ledger's", "good");

/** @type {(objection: Objection, status: Reconciliation) => Element | false} */
const overdraft = ({ cause, gateway, amount = 0, currency = "" }, { feeds }) =>
  cause === "overdrawn" &&
  notice(
    "bad",
    `The gateway ${feeds[Number(gateway) - 1]?.gateway} is overdrawn by ${money(amount, currency)}`,
    "It has paid out more than it took in. Fund it from the bank.",
  );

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
      status.objections.map((each) => overdraft(each, status)),
      !status.covers_late_failures &&
        notice(
          "warn",
          "Late failures aren't covered",
          "The payments from before release 0.7 are still being read again, since one may have failed with no row in the settlement feed.",
        ),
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
