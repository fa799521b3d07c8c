/** @import { Child } from "../dom.js" */
/** @import { Entry, Leg, Place, Timeline } from "../types.js" */
import { may, refund, signal } from "../actions.js";
import { Problem, call, get, url } from "../api.js";
import { perform } from "../dialog.js";
import { h } from "../dom.js";
import { duration, money, sentence, time, words } from "../format.js";
import { legActions } from "../legs.js";
import { badge, button, code, empty, facts, heading, notice, quiet, section, sellerLink, table } from "../parts.js";
import { returned } from "../refunded.js";
import { CAUSES } from "./checkouts.js";
import { pendingOfCheckout } from "./pending.js";
import { timeline } from "./timeline.js";

/** The page mustn't wait for the ledger: a silent one may be why the checkout is stuck. */
const ENTRIES_WAIT_MS = 1500;

/** @param {string} id */
const redrive = (id) =>
  perform(async () => {
    await call("POST", url`/v1/checkouts/${id}/redrive`);
    return "Its waiting calls are being retried now, under the same keys.";
  });

/** @param {Timeline} checkout */
function why({ id, waiting }) {
  return (
    waiting &&
    notice(
      ["gateway_call", "capture_request"].includes(waiting.cause) ? "busy" : "warn",
      `${CAUSES[waiting.cause]} · for ${duration(waiting.for_ms)}`,
      waiting.detail,
      waiting.open_calls > 0 && may("admin") && button("Re-drive now", () => redrive(id), "primary"),
    )
  );
}

/** @type {(checkout: Timeline, entries: Entry[]) => Element[]} */
const waitingRefunds = ({ legs, currency }, entries) =>
  legs
    .map((leg) => ({ seller: leg.seller, amount: returned(leg, entries).waiting }))
    .filter(({ amount }) => amount > 0)
    .map(({ seller, amount }) =>
      notice(
        "busy",
        `${money(amount, currency)} of refunds for ${seller} is waiting for the gateway`,
        "It is saved, and will be paid without being sent again.",
      ),
    );

/** @type {(leg: Leg, entries: Entry[], currency: string) => Child} */
function legStatus(leg, entries, currency) {
  const { refunded, chargedBack, left } = returned(leg, entries);
  return [
    badge(leg.status),
    leg.capture && leg.capture.amount < leg.amount && h("div.quiet", {}, `reduced from ${money(leg.amount, currency)}`),
    refunded > 0 && h("div.quiet", {}, `${money(refunded, currency)} refunded`),
    chargedBack > 0 && h("div.quiet", {}, `${money(chargedBack, currency)} charged back`),
    left < (leg.capture ?? leg).amount && h("div", {}, `${money(left, currency)} left`),
  ];
}

/** @type {(checkout: Timeline, entries: Entry[]) => Child} */
function legs(checkout, entries) {
  const { currency } = checkout;
  /** @type {(part: (sold: {amount: number, fee: number, tax: number}) => number) => (leg: Leg) => string} */
  const sold = (part) => (leg) => money(part(leg.capture ?? leg), currency);
  return table(checkout.legs, [
    ["Seller", (leg) => sellerLink(leg.seller)],
    ["Status", (leg) => h("div", {}, legStatus(leg, entries, currency), legActions(checkout, leg)), "wide"],
    ["Amount", sold((leg) => leg.amount), "number"],
    ["Fee", sold((leg) => leg.fee), "number"],
    ["Tax", sold((leg) => leg.tax), "number"],
    ["Seller's share", (leg) => h("strong", {}, sold(({ amount, fee, tax }) => amount - fee - tax)(leg)), "number"],
  ]);
}

/** @param {Entry[]} entries */
function postings(entries) {
  /** @type {(entry: Entry, side: "debit" | "credit") => Element[]} */
  const amounts = (entry, side) =>
    entry.postings.map((each) => h("div.posting", {}, each[side] > 0 && money(each[side], entry.currency)));
  return table(
    entries,
    [
      ["Entry", (entry) => [h("strong", {}, words(entry.kind)), h("div.quiet", {}, entry.refund ?? entry.id)]],
      ["Account", (entry) => entry.postings.map((each) => h("div.posting", {}, code(each.account))), "wide"],
      ["Debit", (entry) => amounts(entry, "debit"), "number"],
      ["Credit", (entry) => amounts(entry, "credit"), "number"],
    ],
    h("p", {}, quiet("None. A seller is credited only once the sale is certain.")),
  );
}

/** @type {(checkout: Timeline, entries: Entry[]) => Child} */
const actions = (checkout, entries) =>
  may("checkout") && [
    !checkout.per_leg && checkout.times_out_at && button("Cancel", () => signal(checkout.id, "cancel")),
    !checkout.per_leg &&
      checkout.phase === "held" &&
      button("Capture", () => signal(checkout.id, "capture"), "primary"),
    (checkout.status === "completed" || (checkout.per_leg && checkout.legs.some((leg) => leg.status === "captured"))) &&
      button("Refund", () => refund(checkout, entries)),
  ];

/** @type {(id: string) => Promise<{entries: Entry[], failure?: unknown}>} */
const readEntries = (id) =>
  Promise.race([
    get(url`/v1/checkouts/${id}/entries`),
    new Promise((_, reject) => setTimeout(reject, ENTRIES_WAIT_MS, new Error("the ledger didn't answer in time"))),
  ]).catch((failure) => ({ entries: [], failure }));

/** @param {Place} place */
export async function checkoutPage({ id }) {
  /** @type {Timeline} */
  let checkout;
  try {
    checkout = await get(url`/v1/checkouts/${id}/timeline`);
  } catch (failure) {
    if (failure instanceof Problem && failure.status === 404) {
      return [empty("No checkout has this id", [code(id), " was never saved. Ids are case-sensitive."])];
    }
    throw failure;
  }
  const { entries, failure } = await readEntries(id);
  const funds = await pendingOfCheckout(checkout, entries);
  return [
    h("a.crumb", { href: "#/checkouts" }, "Checkouts"),
    heading(
      [money(checkout.total, checkout.currency), quiet(checkout.currency), badge(checkout.status)],
      code(checkout.id),
      actions(checkout, entries),
    ),
    h("div", {}, why(checkout), waitingRefunds(checkout, entries)),
    h(
      "div.columns",
      {},
      h(
        "div",
        {},
        section("Timeline", null, timeline(checkout, entries)),
        section("Legs", null, legs(checkout, entries)),
        funds,
        section(
          "Ledger entries",
          null,
          failure ? notice("warn", "The entries can't be read now", sentence(failure)) : postings(entries),
        ),
      ),
      section(
        "Details",
        null,
        facts({
          Shopper: checkout.shopper,
          "Payment method": code(checkout.payment_method),
          Capture: checkout.per_leg ? "Leg by leg" : words(checkout.capture),
          "Reason for compensation": checkout.reason && words(checkout.reason),
          Created: `${time(checkout.created_at)} UTC`,
          "Times out": checkout.times_out_at && `${time(checkout.times_out_at)} UTC`,
          Shard: h("a", { href: `#/cluster?shard=${checkout.shard}` }, `Shard ${checkout.shard}`),
        }),
      ),
    ),
  ];
}
