// What the shopper was charged for each leg of a checkout, and what has gone back.

/** @import { Checkout, Leg, Refund, Timeline } from "./types.js" */
import { nameOf } from "./shares.js";

/** @param {Leg} leg */
export const isDropped = (leg) => ["canceled", "declined", "reversed", "failed_later"].includes(leg.status);

/** Gives a leg whose capture failed after all a status that says so. @type {(checkout: Timeline) => Timeline} */
export function withLateFailures(checkout) {
  const failed = checkout.operations.filter((each) => each.kind === "capture" && each.failed_late);
  const legs = checkout.legs.map((leg) =>
    failed.some((each) => nameOf(each) === nameOf(leg)) ? { ...leg, status: "failed_later" } : leg,
  );
  return { ...checkout, legs };
}

/** What a sale comes to, less the legs that were dropped or reduced. For an undone one, what was ordered. @param {Checkout} checkout */
export const totalOf = ({ status, legs }) =>
  legs
    .map((leg) => (status.startsWith("compensat") ? leg.amount : isDropped(leg) ? 0 : (leg.capture ?? leg).amount))
    .reduce((sum, amount) => sum + amount, 0);

/** @param {Leg} leg */
export const leftOf = (leg) => Math.max(0, (leg.capture ?? leg).amount - (leg.refunded ?? 0) - (leg.charged_back ?? 0));

/** @param {Leg} leg */
export const isCaptured = (leg) => leg.status === "captured";

/** What a full refund would give back. @param {Checkout} checkout */
export const refundableOf = ({ legs }) => legs.filter(isCaptured).reduce((sum, leg) => sum + leftOf(leg), 0);

/** The leg's refunds that the gateway has yet to pay. @type {(leg: Leg, refunds: Refund[]) => number} */
export const waitingOf = (leg, refunds) =>
  refunds
    .filter((refund) => nameOf(refund) === nameOf(leg) && refund.status === "pending")
    .reduce((sum, refund) => sum + refund.amount, 0);
