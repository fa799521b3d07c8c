// What the gateway did by itself, long after a payment.

/** @import { Effect } from "../dialog.js" */
/** @import { Checkout, LateFact, Paged, Place } from "../types.js" */
import { may } from "../actions.js";
import { atMost, spelledOut } from "../amounts.js";
import { Problem, call, get, lookUp, search, url } from "../api.js";
import { ask } from "../dialog.js";
import { h } from "../dom.js";
import { money, time, words } from "../format.js";
import {
  button,
  checkoutLink,
  code,
  empty,
  filterField,
  filters,
  heading,
  pager,
  quiet,
  sum,
  table,
} from "../parts.js";
import { checkShares, readLegPreview } from "../preview.js";
import { nameOf, partyLink, shareFields, sharesIn } from "../shares.js";

/** @type {Record<string, string>} */
const NAMES = {
  chargeback: "Chargeback",
  chargeback_reversal: "Dispute won",
  payout_return: "Payout returned",
  payout_failure: "Payout failed",
  capture_failure: "Capture failed",
  refund_failure: "Refund failed",
  fee: "Gateway's fee",
  fee_reversal: "Fee returned",
  bank_transfer: "Bank transfer",
};

/** @param {LateFact} fact */
const concerns = ({ type, checkout, refund, payout, parent = "" }) => [
  checkout && checkoutLink(checkout),
  refund && h("div.quiet", {}, `Refund ${refund}`),
  type.startsWith("payout_") && h("a.id", { href: url`#/checkouts?find=${parent}` }, payout ?? parent),
];

const MAX_PAGES = 5;

/** A fact that several legs share is shown once for each. @type {(fact: LateFact) => Promise<LateFact[]>} */
async function byLeg(fact) {
  /** @type {Pick<LateFact, "legs">} */
  const { legs } =
    fact.legs && fact.type === "chargeback" ? await get(url`/v1/late-facts/${fact.id}/shares`).catch(() => fact) : fact;
  return legs?.map((leg) => ({ ...fact, ...leg })) ?? [fact];
}

/** @param {LateFact} chargeback */
const allocationOf = (chargeback) =>
  url`/v1/late-facts/${chargeback.id}/allocation` + (chargeback.legs ? search({ seller: nameOf(chargeback) }) : "");

/** The facts from this one on, oldest first, or none if it is too far back. @type {(id: string, seller?: string) => Promise<LateFact[]>} */
async function readSince(id, seller) {
  /** @type {LateFact[]} */
  const newer = [];
  /** @type {string | undefined} */
  let after;
  let pagesLeft = MAX_PAGES;
  do {
    /** @type {Paged & {late_facts: LateFact[]}} */
    const page = await get(`/v1/late-facts${search({ order: "newest", seller, after, limit: "100" })}`);
    newer.push(...page.late_facts);
    after = page.next;
  } while (after && --pagesLeft > 0 && !newer.some((fact) => fact.id === id));
  return newer.slice(0, newer.findIndex((fact) => fact.id === id) + 1).reverse();
}

/** Undefined if it is too far back. @param {string} id */
export const findLateFact = async (id) => (await readSince(id))[0];

/** The facts about its capture from itself on. @param {LateFact} chargeback */
async function factsSince(chargeback) {
  const { id, checkout, parent, legs, seller } = chargeback;
  const all = await readSince(id, legs ? undefined : seller);
  const since = all.filter((fact) => fact.checkout === checkout && fact.parent === parent);
  return (await Promise.all(since.map(byLeg))).flat().filter((fact) => nameOf(fact) === nameOf(chargeback));
}

/** A win names only its capture, so its amount tells whose it is. @param {LateFact} chargeback @param {LateFact[]} facts */
function isWon({ amount }, facts) {
  let open = 0;
  return facts
    .filter((fact) => fact.amount === amount && fact.type.startsWith("chargeback"))
    .some((fact) => (open += fact.type === "chargeback" ? 1 : -1) === 0);
}

/** @type {(chargeback: LateFact) => Promise<{fee: number, tax: number, platform_share: number} | undefined>} */
const readAllocation = (chargeback) => lookUp(allocationOf(chargeback));

