// The pieces that pages are made of.

/** @import { Child } from "./dom.js" */
/** @import { Amount, Paged, Tone } from "./types.js" */
import { search, session, url } from "./api.js";
import { form, h } from "./dom.js";
import { codeOf, money, words } from "./format.js";
import { icon } from "./icons.js";

/** @type {Record<Tone, string>} The API's states, by how they are shown. */
const STATES = {
  good: "completed captured succeeded paid healthy balanced current active resolved serving",
  warn: "held degraded unknown open compensating returned catching_up short waiting_for_peers loading",
  bad: "declined failed failed_later down no_leader unbalanced halted",
  busy: "pending requires_action requires_payment_method capturing authorized running canceling draining moving",
  plain: "",
};

/** @param {string} state */
export const toneOf = (state) =>
  /** @type {Tone} */ (Object.entries(STATES).find(([, names]) => names.split(" ").includes(state))?.[0] ?? "plain");

/** @type {(state: string, tone?: Tone) => Element} */
export const badge = (state, tone = toneOf(state)) =>
  h(`span.badge.${tone}`, {}, words(state), tone !== "plain" && icon(tone));

/** @param {Child} text */
export const quiet = (text) => h("span.quiet", {}, text);

/** @param {string} text */
export const code = (text) => h("code", {}, text);

/** @type {(amount: Amount, currency: string) => Element} */
export const sum = (amount, currency) =>
  h("span", {}, h("strong", {}, money(amount, currency)), " ", quiet(codeOf(currency)));

/** An id that leads nowhere. @param {string} id */
export const name = (id) => h("span.name", {}, id);

/** @param {string} id */
export const checkoutLink = (id) => h("a.id", { href: url`#/checkouts/${id}` }, id);

/** A support key has no sellers' pages. @type {(id: string, currency: string | undefined) => Element} */
export const sellerLink = (id, currency) =>
  session.scope === "support" ? name(id) : h("a.id", { href: url`#/sellers/${id}` + search({ currency }) }, id);

/** @type {(label: string, onclick: (event: Event) => unknown, kind?: string, disabled?: boolean) => Element} */
export const button = (label, onclick, kind = "", disabled = false) =>
  h(`button.button.${kind}`, { type: "button", onclick, disabled, "data-key": label }, label);

/** @type {(title: Child, lead: Child, ...actions: Child[]) => Element} */
export const heading = (title, lead, ...actions) =>
  h("header.heading", {}, h("div", {}, h("h1", {}, title), h("p", {}, lead)), h("div.actions", {}, ...actions));

/** @type {(title: string, aside: Child, ...content: Child[]) => Element} */
export const section = (title, aside, ...content) =>
  h("section.section", {}, h("header", {}, h("h2", {}, title), h("div.actions", {}, aside)), ...content);

/** @type {(tone: Tone, title: string, detail?: Child, action?: Child) => Element} */
export const notice = (tone, title, detail, action) =>
  h(
    `div.notice.${tone}`,
    {},
    h("span.mark", {}, icon(tone)),
    h("div", {}, h("strong", {}, title), detail && h("p", {}, detail)),
    action,
  );

/** @type {(title: string, hint: Child) => Element} */
export const empty = (title, hint) => h("div.empty", {}, h("strong", {}, title), h("p", {}, hint));

/** @type {(label: string, value: Child, note: Child, tone?: Tone) => Element} */
export const figure = (label, value, note, tone = "plain") =>
  h(`div.figure.${tone}`, {}, h("span.label", {}, label), h("strong", {}, value), h("span.note", {}, note));

/** Facts with no value are left out. @param {Record<string, Child>} values */
export const facts = (values) =>
  h(
    "dl.facts",
    {},
    Object.entries(values).map(([name, value]) => value && h("div", {}, h("dt", {}, name), h("dd", {}, value))),
  );

/** @type {(current: string, hrefs: Record<string, string>) => Element} */
export const tabs = (current, hrefs) =>
  h(
    "nav.tabs",
    {},
    Object.entries(hrefs).map(([label, href]) => h("a", { href, "aria-current": label === current && "page" }, label)),
  );

/** The fields that say which thing a row is about, and don't change. */
const IDENTITY = ["id", "name", "account", "checkout", "seller", "currency"];

/**
 * @template T
 * @param {T[]} rows
 * @param {[title: string, cell: (row: T) => Child, kind?: "number" | "wide"][]} columns
 * @param {Child} [ifEmpty]
 */
export function table(rows, columns, ifEmpty) {
  if (rows.length === 0) {
    return h("div", {}, ifEmpty);
  }
  const titles = columns.map(([title, , kind = ""]) => h(`th.${kind}`, { scope: "col" }, title));
  const lines = rows.map((row) =>
    h(
      "tr",
      { "data-key": JSON.stringify(row, IDENTITY) },
      columns.map(([title, cell, kind = ""]) => h(`td.${kind}`, { "data-title": title }, cell(row) || null)),
    ),
  );
  return h("div.table", {}, h("table", {}, h("thead", {}, h("tr", {}, titles)), h("tbody", {}, lines)));
}

/** The address of this page, with some parameters changed. An empty value removes one. @param {Record<string, string>} changes */
export function here(changes) {
  const [path, query] = location.hash.split("?");
  const parameters = new URLSearchParams(query);
  Object.entries(changes).forEach(([name, value]) => (value ? parameters.set(name, value) : parameters.delete(name)));
  return `${path}?${parameters}`;
}

/** A form that puts its fields into the page's address. @type {(names: string[], ...fields: Child[]) => Element} */
export const filters = (names, ...fields) =>
  form(
    "filters",
    (field) => (location.hash = here({ ...Object.fromEntries(names.map((each) => [each, field(each)])), after: "" })),
    ...fields,
    h("button.button", {}, "Filter"),
  );

/** @type {(label: string, name: string, value: string | null, type?: string) => Element} */
export const filterField = (label, name, value, type = "text") =>
  h("label.field", {}, label, h("input", { name, type, value: value ?? "", autocomplete: "off" }));

/** @type {(page: Paged, query: URLSearchParams, summary?: string, cursor?: string) => Element} */
export const pager = (page, query, summary, cursor = "after") =>
  h(
    "footer.pager",
    {},
    quiet(summary),
    h(
      "div.actions",
      {},
      query.has(cursor) && h("a.button", { href: here({ [cursor]: "" }) }, "First page"),
      page.next && h("a.button", { href: here({ [cursor]: page.next }) }, "Next page"),
    ),
  );
