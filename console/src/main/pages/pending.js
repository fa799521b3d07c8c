// What isn't payable yet, and who is in debt.

/** @import { Child } from "../dom.js" */
/** @import { Debt, Entry, Funds, Leg, Paged, Place, Statement, Timeline } from "../types.js" */
import { may } from "../actions.js";
import { spelledOut } from "../amounts.js";
import { call, get, search, url } from "../api.js";
import { ask, askOnceRead } from "../dialog.js";
import { money, time } from "../format.js";
import { badge, button, checkoutLink, empty, pager, quiet, section, sellerLink, sum, table } from "../parts.js";

const PAGE_ROWS = "25";

/** Empty if the seller's latest entries have none. @type {(released: Funds) => Promise<string>} */
async function heldOf({ checkout, seller, currency }) {
  /** @type {Statement} */
  const { entries } = await get(url`/v1/sellers/${seller}/statement?currency=${currency}&order=newest&limit=100`);
  const held = entries.find((line) => line.kind === "reserve_held" && line.for_checkout === checkout);
  return held ? ` ${money(-BigInt(held.payable_change), currency)} of it went to the reserve.` : "";
}

/** @param {Funds} funds */
function whereTo({ seller, amount, currency, to_reserve }) {
  if (to_reserve === undefined) {
    return "A reserve, if the seller has one, takes its share.";
  }
  const payable = `${money(amount - to_reserve, currency)} becomes payable to ${seller}`;
  return to_reserve ? `${payable}, and ${money(to_reserve, currency)} goes to their reserve.` : `${payable}.`;
}

/** @param {Funds} funds */
function releaseEffect(funds) {
  const { seller, amount, currency } = funds;
  return {
    title: `Release ${money(amount, currency)} to ${seller}`,
    sum: spelledOut(amount, currency),
    text: `leaves the pending funds of ${seller}. ${whereTo(funds)}`,
    verb: `Release ${money(amount, currency)}`,
  };
}

/** @param {Funds} funds */
function release({ checkout, seller }) {
  const leg = url`/v1/checkouts/${checkout}/legs/${seller}`;
  /** @type {() => Promise<Funds>} */
  const read = () => get(`${leg}/funds?preview=release`);
  const reread = () => read().then((now) => (now.status === "pending" ? releaseEffect(now) : undefined));
  askOnceRead(`Release the funds of ${seller}`, read().then(releaseEffect), (effect) =>
    ask({ title: effect.title, lead: "A release can't be undone.", effect: { ...effect, reread } }, async () => {
      /** @type {Funds} */
      const released = await call("POST", `${leg}/release`);
      return `${money(released.amount, released.currency)} is released.${await heldOf(released).catch(() => "")}`;
    }),
  );
}

/** @type {[string, (funds: Funds) => Child, ("number" | "wide")?][]} */
const FUNDS_COLUMNS = [
  ["Amount", (funds) => sum(funds.amount, funds.currency), "number"],
  ["Status", (funds) => badge(funds.status)],
  [
    "Payable (UTC)",
    ({ released_at, payable_at }) => {
      const at = released_at ?? payable_at;
      return quiet(at ? time(at) : "On release");
    },
    "wide",
  ],
  ["", (funds) => funds.status === "pending" && may("checkout") && button("Release", () => release(funds)), "number"],
];

/** @param {Place} place */
export async function pendingOfSeller({ id, query }) {
  /** @type {Paged & {funds: Funds[]}} */
  const page = await get(
    url`/v1/sellers/${id}/pending-funds` + search({ limit: PAGE_ROWS, after: query.get("after") }),
  );
  return [
    table(
      page.funds,
      [["Checkout", (funds) => checkoutLink(funds.checkout)], ...FUNDS_COLUMNS],
      page.more
        ? empty("None among these orders", "The next page has older ones.")
        : empty("Nothing is pending", "A leg is pending if its order gave it a time, or asked for a release."),
    ),
    pager(page, query),
  ];
}

/** @param {Leg} leg */
const isDeferred = (leg) => Boolean(leg.payable_at ?? leg.payable_on_release);

/** The funds of the deferred legs that the ledger has. @type {(checkout: Timeline, entries: Entry[]) => Promise<Child>} */
export async function pendingOfCheckout({ id, legs }, entries) {
  const sold = new Set(entries.filter((entry) => entry.kind === "sale").map((entry) => entry.seller));
  /** @type {Funds[]} */
  const all = await Promise.all(
    legs
      .filter((leg) => isDeferred(leg) && sold.has(leg.seller))
      .map((leg) => get(url`/v1/checkouts/${id}/legs/${leg.seller ?? ""}/funds`)),
  );
  return (
    all.length > 0 &&
    section(
      "Sellers' funds",
      null,
      table(all, [["Seller", (funds) => sellerLink(funds.seller, funds.currency)], ...FUNDS_COLUMNS]),
    )
  );
}

/** @param {URLSearchParams} query */
export async function debts(query) {
  /** @type {Paged & {debts: Debt[]}} */
  const page = await get(`/v1/debts${search({ limit: PAGE_ROWS, after: query.get("after") })}`);
  return [
    table(
      page.debts,
      [
        ["Seller", (debt) => sellerLink(debt.seller, debt.currency), "wide"],
        ["Owes", (debt) => sum(debt.owed, debt.currency), "number"],
        ["Pending", (debt) => money(debt.pending, debt.currency), "number"],
      ],
      page.more
        ? empty("None among these sellers", "The next page goes on with the others.")
        : empty("No seller is in debt", "A refund or chargeback after a payout can take a balance below zero."),
    ),
    pager(page, query),
  ];
}
