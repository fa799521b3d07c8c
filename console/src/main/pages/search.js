/** @import { Child } from "../dom.js" */
/** @import { Checkout, Paged, Transfer } from "../types.js" */
import { get, lookUp, search, session, url } from "../api.js";
import { h } from "../dom.js";
import { money, sentence, time } from "../format.js";
import {
  badge,
  checkoutLink,
  code,
  empty,
  heading,
  name,
  notice,
  pager,
  quiet,
  section,
  sellerLink,
  sum,
  table,
} from "../parts.js";
import { readTotals, waitingOf } from "../refunded.js";
import { readRefunds } from "./refunds.js";

/** @typedef {Paged & {checkouts: Checkout[], complete: boolean}} Found */

const ID = /^[A-Za-z0-9][\w.-]{0,63}$/;

/** @type {(parameters: Record<string, string | null>) => Promise<Found>} */
const find = (parameters) => get(`/v1/search/checkouts${search(parameters)}`);

/** Where the box at the top leads. A shopper may have the id of another's checkout. @param {string} term */
export async function placeOf(term) {
  const isShopper =
    ID.test(term) &&
    (await find({ shopper: term }).then(
      ({ checkouts }) => checkouts.length > 0,
      () => false,
    ));
  return isShopper ? url`#/checkouts?find=${term}` : url`#/checkouts/${term}`;
}

/** @param {(Transfer & {seller: string})[]} payouts */
const payoutTable = (payouts) =>
  table(payouts, [
    ["Amount", (each) => sum(each.amount, each.currency), "number"],
    ["Status", (each) => badge(each.status)],
    ["Payout", (each) => name(each.id), "wide"],
    ["Seller", (each) => sellerLink(each.seller, each.currency)],
    ["Came back", (each) => each.returned_amount !== undefined && money(each.returned_amount, each.currency), "number"],
    ["Created (UTC)", (each) => quiet(time(each.created_at)), "number"],
  ]);

/** A checkout's own sum includes the refunds that the gateway has yet to pay. @type {(checkouts: Checkout[]) => Promise<(each: Checkout) => Child>} */
async function readRefunded(checkouts) {
  const lists = await Promise.all(checkouts.map(({ id, refunded }) => (refunded ? readRefunds(id) : undefined)));
  return (each) => {
    const { refunded = 0, currency, legs } = each;
    const list = lists[checkouts.indexOf(each)];
    if (!list || list.failure || list.more) {
      return list && [money(refunded, currency), h("div.quiet", {}, "Some of it may wait for the gateway")];
    }
    const waiting = legs.reduce((all, leg) => all + waitingOf(leg, list.refunds), 0);
    return [
      money(Math.max(0, refunded - waiting), currency),
      waiting > 0 && h("div.quiet", {}, `${money(waiting, currency)} waits for the gateway`),
    ];
  };
}

/** What the ledger has under this id. A look-up that fails is told, since it proves nothing. @type {(term: string) => Promise<Element[]>} */
async function inLedger(term) {
  /** @type {[Promise<{payouts: (Transfer & {seller: string})[]}>, Promise<{balances: unknown[]} | undefined> | undefined, unknown]} */
  const reads = [
    get(`/v1/search/payouts${search({ gateway_operation: term })}`),
    ID.test(term) ? lookUp(url`/v1/sellers/${term}/balances`) : undefined,
    ID.test(term) && lookUp(url`/v1/payout-runs/${term}`),
  ];
  try {
    const [{ payouts }, seller, run] = await Promise.all(reads);
    return [
      payouts.length > 0 && section("Payouts", null, payoutTable(payouts)),
      Boolean(seller?.balances.length) && notice("busy", "A seller has this id", sellerLink(term, undefined)),
      Boolean(run) && notice("busy", "A payout run has this id", h("a.id", { href: url`#/payouts/${term}` }, term)),
    ].filter((each) => each !== false);
  } catch (failure) {
    return [notice("warn", "Payouts and sellers can't be searched now", sentence(failure))];
  }
}

/** @param {boolean} seesLedger */
const nothingFound = (seesLedger) =>
  empty(
    "Nothing was found",
    (seesLedger
      ? "The search takes the id of a checkout, shopper, seller or run, and the gateway's id of a payment, payout or return. "
      : "With this key, the search takes the id of a checkout or shopper, and the gateway's id of a checkout's operation. ") +
      "Ids are case-sensitive.",
  );

/** The checkouts of a shopper, or else that of an operation at the gateway. @type {(term: string, query: URLSearchParams) => Promise<Element[]>} */
export async function searchPage(term, query) {
  const ofShopper = ID.test(term) && (await find({ shopper: term, after: query.get("after") }));
  const found =
    ofShopper && (ofShopper.checkouts.length > 0 || query.has("after"))
      ? ofShopper
      : await find({ gateway_operation: term });
  const isCheckoutToo =
    found === ofShopper &&
    (await get(url`/v1/checkouts/${term}`).then(
      () => true,
      () => false,
    ));
  const seesLedger = session.scope !== "support";
  const others = seesLedger ? await inLedger(term) : [];
  const shown = table(
    found.checkouts,
    [
      ...(await readTotals(found.checkouts)),
      ["Checkout", (each) => [checkoutLink(each.id), each.decline_code && quiet(` ${each.decline_code}`)], "wide"],
      ["Shopper", (each) => name(each.shopper)],
      ["Refunded", await readRefunded(found.checkouts), "number"],
      ["Created (UTC)", (each) => quiet(time(each.created_at)), "number"],
    ],
    others.length === 0 && nothingFound(seesLedger),
  );
  return [
    heading("Search", code(term)),
    ...(found.complete ? [] : [notice("warn", "The index is behind", "Recent checkouts may be missing.")]),
    ...(isCheckoutToo
      ? [notice("busy", "These are the shopper's checkouts", ["There is also the checkout ", checkoutLink(term), "."])]
      : []),
    ...others,
    shown,
    pager(found, query),
  ];
}
