// What has gone back to the shopper from each leg of a checkout, as its ledger entries show.

/** @import { Entry, Leg } from "./types.js" */

/** @type {(entry: Entry, account: string) => number} */
const credited = (entry, account) =>
  entry.postings.reduce((sum, each) => sum + (each.account === account ? each.credit - each.debit : 0), 0);

/** @type {(leg: Leg, entries: Entry[]) => {refunded: number, waiting: number, chargedBack: number, left: number}} */
export function returned(leg, entries) {
  /** @type {(prefix: string, account: string) => number} */
  const total = (prefix, account) =>
    entries
      .filter((entry) => entry.seller === leg.seller && entry.kind.startsWith(prefix))
      .reduce((sum, entry) => sum + credited(entry, account), 0);
  const refunded = total("refund_", "gateway:clearing");
  const waiting = total("refund_", "platform:refunds_due");
  const chargedBack = total("chargeback", "gateway:clearing");
  return {
    refunded,
    waiting,
    chargedBack,
    left: Math.max(0, (leg.capture ?? leg).amount - refunded - waiting - chargedBack),
  };
}
