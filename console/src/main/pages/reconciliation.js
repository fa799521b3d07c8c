/** @import { Break, Paged, Place, Reconciliation } from "../types.js" */
import { may, resolve } from "../actions.js";
import { get, search } from "../api.js";
import { h } from "../dom.js";
import { capital, count, duration, money, time, words } from "../format.js";
import {
  badge,
  button,
  checkoutLink,
  code,
  empty,
  figure,
  heading,
  notice,
  pager,
  quiet,
  section,
  sellerLink,
  table,
  tabs,
} from "../parts.js";

/** @param {Reconciliation} status */
const figures = ({ totals_match, open_breaks, matched, in_flight, lag_ms }) =>
  h(
    "div.figures",
    {},
    figure(
      "Totals",
      totals_match ? "Match" : "Differ",
      "The gateway's and the ledger's",
      totals_match ? "good" : "bad",
    ),
    figure("Open breaks", count(open_breaks), "Booked against suspense", open_breaks ? "warn" : "plain"),
    figure("Matched", count(matched), `${count(in_flight)} more in flight`),
    figure("Feed lag", lag_ms === undefined ? "Unknown" : duration(lag_ms), "Behind the settlement feed"),
  );

/** @param {Break["gateway"]} side */
const amount = (side) => (side ? money(side.amount, side.currency) : quiet("None"));

/** @param {Break} each */
function action(each) {
  if (each.status === "open") {
    return may("finance") ? button("Resolve", () => resolve(each)) : badge("open");
  }
  return [badge("resolved"), h("div.quiet", {}, words(each.resolution ?? ""))];
}

/** @param {Break[]} breaks */
const breakTable = (breaks) =>
  table(
    breaks,
    [
      [
        "Break",
        (each) => [h("strong", {}, words(each.cause)), h("div.quiet", {}, `${each.id} · ${time(each.found_at)}`)],
      ],
      ["Operation", (each) => [words(each.type), h("div.quiet", {}, code(each.gateway_operation))]],
      [
        "Concerns",
        ({ checkout, seller, note }) => [
          checkout && h("div", {}, checkoutLink(checkout)),
          seller && h("div", {}, sellerLink(seller)),
          note && h("div.quiet", {}, note),
        ],
        "wide",
      ],
      ["Gateway", (each) => amount(each.gateway), "number"],
      ["Ledger", (each) => amount(each.ledger), "number"],
      ["", action, "number"],
    ],
    empty("No breaks", "Nothing in the settlement feed waits for a decision."),
  );

/** @param {Place} place */
export async function reconciliationPage({ query }) {
  const all = query.get("show") === "all";
  /** @type {[Promise<Reconciliation>, Promise<Paged & {breaks: Break[]}>]} */
  const reads = [
    get("/v1/reconciliation"),
    get(`/v1/reconciliation/breaks${search({ status: all ? "all" : "open", limit: "25", after: query.get("after") })}`),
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
    figures(status),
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
