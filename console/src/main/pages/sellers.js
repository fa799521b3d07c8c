/** @import { Balance, Paged, Place, Transfer } from "../types.js" */
import { may, payOut } from "../actions.js";
import { get, search, url } from "../api.js";
import { form, h } from "../dom.js";
import { money, time, words } from "../format.js";
import { holdButton, holdNotices, readHolds } from "../holds.js";
import { button, code, empty, figure, heading, here, pager, quiet, sellerLink, sum, table, tabs } from "../parts.js";
import { debtNotices, readSettings, settingsButton, settingsSection } from "../risk.js";
import { debts, pendingOfSeller } from "./pending.js";
import { payoutStatus } from "./run.js";
import { statement } from "./statement.js";

const PAGE_ROWS = "25";

/** @type {(seller: string) => Promise<{balances: (Balance & {currency: string})[]}>} */
const readBalances = (seller) => get(url`/v1/sellers/${seller}/balances`);

/** @param {URLSearchParams} query */
async function allSellers(query) {
  /** @type {Paged & {balances: (Balance & {seller: string, currency: string})[]}} */
  const page = await get(`/v1/sellers${search({ limit: PAGE_ROWS, after: query.get("after") })}`);
  return [
    table(
      page.balances.toSorted((one, other) => one.seller.localeCompare(other.seller)),
      [
        ["Seller", (each) => sellerLink(each.seller, each.currency), "wide"],
        ["Payable", (each) => sum(each.payable, each.currency), "number"],
        ["Pending", (each) => money(each.pending, each.currency), "number"],
        ["On its way", (each) => money(each.in_transit, each.currency), "number"],
      ],
      empty(query.has("after") ? "No more sellers" : "No sellers yet", "A seller is listed from their first entry."),
    ),
    (page.more || query.has("after")) &&
      h("p", {}, quiet("Each page is sorted by itself. To find a seller, enter their id above.")),
    pager(page, query),
  ];
}

/** @param {Place} place */
export async function sellersPage({ query }) {
  const showsDebts = query.get("show") === "debts";
  return [
    heading(
      "Sellers",
      "Balances, statements and payouts.",
      form(
        "actions",
        (field) => (location.hash = url`#/sellers/${field("seller")}`),
        h("input", { name: "seller", placeholder: "A seller's id", "aria-label": "Seller id", required: true }),
        h("button.button", {}, "Open"),
      ),
    ),
    tabs(showsDebts ? "In debt" : "All", {
      All: "#/sellers",
      "In debt": "#/sellers?show=debts",
    }),
    await (showsDebts ? debts(query) : allSellers(query)),
  ];
}

/** @param {Place} place */
async function payouts({ id, query }) {
  /** @type {Paged & {payouts: Transfer[]}} */
  const page = await get(url`/v1/sellers/${id}/payouts` + search({ limit: PAGE_ROWS, after: query.get("after") }));
  return [
    table(
      page.payouts,
      [
        ["Amount", (each) => sum(each.amount, each.currency), "number"],
        ["Status", payoutStatus],
        ["Payout", (each) => [code(each.id), each.reason && quiet(` ${words(each.reason)}`)], "wide"],
        ["Created (UTC)", (each) => quiet(time(each.created_at)), "number"],
      ],
      empty("No payouts", "This seller has never been paid out."),
    ),
    pager(page, query),
  ];
}

const LISTS = [
  { name: "pending", label: "Pending", show: pendingOfSeller },
  { name: "payouts", label: "Payouts", show: payouts },
];

/** @param {Place} place */
export async function sellerPage(place) {
  const { id, query } = place;
  const hashAtStart = location.hash;
  const [{ balances }, own, onAll, settings] = await Promise.all([
    readBalances(id),
    readHolds(id),
    readHolds(),
    readSettings(id),
  ]);
  const crumb = h("a.crumb", { href: "#/sellers" }, "Sellers");
  const held = h("div", {}, holdNotices([...own, ...onAll]), settings && debtNotices(id, balances));
  const [largest] = balances.toSorted((one, other) => Number(other.payable) - Number(one.payable));
  const asked = query.get("currency")?.toUpperCase();
  const unused = largest && asked && /^[A-Z]{3}$/.test(asked) && { currency: asked, payable: 0 };
  const chosen = balances.find((each) => each.currency === asked) ?? (unused || largest);
  if (!chosen) {
    return [
      crumb,
      heading(
        id,
        "Seller",
        settingsButton(settings, asked && /^[A-Z]{3}$/.test(asked) ? asked : "USD"),
        holdButton(id),
      ),
      held,
      settingsSection(settings),
      empty("This seller has no entries", [code(id), " has never been credited. Ids are case-sensitive."]),
    ];
  }
  const { currency } = chosen;
  // A payout may make another balance the largest, and the page shouldn't then change currency.
  if (!asked && location.hash === hashAtStart) {
    history.replaceState(null, "", here({ currency }));
  }
  const shown = LISTS.find((list) => list.name === query.get("show"));
  const page = url`#/sellers/${id}`;
  const views = Object.fromEntries(
    balances.map((each) => [`${each.currency} statement`, page + search({ currency: each.currency })]),
  );
  return [
    crumb,
    heading(
      id,
      "Seller",
      settingsButton(settings, currency),
      holdButton(id),
      may("payouts") &&
        button(`Pay out ${currency}`, () => payOut(id, currency, chosen.payable, settings?.keep[currency]), "primary"),
    ),
    held,
    h(
      "div.figures",
      {},
      balances.map((each) =>
        figure(
          `Payable in ${each.currency}`,
          money(each.payable, each.currency),
          `${money(each.pending, each.currency)} pending · ${each.reserve ? `${money(each.reserve, each.currency)} in reserve · ` : ""}${money(each.in_transit, each.currency)} on its way to the bank`,
          each.payable < 0 ? "warn" : "plain",
        ),
      ),
    ),
    settingsSection(settings),
    tabs(shown?.label ?? `${currency} statement`, {
      ...views,
      ...Object.fromEntries(LISTS.map(({ name, label }) => [label, page + search({ currency, show: name })])),
    }),
    await (shown ? shown.show(place) : statement(place, currency)),
  ];
}
