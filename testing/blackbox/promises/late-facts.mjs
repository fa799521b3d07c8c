// Promises about what the gateway does by itself. Each expectation is worked out from the gateway's true record.
import { isDeepStrictEqual } from "node:util";
import { creditTo, inventBreak, pathOf, tamper, tamperBreak } from "../facts.mjs";
import { group, sum } from "../tools.mjs";
import { isLateFact } from "./gateway.mjs";

/** @import { Facts } from "../facts.mjs" */
/** @import { Operation, Pledge } from "../types.js" */

/** By the operation's type. A payout's returns are among its own events. @type {Record<string, string>} */
const EVENTS = {
  chargeback: "chargeback.booked",
  chargeback_reversal: "chargeback.reversed",
  capture: "capture.failed",
  refund: "refund.returned",
  fee: "fee.booked",
  bank_transfer: "bank_transfer.booked",
};

/** @param {{checkout?: string, seller?: string}} owner */
const legOf = ({ checkout, seller }) => `${checkout} ${seller}`;

/** What became of each capture. @param {Facts} facts */
function captures(facts) {
  const { operations, failed, finals } = facts.evidence;
  const failedIds = new Set(failed.map(({ id }) => id));
  return operations
    .filter(({ type, status }) => type === "capture" && status === "succeeded")
    .map((capture) => {
      const failedRefunds = facts.childrenOf(capture.id).filter(({ id }) => failedIds.has(id));
      const won = facts.totalUnder(capture, "chargeback_reversal");
      const hasFailed = failedIds.has(capture.id);
      const refunded = facts.totalUnder(capture, "refund") - sum(failedRefunds, ({ amount }) => amount);
      const taken = facts.totalUnder(capture, "chargeback") - won + (hasFailed ? capture.amount : 0);
      const isSold = finals[pathOf(capture) ?? ""]?.status === "completed";
      const cameBack = won > 0 || failedRefunds.length > 0;
      return { capture, refunded, taken, hasFailed, isSold, cameBack, kept: capture.amount - refunded - taken };
    });
}

/** @type {Pledge[]} */
export const LATE_FACT_PROMISES = [
  {
    name: "A late fact is listed once, with one event, and goes to its account",
    check({ evidence: { operations, failed, lateFacts, journal, finals, eventTail } }, expect) {
      const entriesFor = group(journal, (entry) => entry.gateway_operation);
      const listed = group(lateFacts, (each) => each.gateway_operation);
      const eventsFor = group(eventTail.items, ({ type, data }) => `${type} ${data.gateway_operation}`);
      /** @param {Operation} fact @param {string} account */
      const credited = ({ id }, account) => sum(entriesFor(id), (entry) => creditTo(entry, account));
      /** @type {Record<string, (fact: Operation) => boolean>} */
      const isBorne = {
        payout_return: (fact) =>
          credited(fact, `seller:${fact.seller}:payable`) === fact.amount &&
          finals[pathOf(fact) ?? ""]?.status === "returned",
        fee: (fact) => credited(fact, "platform:gateway_fees") === -fact.amount,
        bank_transfer: (fact) => credited(fact, "platform:bank") === fact.amount,
      };
      const due = [...operations.filter((each) => isLateFact(each) && each.type !== "reserve_hold"), ...failed];
      expect(lateFacts.length === due.length, "the number of late facts", lateFacts.length, due.length);
      for (const fact of due) {
        const events = fact.type in EVENTS ? eventsFor(`${EVENTS[fact.type]} ${fact.id}`).length : 1;
        const isRight = listed(fact.id).length === 1 && events === 1 && (isBorne[fact.type]?.(fact) ?? true);
        expect(isRight, fact, { events }, listed(fact.id), entriesFor(fact.id));
      }
    },
    spoil: ({ evidence }) => ({ lateFacts: evidence.lateFacts.slice(1) }),
  },
  {
    name: "A seller bears what was taken back, up to what they kept, and no refund stays due",
    check(facts, expect) {
      const entriesOf = group(facts.evidence.journal, legOf);
      for (const { capture, refunded, taken, hasFailed, isSold, kept } of captures(facts)) {
        const entries = entriesOf(legOf(capture));
        /** @param {string} account @param {RegExp} kinds */
        const credited = (account, kinds) =>
          sum(entries, (each) => (kinds.test(each.kind) ? creditTo(each, account) : 0));
        const payable = `seller:${capture.seller}:payable`;
        const borne = isSold ? Math.min(taken, capture.amount - refunded) : 0;
        const isRight = hasFailed
          ? [payable, "platform:fees", "platform:tax"].every((account) => credited(account, /^(?!break_)/) === 0)
          : credited(payable, /^(chargeback|clawback_|capture_)/) === -borne;
        expect(isRight && credited("platform:refunds_due", /./) === 0, capture, { borne, kept }, entries);
      }
    },
    spoil: ({ evidence }) => ({ journal: tamper(evidence.journal, ({ kind }) => kind === "chargeback") }),
  },
  {
    name: "A leg has a break exactly if its shopper got too much back, or too little of an undone checkout",
    check(facts, expect) {
      const aboutLegs = facts.evidence.breaks.filter(({ cause }) => cause.endsWith("_refunded"));
      const breaksOf = group(aboutLegs, legOf);
      let judged = 0;
      for (const { capture, isSold, cameBack, kept } of captures(facts)) {
        const due = kept < 0 ? [`over_refunded ${-kept}`] : kept > 0 && !isSold ? [`under_refunded ${kept}`] : [];
        const own = breaksOf(legOf(capture));
        const lasting = own.filter(({ resolution }) => !(cameBack && resolution === "matched"));
        const found = lasting.map(({ cause, gateway }) => `${cause} ${gateway?.amount}`);
        judged += own.length;
        expect(isDeepStrictEqual(found, due), capture, due, own, facts.childrenOf(capture.id));
      }
      expect(judged === aboutLegs.length, "a break names no leg", aboutLegs);
    },
    spoil: (facts) => [
      tamperBreak(facts, ({ cause }) => cause === "over_refunded"),
      inventBreak(facts, "under_refunded"),
    ],
  },
];
