// Who would get a refund, and how much of a leg's fee and tax is left. Only the checkout's shard can work that out.

/** @import { Funded, Party } from "./types.js" */
import { atMost } from "./amounts.js";
import { get, search, url } from "./api.js";
import { listed, nameOf, partsOf } from "./shares.js";

/** @typedef {Party & Funded & {amount: number, fee_left: number, tax_left: number, charged_to_seller: number}} LegPreview */

/** Undefined if it can't be read, as during an upgrade. @type {(checkout: string, amount?: number) => Promise<LegPreview[] | undefined>} */
export const readPreview = (checkout, amount) =>
  get(url`/v1/checkouts/${checkout}/refund-preview` + search({ amount: amount?.toString() })).then(
    (preview) => /** @type {{legs: LegPreview[]}} */ (preview).legs,
    () => undefined,
  );

/** @type {(checkout: string, party: string, amount?: number) => Promise<LegPreview | undefined>} */
export const readLegPreview = async (checkout, party, amount) =>
  (await readPreview(checkout, amount))?.find((leg) => nameOf(leg) === party);

/** Throws if the leg lacks the fee or the tax. @type {(leg: LegPreview | undefined, stated: Record<string, number>, currency: string) => void} */
export function checkShares(leg, { fee = 0, tax = 0 }, currency) {
  if (leg) {
    atMost(fee, leg.fee_left, currency, "fee");
    atMost(tax, leg.tax_left, currency, "tax");
  }
}

/** As the end of a sentence, or empty if only the card gets anything. @type {(legs: LegPreview[] | undefined, currency: string) => string} */
export function recipients(legs, currency) {
  if (!legs) {
    return "goes back to those who paid. Their shares can't be read now.";
  }
  const parts = partsOf(legs);
  if (parts.length > 1) {
    return `is divided: ${listed(parts, currency)}.`;
  }
  return legs.some((leg) => leg.funding) ? `goes back to ${parts[0]?.source}, and nothing to the card.` : "";
}
