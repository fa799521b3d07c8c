/** @import { Amount, Place, TrialBalance } from "../types.js" */
import { get, search } from "../api.js";
import { ask } from "../dialog.js";
import { downloadCsv } from "../download.js";
import { form, h } from "../dom.js";
import { money } from "../format.js";
import { badge, button, code, empty, heading, here, quiet, section, table } from "../parts.js";
import { askForPeriod, summaryPage } from "./summary.js";

/** @type {Record<string, string>} */
const MEANINGS = {
  "seller:*:payable": "Owed to sellers",
  "seller:*:pending": "Not payable yet",
  "seller:*:reserve": "Held in sellers' reserves",
  "seller:*:in_transit": "Payouts on their way",
  "gateway:clearing": "Held at the gateway",
  "platform:fees": "Fees earned",
  "platform:tax": "Tax held",
  "platform:refunds_due": "Owed to shoppers",
  "platform:tax_remitted": "Tax remitted",
  "platform:adjustments": "Adjustments",
  "platform:suspense": "Unresolved breaks",
  "platform:write_offs": "Breaks written off",
  "platform:bad_debt": "Sellers' debts written off",
  "platform:funding:*": "Paid by coupons and credit",
  "platform:revenue:*": "Earned by platform legs",
  "platform:goodwill": "Borne for sellers",
  "platform:gateway_fees": "Charged by the gateway",
  "platform:bank": "Moved to or from the bank",
};

/** @param {TrialBalance} sums */
function trialBalance({ currency, debits, credits, accounts }) {
  const difference = BigInt(credits) - BigInt(debits);
  const total = { account: "", debits, credits, balance: difference };
  /** @type {(side: "debits" | "credits" | "balance") => (row: Record<typeof side, Amount>) => Element} */
  const amount = (side) => (row) =>
    h(row === total || side === "balance" ? "strong" : "span", {}, money(row[side], currency));
  return section(
    currency,
    badge(difference === 0n ? "balanced" : "unbalanced"),
    table(
      [...accounts.filter((each) => each.debits > 0 || each.credits > 0), total],
      [
        ["Account", (row) => (row === total ? h("strong", {}, "All accounts") : MEANINGS[row.account])],
        ["Name", (row) => row.account && quiet(code(row.account)), "wide"],
        ["Debits", amount("debits"), "number"],
        ["Credits", amount("credits"), "number"],
        ["Balance", amount("balance"), "number"],
      ],
    ),
  );
}

/** @param {string} day */
function days(day) {
  /** @type {(label: string, name: string) => Element} */
  const date = (label, name) =>
    h("label.field", {}, label, h("input", { type: "date", name, value: day, required: true }));
  return [date("First day", "from"), date("Last day", "to")];
}

/** @param {string} day */
function exportJournal(day) {
  ask(
    {
      title: "Export the journal",
      lead: "Every entry of these UTC days as CSV, with a row for each posting. Amounts are in minor units, such as cents.",
      verb: "Download CSV",
      fields: days(day),
    },
    async (field) => {
      const [from, to] = [field("from"), field("to")];
      await downloadCsv("/v1/journal", { from, to }, `journal-${from}-to-${to}-minor-units.csv`);
      return "The journal is downloaded.";
    },
  );
}

/** @param {Place} place */
export async function ledgerPage({ query }) {
  if (query.has("from")) {
    return summaryPage(query);
  }
  const asOf = query.get("as_of");
  /** @type {{currencies: TrialBalance[]}} */
  const { currencies } = await get(`/v1/trial-balance${search({ as_of: asOf })}`);
  const yesterday = new Date(Date.now() - 86_400_000).toISOString().slice(0, 10);
  return [
    heading(
      "Ledger",
      `The trial balance ${asOf ? `at the end of ${asOf} UTC` : "now"}. A balance is credits less debits.`,
      form(
        "actions",
        (field) => (location.hash = here({ as_of: field("day") })),
        h(
          "label.actions",
          {},
          quiet("At the end of"),
          h("input", { type: "date", name: "day", value: asOf ?? "", max: yesterday }),
        ),
        h("button.button", {}, "Show"),
      ),
      button("Sum up a period", () => askForPeriod(days(asOf ?? yesterday))),
      button("Export the journal", () => exportJournal(asOf ?? yesterday)),
    ),
    currencies.length
      ? currencies.map(trialBalance)
      : empty("The ledger is empty", "Its first entries come with the first completed checkout."),
  ];
}
