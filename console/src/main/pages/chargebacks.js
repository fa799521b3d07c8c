// What the gateway did by itself, long after a payment.

/** @import { LateFact, Paged, Place } from "../types.js" */
import { get, search, url } from "../api.js";
import { h } from "../dom.js";
import { time, words } from "../format.js";
import { checkoutLink, code, empty, heading, pager, quiet, sellerLink, sum, table } from "../parts.js";

/** @type {Record<string, string>} */
const NAMES = {
  chargeback_reversal: "Dispute won",
  payout_return: "Payout returned",
  payout_failure: "Payout failed",
  capture_failure: "Capture failed",
  refund_failure: "Refund failed",
  fee: "Gateway's fee",
};

/** @param {LateFact} fact */
const concerns = ({ type, checkout, refund, payout, parent = "" }) => [
  checkout && checkoutLink(checkout),
  refund && h("div.quiet", {}, `Refund ${refund}`),
  type.startsWith("payout_") && h("a.id", { href: url`#/checkouts?find=${parent}` }, payout ?? parent),
];

/** @param {Place} place */
export async function chargebacksPage({ query }) {
  /** @type {Paged & {late_facts: LateFact[]}} */
  const page = await get(`/v1/late-facts${search({ order: "newest", limit: "25", after: query.get("after") })}`);
  return [
    heading(
      "Chargebacks",
      "With returned payouts, late failures and fees: all that the gateway did by itself, newest first.",
    ),
    table(
      page.late_facts,
      [
        ["Amount", (each) => sum(each.amount, each.currency), "number"],
        ["What", (each) => [NAMES[each.type] ?? words(each.type), h("div.quiet", {}, code(each.gateway_operation))]],
        ["Seller", (each) => each.seller && sellerLink(each.seller, each.currency)],
        ["For", concerns, "wide"],
        ["Booked (UTC)", (each) => quiet(time(each.booked_at)), "number"],
      ],
      empty("Nothing has come back", "Each is booked by itself as soon as the gateway tells of it."),
    ),
    pager(page, query),
  ];
}
