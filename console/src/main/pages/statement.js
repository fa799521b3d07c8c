// A seller's statement in one currency, on screen and as a file.

/** @import { Place, Statement, StatementLine } from "../types.js" */
import { Problem, get, lookUp, search, url } from "../api.js";
import { downloadCsv } from "../download.js";
import { fieldsAround, form, h } from "../dom.js";
import { count, money, sentence, time, words } from "../format.js";
import { button, checkoutLink, empty, here, pager, quiet, table } from "../parts.js";
import { perform } from "../toasts.js";

/** @typedef {{currency: string, from: string, to: string}} Range A day that is left open is empty. */

const PAGE_ROWS = "25";

/** @param {Range} range */
const isBackwards = ({ from, to }) => Date.parse(from) > Date.parse(to);

/** @type {(seller: string, range: Range) => Promise<string>} */
async function download(seller, range) {
  const days = `${range.from || "start"}-to-${range.to || new Date().toISOString().slice(0, 10)}`;
  const file = `${seller}-${range.currency}-${days}.csv`;
  await downloadCsv(url`/v1/sellers/${seller}/statement`, { ...range, amounts: "major" }, file);
  return `${file} is downloaded.`;
}

/** Both buttons act on the days that the fields show. @type {(seller: string, range: Range, fault?: string) => Element} */
function toolbar(seller, range, fault) {
  /** @param {"from" | "to"} name */
  const day = (name) =>
    h(
      "label.actions",
      {},
      quiet(words(name)),
      h("input", { type: "date", name, value: range[name], "aria-invalid": Boolean(fault) && "true" }),
    );
  /** @param {(name: string) => string} field */
  const apply = (field) => (location.hash = here({ from: field("from"), to: field("to"), after: "" }));
  /** @param {Event} event */
  const save = (event) => {
    // A day that doesn't exist reads as an empty field, which would leave that end of the range open.
    if (!(/** @type {HTMLButtonElement} */ (event.target).form?.reportValidity())) {
      return false;
    }
    const field = fieldsAround(event.target);
    const typed = { ...range, from: field("from"), to: field("to") };
    apply(field);
    return isBackwards(typed) || perform(`Download the statement of ${seller}`, () => download(seller, typed));
  };
  return form(
    "toolbar",
    apply,
    h(
      "div.actions",
      {},
      day("from"),
      day("to"),
      h("button.button", {}, "Apply"),
      h("p.error", { role: "alert" }, fault),
    ),
    button("Download CSV", save),
  );
}

/** That of a repayment or write-off isn't in its entry. @type {(seller: string, line: StatementLine) => Promise<StatementLine>} */
async function withReason(seller, line) {
  const [list, id] = line.repayment ? ["repayments", line.repayment] : ["write-offs", line.write_off];
  /** @type {{reason?: string} | undefined} */
  const saved = id ? await lookUp(url`/v1/sellers/${seller}/${list}/${id}`) : undefined;
  return { ...line, reason: saved?.reason ?? line.reason };
}

/** @type {(place: Place, currency: string) => Promise<Element[]>} */
export async function statement({ id, query }, currency) {
  const range = { currency, from: query.get("from") ?? "", to: query.get("to") ?? "" };
  if (isBackwards(range)) {
    return [toolbar(id, range, "From is later than To.")];
  }
  /** @type {Statement} */
  let page;
  try {
    page = await get(
      url`/v1/sellers/${id}/statement` +
        search({ ...range, order: "newest", limit: PAGE_ROWS, after: query.get("after") }),
    );
  } catch (failure) {
    if (failure instanceof Problem && failure.status === 422) {
      return [toolbar(id, range, sentence(failure))];
    }
    throw failure;
  }
  return [
    toolbar(id, range),
    table(
      await Promise.all(page.entries.map((line) => withReason(id, line))),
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
