/** @import { Amount } from "../types.js" */
import { get, search } from "../api.js";
import { ask } from "../dialog.js";
import { downloadCsv } from "../download.js";
import { h } from "../dom.js";
import { money, words } from "../format.js";
import { button, code, empty, facts, heading, here, section, table } from "../parts.js";
import { perform } from "../toasts.js";

/** @typedef {Record<string, Amount>} Figures */
/** @typedef {Figures & {currency: string, accounts: Figures[], gateways: Figures[]}} Summary */

const TOTALS = ["sales", "funding", "fees", "tax", "refunds", "chargebacks", "payouts"];
const OF_ACCOUNT = ["opening", "debits", "credits", "closing"];
const OF_GATEWAY = "captures refunds chargebacks clawbacks payouts gateway_fees transfers breaks net".split(" ");

/** The node wants a name's own capitals. @param {string} typed */
const zoneNamed = (typed) =>
  ["UTC", ...Intl.supportedValuesOf("timeZone")].find((zone) => zone.toLowerCase() === typed.toLowerCase()) ?? typed;

/** @param {Element[]} days the fields `from` and `to` */
export function askForPeriod(days) {
  const value = Intl.DateTimeFormat().resolvedOptions().timeZone;
  ask(
    {
      title: "Sum up a period",
      lead: "Its sales, fees, refunds and payouts, with opening and closing balances.",
      verb: "Sum up",
      fields: [...days, h("label.field", {}, "Time zone", h("input", { name: "time_zone", value, required: true }))],
    },
    async (field) => {
      const period = { from: field("from"), to: field("to"), time_zone: zoneNamed(field("time_zone")) };
      // So that a mistake shows in the dialog, where it can be corrected.
      await get(`/v1/ledger-summary${search(period)}`);
      location.hash = here(period);
      return "The period is summed up.";
    },
  );
}

/** @param {Summary} summary */
function figures(summary) {
  /** @type {(names: string[]) => [string, (row: Figures) => Element, "number"][]} */
  const columns = (names) =>
    names.map((name) => [words(name), (row) => h("span", {}, money(row[name] ?? 0, summary.currency)), "number"]);
  const used = summary.accounts.filter((row) => OF_ACCOUNT.some((name) => Number(row[name])));
  return section(
    summary.currency,
    "",
    table([summary], columns(TOTALS)),
    table(used, [["Account", (row) => code(String(row["account"]))], ...columns(OF_ACCOUNT)]),

    summary.gateways.map((row) =>
      facts({
        Gateway: String(row["gateway"] ?? "Not recorded"),
        ...Object.fromEntries(columns(OF_GATEWAY).map(([title, cell]) => [title, cell(row)])),
      }),
    ),
  );
}

/** @param {URLSearchParams} query */
export async function summaryPage(query) {
  const period = { from: query.get("from"), to: query.get("to"), time_zone: query.get("time_zone") ?? "UTC" };
  /** @type {{closed: boolean, currencies: Summary[]}} */
  const { closed, currencies } = await get(`/v1/ledger-summary${search(period)}`);
  const download = async () => {
    const file = `summary-${period.from}-to-${period.to}.csv`;
    await downloadCsv("/v1/ledger-summary", { ...period, amounts: "major", limit: null }, file);
    return `${file} is downloaded.`;
  };
  return [
    heading(
      "Ledger",
      `From ${period.from} to ${period.to} in ${period.time_zone}. ${closed ? "The figures are final." : "The period isn't over."}`,
      button("Download CSV", () => perform("Download the summary", download)),
    ),
    h(
      "p.quiet",
      {},
      "Each figure is net of late failures, returns and won disputes. Fees, tax and funding are net of refunds too. " +
        "A gateway's refunds leave out what went back to a source, and include the captures of undone checkouts.",
    ),
    currencies.length
      ? currencies.map(figures)
      : empty("Nothing was posted", "The ledger has no entry before this period's end."),
  ];
}
