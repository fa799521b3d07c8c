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

/**
 * Who pays or gets some of these legs' money, as a sentence. It is empty if that is the card alone.
 *
 * @type {(legs: (Funded & {amount: number, charged_back?: number})[], amount: number, currency: string) => string}
 */
export function division(legs, amount, currency) {
  const whole = legs.reduce((all, leg) => all + leg.amount, 0);
  const parts = new Map([
    ["the card", legs.reduce((all, leg) => all + (leg.funding ? (leg.card_amount ?? 0) : leg.amount), 0)],
  ]);
  for (const share of legs.flatMap((leg) => leg.funding ?? [])) {
    parts.set(share.source, (parts.get(share.source) ?? 0) + share.amount);
  }
  if (parts.size === 1) {
    return "";
  }
  if (legs.some((leg) => leg.charged_back)) {
    return `goes back to those of ${[...parts.keys()].join(" and ")} that have something left. What was charged back comes off the card's part.`;
  }
  // What a part gives each depends on the leg's earlier refunds and chargebacks, so no figure is guessed.
  return amount === whole
    ? `is divided: ${[...parts].map(([who, part]) => `${who} ${money(part, currency)}`).join(", ")}.`
    : `is divided between ${[...parts.keys()].join(" and ")}. The card's part of the whole ${money(whole, currency)} is ${money(parts.get("the card") ?? 0, currency)}.`;
}

const SHARES = [
  { field: "fee", label: "Fee to give back", words: "of the fee goes back" },
  { field: "tax", label: "Tax to give back", words: "of the tax goes back" },
  { field: "platform_share", label: "Borne by the platform", words: "is borne by the platform" },
];

export const shareFields = () => SHARES.map(({ field, label }) => input(`${label} (optional)`, field, "", false));

/** Those that are filled in, for a request and in words. @type {(typed: Field, currency: string) => {amounts: Record<string, number>, text: string}} */
export function sharesIn(typed, currency) {
  const given = SHARES.filter(({ field }) => typed(field).trim()).map((share) => ({
    ...share,
    amount: minorUnits(typed(share.field), currency, 0),
  }));
  return {
    amounts: Object.fromEntries(given.map(({ field, amount }) => [field, amount])),
    text: given.map(({ amount, words }) => ` ${money(amount, currency)} ${words}.`).join(""),
  };
}