/** Why its cost can't be taken over, or empty. @param {LateFact} chargeback */
async function whySettled(chargeback) {
  const { checkout = "", currency } = chargeback;
  const [moved, { legs }, facts] = await Promise.all([
    readAllocation(chargeback),
    /** @type {Promise<Checkout>} */ (get(url`/v1/checkouts/${checkout}`)),
    factsSince(chargeback),
  ]);
  if (isWon(chargeback, facts)) {
    return "Won";
  }
  const leg = legs.find((each) => nameOf(each) === nameOf(chargeback));
  if (!leg?.charged_back) {
    return facts.some((fact) => fact.type === "chargeback_reversal") ? "Won" : "The seller bears nothing";
  }
  if (moved) {
    return `${money(moved.fee + moved.tax + moved.platform_share, currency)} was taken over`;
  }
  return (leg.refunded ?? 0) >= (leg.capture ?? leg).amount ? "The seller bears nothing" : "";
}

/** @param {LateFact} fact */
async function withCost(fact) {
  const settled = fact.type === "chargeback" && (await whySettled(fact).catch(() => "Unknown"));
  return { ...fact, cost: settled === "" ? may("adjustments") && button("Take over", () => allocate(fact)) : settled };
}

/** @type {(chargeback: LateFact, stated: ReturnType<typeof sharesIn>) => Effect} */
function takeOverEffect(chargeback, { amounts, total, text }) {
  const { checkout = "", amount, currency } = chargeback;
  if (total === 0) {
    throw new Error("give at least one amount for the platform to bear");
  }
  return {
    sum: spelledOut(atMost(total, amount, currency), currency),
    text: `is credited to ${nameOf(chargeback)}.${text}`,
    verb: `Credit ${money(total, currency)}`,
    check: async () => {
      const leg = await readLegPreview(checkout, nameOf(chargeback));
      checkShares(leg, amounts, currency);
      atMost(total, leg?.charged_to_seller ?? total, currency);
    },
  };
}

/** @param {LateFact} chargeback */
function allocate(chargeback) {
  const { amount, currency } = chargeback;
  let isInDoubt = false;
  ask(
    {
      title: `Take over a chargeback of ${money(amount, currency)}`,
      lead: "The platform bears what you give here, in the seller's place. That can be done once, and a won dispute undoes it.",
      fields: shareFields(),
      effect: (field) => takeOverEffect(chargeback, sharesIn(field, currency)),
    },
    async (field) => {
      // If its own lost request was made, a repeat gets that one's answer.
      const settled = isInDoubt && (await readAllocation(chargeback)) ? "" : await whySettled(chargeback);
      if (settled) {
        throw new Error(`nothing was taken over, since this chargeback has changed. ${settled}`);
      }
      try {
        await call("PUT", allocationOf(chargeback), sharesIn(field, currency).amounts);
      } catch (failure) {
        if (failure instanceof Problem && (failure.status === 0 || (failure.status >= 500 && failure.status !== 503))) {
          isInDoubt = true;
          throw new Error(`${failure.message}. This take-over may have gone through; sending it again is safe`);
        }
        throw failure;
      }
      return `The platform bears that in place of ${nameOf(chargeback)}.`;
    },
  );
}

/** @param {Place} place */
export async function chargebacksPage({ query }) {
  const [type, seller] = [query.get("type"), query.get("seller")];
  /** @type {Paged & {late_facts: LateFact[]}} */
  const page = await get(
    `/v1/late-facts${search({ order: "newest", type, seller, limit: "25", after: query.get("after") })}`,
  );
  return [
    heading(
      "Chargebacks",
      "With returned payouts, late failures and fees: all that the gateway did by itself, newest first.",
    ),
    filters(
      ["type", "seller"],
      h(
        "label.field",
        {},
        "What",
        h(
          "select",
          { name: "type" },
          Object.entries({ "": "Everything", ...NAMES }).map(([value, label]) =>
            h("option", { value, selected: value === type }, label),
          ),
        ),
      ),
      filterField("Seller", "seller", seller),
    ),
    table(
      await Promise.all(
        (await Promise.all(page.late_facts.map(byLeg)))
          .flat()
          .filter((fact) => !seller || fact.seller === seller)
          .map(withCost),
      ),
      [
        ["Amount", (each) => sum(each.amount, each.currency), "number"],
        ["What", (each) => [NAMES[each.type] ?? words(each.type), h("div.quiet", {}, code(each.gateway_operation))]],
        ["Seller", (each) => partyLink(each, each.currency)],
        ["For", concerns, "wide"],
        ["Booked (UTC)", (each) => quiet(time(each.booked_at)), "number"],
        ["Cost", (each) => each.cost],
      ],
      type || seller
        ? empty("Nothing matches", page.next ? "The next page looks further back." : "Try another filter.")
        : empty("Nothing has come back", "Each is booked by itself as soon as the gateway tells of it."),
    ),
    pager(page, query),
  ];
}
