/** @import { Child } from "../dom.js" */
/** @import { Entry, Leg, Place, Refund, Timeline } from "../types.js" */
import { may, refund, refundAll, signal } from "../actions.js";
import { Problem, call, get, session, url } from "../api.js";
import { hidesUndoing } from "../cancels.js";
import { h } from "../dom.js";
import { codeOf, duration, money, sentence, time, words } from "../format.js";
import { legActions, sharedCaptureNotice } from "../legs.js";
import { badge, button, code, facts, heading, name, notice, quiet, section, table } from "../parts.js";
import { isDropped, leftOf, readCheckout, refundableOf, statusOf, totalOf, waitingOf } from "../refunded.js";
import { nameOf, partyLink, tenders } from "../shares.js";
import { perform } from "../toasts.js";
import { CAUSES } from "./checkouts.js";
import { pendingOfCheckout } from "./pending.js";
import { labels, readRefunds, refundsSection } from "./refunds.js";
import { searchPage } from "./search.js";
import { timeline } from "./timeline.js";

/** The page mustn't wait for the ledger: a silent one may be why the checkout is stuck. */
const ENTRIES_WAIT_MS = 1500;

/** @param {string} id */
const redrive = (id) =>
  perform(`Re-drive checkout ${id}`, async () => {
    await call("POST", url`/v1/checkouts/${id}/redrive`);
    return "Its waiting calls are being retried now, under the same keys.";
  });

/** @param {Timeline} checkout */
function why({ id, waiting, action }) {
  return (
    waiting &&
    notice(
      ["gateway_call", "capture_request", "shopper", "payment_method"].includes(waiting.cause) ? "busy" : "warn",
      `${CAUSES[waiting.cause]} · for ${duration(waiting.for_ms)}`,
      action
        ? [
            waiting.detail,
            " ",
            h("a", { href: action.url, rel: "noreferrer" }, "Open the challenge"),
            ` before ${time(action.expires_at)} UTC.`,
          ]
        : waiting.detail,
      waiting.open_calls > 0 && may("admin") && button("Re-drive now", () => redrive(id), "primary"),
    )
  );
}

/** @type {(checkout: Timeline, refunds: Refund[]) => Element[]} */
const waitingRefunds = ({ legs, currency }, refunds) =>
  legs
    .map((leg) => ({ seller: nameOf(leg), amount: waitingOf(leg, refunds) }))
    .filter(({ amount }) => amount > 0)
    .map(({ seller, amount }) =>
      notice(
        "busy",
        `${money(amount, currency)} of refunds for ${seller} is waiting for the gateway`,
        "It is saved, and will be paid without being sent again.",
      ),
    );

/** @type {(leg: Leg, refunds: Refund[], currency: string) => Child} */
function legStatus(leg, refunds, currency) {
  const refunded = (leg.refunded ?? 0) - waitingOf(leg, refunds);
  const chargedBack = leg.charged_back ?? 0;
  const left = leftOf(leg);
  return [
    badge(leg.status),
    leg.decline_code && h("div", {}, code(leg.decline_code)),
    leg.capture && leg.capture.amount < leg.amount && h("div.quiet", {}, `reduced from ${money(leg.amount, currency)}`),
    refunded > 0 && h("div.quiet", {}, `${money(refunded, currency)} refunded`),
    chargedBack > 0 && h("div.quiet", {}, `${money(chargedBack, currency)} charged back`),
    leg.status === "captured" && left < (leg.capture ?? leg).amount && h("div", {}, `${money(left, currency)} left`),
  ];
}

/** @type {(checkout: Timeline, refunds: Refund[]) => Child} */
function legs(checkout, refunds) {
  const { currency } = checkout;
  /** @type {(part: (sold: {amount: number, fee: number, tax: number}) => number) => (leg: Leg) => string} */
  const sold = (part) => (leg) => money(part(leg.capture ?? leg), currency);
  return table(checkout.legs, [
    ["Seller", (leg) => partyLink(leg, currency)],
    ["Status", (leg) => h("div", {}, legStatus(leg, refunds, currency), legActions(checkout, leg)), "wide"],
    ["Amount", (leg) => [sold(({ amount }) => amount)(leg), tenders(leg.capture ?? leg, currency)], "number"],
    ["Fee", sold((leg) => leg.fee), "number"],
    ["Tax", sold((leg) => leg.tax), "number"],
    [
      "Seller's share",
      (leg) =>
        isDropped(leg) || leg.platform
          ? quiet("None")
          : h("strong", {}, sold(({ amount, fee, tax }) => amount - fee - tax)(leg)),
      "number",
    ],
  ]);
}

/** @type {(checkout: Timeline) => Child} */
const attempts = (checkout) =>
  checkout.attempts &&
  section(
    "Payment attempts",
    null,
    table(checkout.attempts, [
      ["Attempt", ({ number }) => String(number)],
      ["Status", ({ status }) => badge(status)],
      ["Payment method", ({ payment_method }) => payment_method && code(payment_method)],
      ["Gateway", ({ gateway }) => name(gateway)],
      ["Decline code", ({ decline_code }) => decline_code && code(decline_code), "wide"],
    ]),
  );

