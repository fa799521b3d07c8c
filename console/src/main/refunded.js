// What the shopper was charged for each leg of a checkout, and what has gone back.

/** @import { Checkout, Leg, Refund, Timeline } from "./types.js" */
import { get, url } from "./api.js";
import { badge, quiet, sum } from "./parts.js";
import { nameOf } from "./shares.js";

/** @typedef {[string, (each: Checkout) => Element, "number"?][]} Totals A list's columns of amount and status. */

/** @param {Leg} leg */
export const isDropped = (leg) => ["canceled", "declined", "reversed", "failed_later"].includes(leg.status);

/** Gives a leg whose capture failed after all a status that says so, and each leg what it has left. @type {(checkout: Timeline) => Timeline} */
export function withLateFailures(checkout) {
  const legs = checkout.legs.map((leg, index) => ({
    ...leg,
    status: checkout.failed_legs?.includes(index) ? "failed_later" : leg.status,
    left: checkout.refundable?.[index],
  }));
  return { ...checkout, legs };
}

/** @type {(id: string) => Promise<Timeline>} */
export const readCheckout = async (id) => withLateFailures(await get(url`/v1/checkouts/${id}/timeline`));

/** @param {Checkout} checkout */
const hasLateFailure = ({ legs }) => legs.some((leg) => leg.status === "failed_later");

/** The API's own stays `completed`, even if nothing is left of the sale. @param {Checkout} checkout */
export const statusOf = (checkout) =>
  checkout.status === "completed" && hasLateFailure(checkout) && checkout.legs.every(isDropped)
    ? "failed_later"
    : checkout.status;

/** A list doesn't tell of late failures, and each timeline does. @type {(checkouts: Checkout[]) => Promise<Totals>} */
export async function readTotals(checkouts) {
  /** @param {Checkout} each */
  const read = async (each) => (each.legs.some(isCaptured) ? readCheckout(each.id) : each);
  const all = await Promise.allSettled(checkouts.map(read));
  /** @param {Checkout} each */
  const now = (each) => {
    const result = all[checkouts.indexOf(each)];
    return result?.status === "fulfilled" ? result.value : undefined;
  };
  /** @param {Checkout | undefined} known */
  const amount = (known) => (known ? sum(totalOf(known), known.currency) : quiet("Unknown"));
  return [
    ["Amount", (each) => amount(now(each)), "number"],
    ["Status", (each) => badge(statusOf(now(each) ?? each))],
  ];
}

/** What a sale comes to, less the legs that were dropped or reduced. For an undone one, what was ordered. @param {Checkout} checkout */
export const totalOf = ({ status, legs }) =>
  legs
    .map((leg) => (status.startsWith("compensat") ? leg.amount : isDropped(leg) ? 0 : (leg.capture ?? leg).amount))
    .reduce((sum, amount) => sum + amount, 0);

/** Until every node runs 0.6, it is only the most that can be left: a chargeback takes nothing from a source. @param {Leg} leg */
export function leftOf(leg) {
  const { amount, card_amount = amount } = leg.capture ?? leg;
  const unrefunded = amount - (leg.refunded ?? 0);
  return leg.left ?? Math.max(unrefunded - (leg.charged_back ?? 0), Math.min(unrefunded, amount - card_amount));
}

/** @param {Leg} leg */
export const isCaptured = (leg) => leg.status === "captured";

/** What a full refund would give back. @param {Checkout} checkout */
export const refundableOf = ({ legs }) => legs.filter(isCaptured).reduce((sum, leg) => sum + leftOf(leg), 0);

/** The leg's refunds that the gateway has yet to pay. @type {(leg: Leg, refunds: Refund[]) => number} */
export const waitingOf = (leg, refunds) =>
  refunds
    .filter((refund) => nameOf(refund) === nameOf(leg) && refund.status === "pending")
    .reduce((sum, refund) => sum + refund.amount, 0);
