// Who did what.

/** @import { Approval, Paged, Party, Place } from "../types.js" */
import { get, lookUp, search, url } from "../api.js";
import { h } from "../dom.js";
import { time, words } from "../format.js";
import { checkoutLink, empty, filterField, filters, heading, name, pager, quiet, sum, table } from "../parts.js";
import { subjectOf } from "../requests.js";
import { partyLink } from "../shares.js";

/** @typedef {Party & {id: string, type: string, timestamp: string, key: string, actor?: string, approved_by?: string, subject?: string, checkout?: string, currency?: string, amount?: number, kind?: string}} Act */

/** An approval's act has only its id, and what counted against the key's limits. @type {(acts: Act[]) => Promise<Act[]>} */
const withRequests = (acts) =>
  Promise.all(
    acts.map(async (act) => {
      /** @type {Approval | undefined} */
      const approval =
        act.type.startsWith("approval.") && act.subject ? await lookUp(url`/v1/approvals/${act.subject}`) : undefined;
      return approval ? { ...act, ...subjectOf(approval) } : act;
    }),
  );

/** @param {Place} place */
export async function auditPage({ query }) {
  const [to, key, actor] = [query.get("to"), query.get("key"), query.get("actor")];
  const from = query.get("from") ?? to ?? new Date().toISOString().slice(0, 10);
  const isBackwards = Boolean(to && to < from);
  /** @type {Paged & {events: Act[]}} */
  const page = isBackwards
    ? { events: [] }
    : await get(`/v1/audit${search({ from, to, key, actor, limit: "50", after: query.get("after") })}`);
  const events = await withRequests(page.events);
  return [
    heading("Audit", "Who asked for what, oldest first. Days are in UTC."),
    filters(
      ["from", "to", "key", "actor"],
      filterField("First day", "from", from, "date"),
      filterField("Last day", "to", to, "date"),
      filterField("Key", "key", key),
      filterField("Actor", "actor", actor),
    ),
    isBackwards && h("p.error", { role: "alert" }, "The last day is before the first."),
    !isBackwards &&
      table(
        events,
        [
          ["Time (UTC)", (each) => quiet(time(each.timestamp))],
          [
            "Key",
            (each) => [name(each.key), each.approved_by && h("div.quiet", {}, `approved by ${each.approved_by}`)],
          ],
          ["Actor", (each) => each.actor && name(each.actor)],
          [
            "What",
            (each) => [
              words(each.type.replace(/^(payout|refund)\.created$/, "$1.requested").replace(".", "_")),
              each.kind && h("div", {}, each.kind),
              each.subject && h("div.quiet", {}, name(each.subject)),
            ],
          ],
          [
            "For",
            (each) => [
              each.checkout && h("div", {}, checkoutLink(each.checkout)),
              partyLink(each, each.currency ?? ""),
            ],
            "wide",
          ],
          ["Amount", ({ amount, currency }) => (amount && currency ? sum(amount, currency) : null), "number"],
        ],
        page.more
          ? empty("Nothing among these", "The next page goes on.")
          : key || actor
            ? empty("Nothing matches", "Try another key, actor or first day.")
            : empty("Nothing was done", "Try an earlier first day."),
      ),
    pager(page.more ? page : {}, query),
  ];
}
