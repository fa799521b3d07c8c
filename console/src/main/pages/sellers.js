/** @import { Balance, CheckoutList, Hold, Paged, Place, Statement, Transfer } from "../types.js" */
import { may, payOut } from "../actions.js";
import { get, search, url } from "../api.js";
import { perform } from "../dialog.js";
import { downloadCsv } from "../download.js";
import { form, h } from "../dom.js";
import { count, money, time, words } from "../format.js";
import {
  badge,
  button,
  checkoutLink,
  code,
  empty,
  figure,
  heading,
  here,
  pager,
  quiet,
  sellerLink,
  sum,
  table,
  tabs,
} from "../parts.js";
import { holdNotices } from "./payouts.js";
import { debts, pendingOfSeller } from "./pending.js";

const PAGE_ROWS = "25";
const MAX_RECENT_SELLERS = 15;

/** @type {(seller: string) => Promise<{balances: (Balance & {currency: string})[]}>} */
const readBalances = (seller) => get(url`/v1/sellers/${seller}/balances`);

async function recentSellers() {
  /** @type {CheckoutList} */
  const { checkouts } = await get("/v1/recent-checkouts");
  const recent = new Set(checkouts.flatMap(({ legs }) => legs.map((leg) => leg.seller)));
  const sellers = [...recent].slice(0, MAX_RECENT_SELLERS).sort();
  const rows = await Promise.all(sellers.map(async (seller) => ({ seller, ...(await readBalances(seller)) })));
  const currencies = [...new Set(rows.flatMap(({ balances }) => balances.map((each) => each.currency)))].sort();
  /** @type {(currency: string) => [string, (row: typeof rows[number]) => string, "number"]} */
  const column = (currency) => [
    `Payable in ${currency}`,
    ({ balances }) => money(balances.find((each) => each.currency === currency)?.payable ?? 0, currency),
    "number",
  ];
  return table(
    rows,
    [["Seller", (row) => sellerLink(row.seller), "wide"], ...currencies.map(column)],
    empty("No checkout has finished lately", "Open any seller by their id."),
  );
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
    tabs(showsDebts ? "In debt" : "In the latest checkouts", {
      "In the latest checkouts": "#/sellers",
      "In debt": "#/sellers?show=debts",
    }),
    await (showsDebts ? debts(query) : recentSellers()),
  ];
}

/** @type {(seller: string, range: Record<string, string | null>) => Promise<string>} */
async function download(seller, range) {
  await downloadCsv(url`/v1/sellers/${seller}/statement`, range, `${seller}-${range.currency}.csv`);
  return "The statement is downloaded.";
}

/** @type {(place: Place, currency: string) => Promise<Element[]>} */
async function statement({ id, query }, currency) {
  const range = { currency, from: query.get("from"), to: query.get("to") };
  /** @type {Statement} */
  const page = await get(
    url`/v1/sellers/${id}/statement` +
      search({ ...range, order: "newest", limit: PAGE_ROWS, after: query.get("after") }),
  );
  /** @param {"from" | "to"} name */
  const day = (name) =>
    h("label.actions", {}, quiet(words(name)), h("input", { type: "date", name, value: range[name] ?? "" }));
  return [
    h(
      "div.toolbar",
      {},
      form(
        "actions",
        (field) => (location.hash = here({ from: field("from"), to: field("to"), after: "" })),
        day("from"),
        day("to"),
        h("button.button", {}, "Apply"),
      ),
      button("Download CSV", () => perform(() => download(id, range))),
    ),
    table(
      page.entries,
      [
        ["Posted (UTC)", (line) => quiet(time(line.posted_at))],
        ["Entry", (line) => words(line.kind)],
        ["For", (line) => (line.checkout ? checkoutLink(line.checkout) : (line.reason ?? line.payout)), "wide"],
        [
          "Change",
          (line) => h(line.payable_change > 0 ? "span.gain" : "span", {}, money(line.payable_change, currency, true)),
          "number",
        ],
        ["Payable", (line) => h("strong", {}, money(line.balance.payable, currency)), "number"],
        ["Pending", (line) => quiet(money(line.balance.pending, currency)), "number"],
      ],
      empty("No entries", "Nothing was posted for this seller in these days."),
    ),
    pager(
      page,
      query,
      `Entries: ${count(page.total_entries)} · Opening: ${money(page.opening.payable, currency)} · Closing: ${money(page.closing.payable, currency)}`,
    ),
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
        ["Status", (each) => badge(each.status)],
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
  /** @type {Promise<{holds: Hold[]}>} */
  const held = get(url`/v1/sellers/${id}/payout-holds`);
  const [{ balances }, { holds }] = await Promise.all([readBalances(id), held]);
  const [largest] = balances.toSorted((one, other) => Number(other.payable) - Number(one.payable));
  const chosen = balances.find((each) => each.currency === query.get("currency")) ?? largest;
  if (!chosen) {
    return [empty("This seller has no entries", [code(id), " has never been credited. Ids are case-sensitive."])];
  }
  const { currency } = chosen;
  // A payout may make another balance the largest, and the page shouldn't then change currency.
  if (location.hash.split("?")[0] === url`#/sellers/${id}`) {
    history.replaceState(null, "", here({ currency }));
  }
  const shown = LISTS.find((list) => list.name === query.get("show"));
  const page = url`#/sellers/${id}`;
  const views = Object.fromEntries(
    balances.map((each) => [`${each.currency} statement`, page + search({ currency: each.currency })]),
  );
  return [
    h("a.crumb", { href: "#/sellers" }, "Sellers"),
    heading(
      id,
      "Seller",
      may("finance") &&
        button(`Pay out ${currency}`, () => payOut(id, currency, money(chosen.payable, currency)), "primary"),
    ),
    h("div", {}, holdNotices(holds, "This seller's payouts are held")),
    h(
      "div.figures",
      {},
      balances.map((each) =>
        figure(
          `Payable in ${each.currency}`,
          money(each.payable, each.currency),
          `${money(each.pending, each.currency)} pending · ${money(each.in_transit, each.currency)} on its way to the bank`,
          each.payable < 0 ? "warn" : "plain",
        ),
      ),
    ),
    tabs(shown?.label ?? `${currency} statement`, {
      ...views,
      ...Object.fromEntries(LISTS.map(({ name, label }) => [label, page + search({ currency, show: name })])),
    }),
    await (shown ? shown.show(place) : statement(place, currency)),
  ];
}
