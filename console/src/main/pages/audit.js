// Who did what.

/** @import { Paged, Party, Place } from "../types.js" */
import { get, search } from "../api.js";
import { h } from "../dom.js";
import { time, words } from "../format.js";
import { checkoutLink, empty, filterField, filters, heading, name, pager, quiet, sum, table } from "../parts.js";
import { partyLink } from "../shares.js";

/** @typedef {Party & {id: string, type: string, timestamp: string, key: string, actor?: string, subject?: string, checkout?: string, currency?: string, amount?: number}} Act */

/** @param {Place} place */
export async function auditPage({ query }) {
  const [to, key, actor] = [query.get("to"), query.get("key"), query.get("actor")];
  const from = query.get("from") ?? to ?? new Date().toISOString().slice(0, 10);
  /** @type {Paged & {events: Act[]}} */
  const page = await get(`/v1/audit${search({ from, to, key, actor, limit: "50", after: query.get("after") })}`);
  return [
    heading("Audit", "Who asked for what, oldest first. Days are in UTC."),
    filters(
      ["from", "to", "key", "actor"],
      filterField("First day", "from", from, "date"),
      filterField("Last day", "to", to, "date"),
      filterField("Key", "key", key),
      filterField("Actor", "actor", actor),
    ),
    table(
      page.events,
      [
        ["Time (UTC)", (each) => quiet(time(each.timestamp))],
        ["Who", (each) => [name(each.actor ?? each.key), each.actor && h("div.quiet", {}, `with the key ${each.key}`)]],
        [
          "What",
          (each) => [words(each.type.replace(".", "_")), each.subject && h("div.quiet", {}, name(each.subject))],
        ],
        [
          "For",
          (each) => [each.checkout && h("div", {}, checkoutLink(each.checkout)), partyLink(each, each.currency ?? "")],
          "wide",
        ],
        ["Amount", ({ amount, currency }) => (amount && currency ? sum(amount, currency) : null), "number"],
      ],
      page.more
        ? empty("Nothing among these", "The next page goes on.")
        : empty("Nothing was done", "Try an earlier first day."),
    ),
    pager(page.more ? page : {}, query),
  ];
}
