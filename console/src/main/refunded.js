// What has gone back to the shopper from each leg of a checkout.

/** @import { Leg, Refund } from "./types.js" */

/** @param {Leg} leg */
export const leftOf = (leg) => Math.max(0, (leg.capture ?? leg).amount - (leg.refunded ?? 0) - (leg.charged_back ?? 0));

/** The leg's refunds that the gateway has yet to pay. @type {(leg: Leg, refunds: Refund[]) => number} */
export const waitingOf = (leg, refunds) =>
  refunds
    .filter((refund) => refund.seller === leg.seller && refund.status === "pending")
    .reduce((sum, refund) => sum + refund.amount, 0);
