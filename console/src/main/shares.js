// Who pays a leg beside the card, and who bears what goes back.

/** @import { Field } from "./dialog.js" */

/** @import { Funded, Party } from "./types.js" */
import { minorUnits } from "./amounts.js";
import { input } from "./dialog.js";
import { h } from "./dom.js";
import { money } from "./format.js";
import { name, quiet, sellerLink } from "./parts.js";

/** The calls about one leg take either name. @param {Party} party */
export const nameOf = ({ seller, platform }) => seller ?? platform ?? "";

/** @type {(party: Party, currency: string | undefined) => Element | string | undefined} */
export const partyLink = ({ seller, platform }, currency) =>
  platform ? h("span", {}, name(platform), quiet(" (platform)")) : seller && sellerLink(seller, currency);

/** @type {(funded: Funded, currency: string) => Element | undefined} */
export const tenders = ({ funding, card_amount }, currency) =>
  funding &&
  h(
    "div",
    {},
    [...(card_amount ? [{ source: "card", amount: card_amount }] : []), ...funding].map(({ source, amount }) =>
      h("div.quiet", {}, `${source} ${money(amount, currency)}`),
    ),
  );

/** @typedef {{source: string, amount: number}} Part */

/** Of the card and each source that has any of these legs' money. @type {(legs: (Funded & {amount: number})[]) => Part[]} */
export function partsOf(legs) {
  const parts = new Map([
    ["the card", legs.reduce((all, leg) => all + (leg.funding ? (leg.card_amount ?? 0) : leg.amount), 0)],
  ]);
  for (const share of legs.flatMap((leg) => leg.funding ?? [])) {
    parts.set(share.source, (parts.get(share.source) ?? 0) + share.amount);
  }
  return [...parts].map(([source, amount]) => ({ source, amount })).filter(({ amount }) => amount > 0);
}

/** @type {(parts: Part[], currency: string) => string} */
export const listed = (parts, currency) =>
  parts.map(({ source, amount }) => `${source} ${money(amount, currency)}`).join(", ");

/**
 * Who pays some of these legs' money, as a sentence. It is empty if that is the card alone.
 *
 * @type {(legs: (Funded & {amount: number})[], amount: number, currency: string) => string}
 */
export function division(legs, amount, currency) {
  const parts = partsOf(legs);
  const whole = legs.reduce((all, leg) => all + leg.amount, 0);
  if (parts.length === 1) {
    return legs.some((leg) => leg.funding) ? `is all the part of ${parts[0]?.source}. The card has none.` : "";
  }
  return amount === whole
    ? `is divided: ${listed(parts, currency)}.`
    : `is divided in proportion to the whole, which is: ${listed(parts, currency)}.`;
}

const SHARES = [
  { field: "fee", label: "Fee to give back", words: "of the fee goes back" },
  { field: "tax", label: "Tax to give back", words: "of the tax goes back" },
  { field: "platform_share", label: "Borne by the platform", words: "is borne by the platform" },
];

export const shareFields = () => SHARES.map(({ field, label }) => input(`${label} (optional)`, field, "", false));

/** A sentence for each that a request states. @type {(request: Record<string, number>, currency: string) => string} */
export const sharesText = (request, currency) =>
  SHARES.map(({ field, words }) =>
    request[field] === undefined ? "" : ` ${money(request[field], currency)} ${words}.`,
  ).join("");

/** Those that are filled in, for a request and in words. @type {(typed: Field, currency: string) => {amounts: Record<string, number>, total: number, text: string}} */
export function sharesIn(typed, currency) {
  const given = SHARES.filter(({ field }) => typed(field).trim()).map((share) => ({
    ...share,
    amount: minorUnits(typed(share.field), currency, 0),
  }));
  const amounts = Object.fromEntries(given.map(({ field, amount }) => [field, amount]));
  return {
    amounts,
    total: given.reduce((all, { amount }) => all + amount, 0),
    text: sharesText(amounts, currency),
  };
}