/** @param {Entry[]} entries */
function postings(entries) {
  /** @param {Entry} entry */
  const lines = ({ postings, currency }) =>
    postings.map(({ account, debit, credit }) =>
      h(
        "div.posting",
        {},
        code(account),
        h("span.number", {}, money(debit || credit, currency)),
        quiet(debit ? "debit" : "credit"),
      ),
    );
  return table(
    entries,
    [
      ["Entry", (entry) => [h("strong", {}, words(entry.kind)), h("div.quiet", {}, name(entry.refund ?? entry.id))]],
      ["Postings", lines, "wide"],
    ],
    h("p", {}, quiet("None. A seller is credited only once the sale is certain.")),
  );
}

/** @type {(checkout: Timeline, refunds: Refund[]) => Child} */
const actions = (checkout, refunds) =>
  (may("checkout") || may("support")) && [
    !checkout.per_leg && checkout.times_out_at && button("Cancel", () => signal(checkout, "cancel")),
    !checkout.per_leg &&
      checkout.phase === "held" &&
      may("checkout") &&
      button("Capture", () => signal(checkout, "capture"), "primary"),
    (checkout.status === "completed" || (checkout.per_leg && checkout.legs.some((leg) => leg.status === "captured"))) &&
      refundableOf(checkout) > 0 &&
      h(
        "div.actions",
        {},
        button("Give back all", () => refundAll(checkout, refunds)),
        button("Refund", () => refund(checkout, refunds)),
      ),
  ];

/** @type {(id: string) => Promise<{entries: Entry[], failure?: unknown}>} */
const readEntries = (id) =>
  Promise.race([
    get(url`/v1/checkouts/${id}/entries`),
    new Promise((_, reject) => setTimeout(reject, ENTRIES_WAIT_MS, new Error("the ledger didn't answer in time"))),
  ]).catch((failure) => ({ entries: [], failure }));

/** @param {Place} place */
export async function checkoutPage({ id, query }) {
  /** @type {Timeline} */
  let checkout;
  try {
    checkout = await readCheckout(id);
  } catch (failure) {
    if (failure instanceof Problem && failure.status === 404) {
      const mayBeLost = failure.code === "maybe_lost";
      return [
        ...(mayBeLost
          ? [notice("warn", "A restore may have lost this checkout", "Ask the gateway whether it was charged.")]
          : []),
        ...(await searchPage(id, query)),
      ];
    }
    throw failure;
  }
  const seesLedger = session.scope !== "support";
  const [{ entries, failure }, list] = await Promise.all([
    seesLedger ? readEntries(id) : { entries: [], failure: undefined },
    readRefunds(id),
  ]);
  const funds = await pendingOfCheckout(checkout, entries);
  return [
    h("a.crumb", { href: "#/checkouts" }, "Checkouts"),
    heading(
      [money(totalOf(checkout), checkout.currency), quiet(codeOf(checkout.currency)), badge(statusOf(checkout))],
      code(checkout.id),
      actions(checkout, list.refunds),
    ),
    h(
      "div",
      {},
      hidesUndoing(checkout) &&
        notice(
          "busy",
          "This checkout is being undone",
          "That is saved. Its status changes once the gateway has answered.",
        ),
      why(checkout),
      sharedCaptureNotice(checkout),
      waitingRefunds(checkout, list.refunds),
    ),
    section("Legs", null, legs(checkout, list.refunds)),
    h("div", {}, attempts(checkout), refundsSection(checkout, list), funds),
    h(
      "div.columns",
      {},
      section("Timeline", null, timeline(checkout, entries)),
      section(
        "Details",
        null,
        facts({
          Shopper: h("a", { href: url`#/checkouts?find=${checkout.shopper}` }, checkout.shopper),
          "Payment method": !checkout.attempts && checkout.payment_method && code(checkout.payment_method),
          Gateway: checkout.gateway && name(checkout.gateway),
          "Failed over from": checkout.abandoned_gateways.length > 0 && [
            checkout.abandoned_gateways.join(", "),
            h("div.quiet", {}, "A hold there is never captured, and is voided if it shows up."),
          ],
          "Made by": checkout.actor ? `${checkout.actor}, with the key ${checkout.key}` : checkout.key,
          Ordered: totalOf(checkout) !== checkout.total && money(checkout.total, checkout.currency),
          Capture: checkout.per_leg ? "Leg by leg" : words(checkout.capture),
          "Reason for compensation": checkout.reason && words(checkout.reason),
          "Decline code": checkout.decline_code && code(checkout.decline_code),
          Metadata: labels(checkout.metadata),
          Created: `${time(checkout.created_at)} UTC`,
          "Times out": checkout.times_out_at && `${time(checkout.times_out_at)} UTC`,
          Shard: seesLedger && h("a", { href: `#/cluster?shard=${checkout.shard}` }, `Shard ${checkout.shard}`),
        }),
      ),
    ),
    seesLedger &&
      section(
        "Ledger entries",
        null,
        failure ? notice("warn", "The entries can't be read now", sentence(failure)) : postings(entries),
      ),
  ];
}
