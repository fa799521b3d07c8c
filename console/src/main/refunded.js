// What the shopper was charged for each leg of a checkout, and what has gone back.

/** @import { Checkout, Leg, Refund, Timeline } from "./types.js" */
import { get, url } from "./api.js";
import { quiet, sum } from "./parts.js";
import { nameOf } from "./shares.js";

/** @param {Leg} leg */
export const isDropped = (leg) => ["canceled", "declined", "reversed", "failed_later"].includes(leg.status);

/** Gives a leg whose capture failed after all a status that says so, and each leg what it has left. @type {(checkout: Timeline) => Timeline} */
export function withLateFailures(checkout) {
  const failed = checkout.operations.filter((each) => each.kind === "capture" && each.failed_late);
  const legs = checkout.legs.map((leg, index) => ({
    ...leg,
    status: failed.some((each) => nameOf(each) === nameOf(leg)) ? "failed_later" : leg.status,
    left: checkout.refundable?.[index],
  }));
  return { ...checkout, legs };
}

/** A list doesn't tell of late failures, and each timeline does. @type {(checkouts: Checkout[]) => Promise<(each: Checkout) => Element>} */
export async function readTotals(checkouts) {
  /** @param {Checkout} each */
  const read = async (each) =>
    each.legs.some(isCaptured) ? withLateFailures(await get(url`/v1/checkouts/${each.id}/timeline`)) : each;
  const all = await Promise.allSettled(checkouts.map(read));
  return (each) => {
    const now = all[checkouts.indexOf(each)];
    return now?.status === "fulfilled" ? sum(totalOf(now.value), each.currency) : quiet("Unknown");
  };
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
