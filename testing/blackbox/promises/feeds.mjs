// Promises about the journal's cursor, events, webhooks and the operator's commands.
import { isDeepStrictEqual } from "node:util";
import { asOldNodesShow } from "../accountants.mjs";
import { pathOf, tamper } from "../facts.mjs";
import { group } from "../tools.mjs";
import { followsWebhook } from "../witnesses.mjs";

/** @import { Entry, Event, Pledge, Tail } from "../types.js" */

const NOT_OUTCOMES = ["refund.returned", "checkout.requires_action", "checkout.authenticated"];

/** Whether the reader had this item whenever it heard "no more" after that time. @param {Tail<unknown>} tail @param {number} index @param {number} time */
const cameInTime = ({ ends }, index, time) => index < (ends.find(({ sent }) => sent > time)?.count ?? Infinity);

/** @param {Event} event */
const subjectOf = ({ type, data }) =>
  pathOf({ checkout: data.checkout, seller: data.seller, [type.split(".")[0] ?? ""]: data.id });

/** @type {Pledge[]} */
export const FEED_PROMISES = [
  {
    name: "The journal's cursor yields each entry once, in its seller's order and in time",
    check(facts, expect) {
      const { journal, journalTail, oldUntil } = facts.evidence;
      const readEarly = oldUntil && journalTail.ends.find(({ sent }) => sent > oldUntil)?.count;
      const mayBeOld = new Set(journalTail.items.slice(0, readEarly).flatMap(({ id, gateway }) => (gateway ? [] : id)));
      /** @param {Entry} entry */
      const asFollowed = (entry) => (mayBeOld.has(entry.id) ? asOldNodesShow(entry) : entry);
      const followed = group(journalTail.items, ({ seller }) => seller);
      expect(new Set(journalTail.items.map(({ id }) => id)).size === journal.length, "the number of entries");
      for (const [seller, entries] of group(journal, ({ seller }) => seller).all) {
        // Entries without a seller are on several shards, and so have no order.
        if (seller) expect(JSON.stringify(entries.map(asFollowed)) === JSON.stringify(followed(seller)), seller);
      }
      journalTail.items.forEach((entry, index) =>
        expect(cameInTime(journalTail, index, facts.postedWithin(entry).latest), entry),
      );
    },
    spoil: ({ evidence: { journalTail } }) => ({ journalTail: { ...journalTail, items: journalTail.items.slice(1) } }),
  },
  {
    name: "Each outcome is one event, in time",
    check(facts, expect) {
      const { eventTail, oldUntil, lost } = facts.evidence;
      const outcomes = eventTail.items
        .map((event, index) => ({ ...event, index }))
        .filter(({ type }) => /^(checkout|refund|payout)\./.test(type) && !NOT_OUTCOMES.includes(type));
      const eventsOf = group(outcomes, subjectOf);
      for (const { path, type, body, final } of facts.saved) {
        const returns = facts.moved(path, "payout_return").map(() => "returned");
        const due = (final.status === "returned" ? ["paid", ...returns] : [final.status]).map((is) => `${type}.${is}`);
        const wasHeld = body?.capture === "manual" && eventsOf(path)[0]?.type === "checkout.authorized";
        // Only a hold that never waited for its client has no event. Nor has one that an old build or a restore made.
        const waited = facts.heard(path, ({ status }) => status === "authorized") < facts.askedToEnd(path);
        if (body?.capture === "manual" && waited && facts.asked(path, "put") > Math.max(oldUntil, lost?.to ?? 0))
          expect(wasHeld, path, "checkout.authorized", eventsOf(path));
        const events = eventsOf(path).slice(wasHeld ? 1 : 0);
        const types = events.map((event) => event.type);
        const isInTime = cameInTime(eventTail, events[0]?.index ?? 0, facts.heard(path));
        expect(isDeepStrictEqual(types, due) && isInTime, path, due, events);
      }
      for (const [path = "", events] of eventsOf.all) if (!facts.evidence.finals[path]) expect(false, events);
    },
    spoil: ({ evidence: { eventTail } }) => ({
      eventTail: { ...eventTail, items: tamper(eventTail.items, ({ type }) => type === "checkout.completed") },
    }),
  },
  {
    name: "Each event reaches the webhook, signed",
    check({ evidence: { eventTail, deliveries, unsentTypes } }, expect) {
      const deliveriesOf = group(deliveries, ({ id }) => id);
      for (const { id, type } of eventTail.items.filter(followsWebhook)) {
        const [own, isDue] = [deliveriesOf(id), !unsentTypes.includes(type)];
        expect(isDue ? own.length > 0 && own.every(({ signed }) => signed) : own.length === 0, id, type, own);
      }
    },
    spoil: ({ evidence }) => ({
      deliveries: evidence.deliveries.filter(({ id }) => id !== evidence.eventTail.items.find(followsWebhook)?.id),
    }),
  },
  {
    name: "Recoveries, moves, runs, restores, verify and reconcile succeed",
    check({ evidence }, expect) {
      for (const step of evidence.steps) expect(!step.problem, step);
    },
    spoil: ({ evidence }) => ({ steps: tamper(evidence.steps, Boolean, () => ({ problem: "spoiled" })) }),
  },
];
