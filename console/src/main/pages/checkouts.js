/** @import { Totals } from "../refunded.js" */
/** @import { Checkout, CheckoutList, Paged, Place, TransferList } from "../types.js" */
import { get, search, session } from "../api.js";
import { h } from "../dom.js";
import { count, duration, plural, time, words } from "../format.js";
import {
  checkoutLink,
  empty,
  heading,
  here,
  name,
  notice,
  pager,
  quiet,
  section,
  sellerLink,
  sum,
  table,
  tabs,
} from "../parts.js";
import { readTotals } from "../refunded.js";
import { searchPage } from "./search.js";

/** @type {Record<string, string>} */
export const CAUSES = {
  gateway_id_too_long: "The gateway's id of the operation is too long",
  needs_operator: "Needs an operator to settle it",
  gateway_search_behind: "The gateway's search is behind",
  gateway_mismatch: "The gateway showed another operation",
  gateway_not_answering: "The gateway isn't answering",
  gateway_error: "The gateway answered with an error",
  gateway_rate_limit: "Queued at the gateway's rate limit",
  gateway_pending: "Pending at the gateway",
  gateway_call: "Waiting for the gateway's answer",
  restore: "Held back after a restore",
  ledger: "Waiting for the ledger",
  shopper: "Waiting for the shopper",
  capture_request: "Waiting to be captured",
  payment_method: "Waiting for another card",
};

const AGES = { "10 s": "10", "1 min": "60", "10 min": "600", "1 h": "3600" };

/** @param {Checkout} checkout */
const took = ({ created_at, finished_at = created_at }) => duration(Date.parse(finished_at) - Date.parse(created_at));

const unknown = () => empty("Unknown", "The shards that answered have none.");

/** @type {(list: CheckoutList, total: Totals) => Element} */
const recentTable = ({ checkouts, silent_shards }, total) =>
  table(
    checkouts,
    [
      ...total,
      ["Checkout", (each) => [checkoutLink(each.id), each.reason && quiet(` ${words(each.reason)}`)], "wide"],
      ["Shopper", (each) => name(each.shopper)],
      ["Sellers", (each) => count(each.legs.length), "number"],
      ["Took", took, "number"],
      ["Created (UTC)", (each) => quiet(time(each.created_at)), "number"],
    ],
    silent_shards > 0
      ? unknown()
      : empty(
          "No checkout has finished lately",
          "A shard's leader remembers its last few. Older ones can be found by their id or shopper.",
        ),
  );

/** @type {(list: CheckoutList, forS: string, total: Totals) => Element} */
const stuckTable = ({ checkouts, silent_shards }, forS, total) =>
  table(
    checkouts,
    [
      ...total,
      ["Checkout", (each) => checkoutLink(each.id)],
      ["Why", (each) => CAUSES[each.waiting?.cause ?? ""], "wide"],
      ["Open calls", (each) => count(each.waiting?.open_calls ?? 0), "number"],
      ["Waiting for", (each) => duration(each.waiting?.for_ms ?? 0), "number"],
    ],
    silent_shards > 0
      ? unknown()
      : empty("No checkout is stuck", `No checkout has been waiting for more than ${duration(Number(forS) * 1000)}.`),
  );

/** @type {(list: TransferList, query: URLSearchParams) => Element} */
const transferSection = ({ transfers, total, silent_shards, next }, query) =>
  section(
    "Refunds and payouts",
    total > 0 && quiet(`Showing ${count(transfers.length)} of ${count(total)}`),
    silent_shards > 0 &&
      notice("warn", `${plural(silent_shards, "shard")} didn't answer`, "Their refunds or payouts are left out."),
    table(
      transfers,
      [
        ["Amount", (each) => sum(each.amount, each.currency), "number"],
        ["Payment", (each) => name(`${words(each.type)} ${each.id}`)],
        ["Of", (each) => (each.checkout ? checkoutLink(each.checkout) : sellerLink(each.seller ?? "", each.currency))],
        ["Why", (each) => CAUSES[each.waiting.cause], "wide"],
        ["Waiting for", (each) => duration(each.waiting.for_ms), "number"],
      ],
      silent_shards > 0 ? unknown() : empty("No refund or payout is stuck", "None has been waiting for this long."),
    ),
    pager({ next }, query, "", "transfers_after"),
  );

const TABS = { Recent: "#/checkouts", Waiting: "#/checkouts?show=waiting", Stuck: "#/checkouts?show=stuck" };

/** @param {URLSearchParams} query */
async function waitingPage(query) {
  /** @type {Paged & {checkouts: Checkout[]}} */
  const list = await get(`/v1/waiting-checkouts${search({ limit: "100", after: query.get("after") })}`);
  return [
    heading("Checkouts", "Those that wait for a shopper's 3-D Secure or another card, or to be captured."),
    tabs("Waiting", TABS),
    (list.more || query.has("after")) && notice("warn", "This is a part of the list", "The other pages have the rest."),
    table(
      list.checkouts,
      [
        ...(await readTotals(list.checkouts)),
        ["Checkout", (each) => checkoutLink(each.id)],
        ["Why", (each) => CAUSES[each.waiting?.cause ?? ""], "wide"],
        ["Created (UTC)", (each) => quiet(time(each.created_at)), "number"],
      ],
      list.more
        ? empty("None among these", "The next page goes on.")
        : empty(query.has("after") ? "There are no more" : "No checkout is waiting", ""),
    ),
    pager(list, query),
  ];
}

/** @param {Place} place */
export async function checkoutsPage({ query }) {
  const term = query.get("find");
  if (term) {
    return searchPage(term, query);
  }
  if (query.get("show") === "waiting") {
    return waitingPage(query);
  }
  const showsStuck = query.get("show") === "stuck";
  const forS = query.get("for_s") ?? "10";
  /** @type {[CheckoutList, TransferList | false]} */
  const [list, transfers] = await Promise.all([
    get(
      showsStuck
        ? `/v1/stuck-checkouts${search({ for_s: forS, after: query.get("after") })}`
        : "/v1/recent-checkouts?limit=25",
    ),
    showsStuck &&
      session.scope !== "support" &&
      get(`/v1/stuck-transfers${search({ for_s: forS, after: query.get("transfers_after") })}`),
  ]);
  const total = await readTotals(list.checkouts);
  const ages = Object.entries(AGES).map(([label, seconds]) =>
    h(
      "a.chip",
      { href: here({ for_s: seconds, after: "", transfers_after: "" }), "aria-current": seconds === forS && "true" },
      label,
    ),
  );
  const shown = list.checkouts.length;
  return [
    heading(
      "Checkouts",
      showsStuck ? "Those that should have finished by now, longest first." : "The latest to finish.",
    ),
    tabs(showsStuck ? "Stuck" : "Recent", TABS),
    h(
      "div",
      {},
      list.silent_shards > 0 &&
        notice("warn", `${plural(list.silent_shards, "shard")} didn't answer`, "This list leaves out their checkouts."),
    ),
    showsStuck &&
      h(
        "div.toolbar",
        {},
        h("div.actions", {}, quiet("Waiting for more than"), ages),
        shown > 0 && quiet(`Showing ${count(shown)} of ${count(list.total ?? 0)}`),
      ),
    showsStuck ? stuckTable(list, forS, total) : recentTable(list, total),
    pager(list, query),
    transfers && transferSection(transfers, query),
  ];
}
