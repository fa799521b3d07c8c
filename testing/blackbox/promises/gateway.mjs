// Promises about what really happened at the gateway.
import { creditTo, inventBreak, pathOf, tamper, tamperBreak, tamperFinal } from "../facts.mjs";
import { CLOCK_SLACK_MS, group, sum } from "../tools.mjs";
import { ASKED_TYPES } from "../witnesses.mjs";

/** @import { Facts } from "../facts.mjs" */
/** @import { Answer, Break, Operation, Pledge } from "../types.js" */

/** @type {Record<string, string>} */
const CAUSES = {
  left_out: "missing_at_gateway",
  extra: "missing_in_ledger",
  duplicate: "duplicate",
  wrong_amount: "wrong_amount",
  wrong_currency: "wrong_currency",
};

/** @param {Operation} operation */
export const isLateFact = ({ type }) => !ASKED_TYPES.includes(type);
/** @param {Operation} operation */
const isCapture = ({ type, status }) => type === "capture" && status === "succeeded";

/** @param {Facts} facts @param {string} path @param {Answer} final */
function checkoutIsTrue(facts, path, final) {
  const { status, currency, legs = [], capture, per_leg } = final;
  const [holds = [], captures = [], refunds = [], voids = []] = ["authorization", "capture", "refund", "void"].map(
    (type) => facts.moved(path, type),
  );
  const captured = sum(captures, ({ amount }) => amount);
  if (holds.some((hold) => hold.currency !== currency || hold.amount !== sum(legs, ({ amount }) => amount)))
    return false;
  const asked = facts.asked(path, per_leg ? "leg-capture" : "capture");
  if (capture === "manual" && captures.some(({ decided }) => decided + CLOCK_SLACK_MS < asked)) return false;
  const noHold = holds.every((hold) => hold.amount === captured || voids.some(({ parent }) => parent === hold.id));
  if (status === "completed" || per_leg) {
    const sold = facts.soldLegs(final);
    const isTaken = sold.every((leg) =>
      captures.some((each) => each.seller === leg.seller && each.amount === leg.amount),
    );
    const due = sold.length > 0 ? "completed" : "compensated";
    return status === due && isTaken && captures.length === sold.length && refunds.length === 0 && noHold;
  }
  /** Charged-back money counts as returned. A client's refund doesn't, since only a sale can have one. @param {Operation} each */
  const isReturned = (each) => {
    const reversed = sum(refunds, ({ parent, amount }) => (parent === each.id ? amount : 0));
    const rest = each.amount - reversed;
    return rest >= 0 && rest <= facts.totalUnder(each, "chargeback") && reversed === facts.totalUnder(each, "refund");
  };
  return status === "compensated" && noHold && captures.every(isReturned);
}

/** @param {Facts} facts @param {Operation[]} payouts */
const cameBack = (facts, payouts) => payouts.some((each) => facts.totalUnder(each, "payout_return") > 0);

/**
 * What an operator ended must read `declined`. Anything else may only if the gateway declined it, or had
 * taken so much of its leg back, before it was sent, that the shopper would have got more than they paid.
 * @param {Facts} facts @param {string} path @param {Answer} final
 */
function isDeclineTrue(facts, path, { reason, decline_code, seller, amount = 0 }) {
  const [owner, , id] = path.split("/").slice(3);
  if (facts.evidence.ended?.includes(`${owner}/${id}`)) return reason === "declined";
  if (decline_code === "charged_back") {
    const captures = facts.moved(`/v1/checkouts/${owner}`, "capture").filter((each) => each.seller === seller);
    /** @param {Operation} capture */
    const leavesTooLittle = (capture) => {
      const earlier = facts
        .childrenOf(capture.id)
        .filter(({ created }) => created < facts.heard(path) + CLOCK_SLACK_MS);
      const taken = earlier.filter(({ type }) => type === "chargeback" || type === "refund");
      return (
        taken.some(({ type }) => type === "chargeback") && sum(taken, (each) => each.amount) + amount > capture.amount
      );
    };
    return reason === "declined" && facts.operationsOf(path).length === 0 && captures.some(leavesTooLittle);
  }
  return reason !== "declined" || facts.operationsOf(path).some(({ status }) => status === "declined");
}

/**
 * A row that the backup lacks, or that is of a checkout which was open in it, is a break until the restore has booked it.
 * @param {Facts} facts @param {Break} found @param {Operation} operation
 */
function isRowThatRestoreFound(facts, { cause, resolution }, operation) {
  const { lost } = facts.evidence;
  return (
    lost &&
    cause === "missing_in_ledger" &&
    resolution === "matched" &&
    operation.created < lost.to &&
    (operation.decided > lost.from || (!operation.refund && facts.mayBeOpenInBackup(pathOf(operation))))
  );
}

/** @type {Pledge[]} */
export const GATEWAY_PROMISES = [
  {
    name: "2 Money moves at most once, and only when asked for",
    check({ evidence }, expect) {
      const known = new Set(evidence.intents.map(({ path }) => path));
      const moves = evidence.operations.filter(
        (each) => each.status === "succeeded" && each.type !== "void" && !isLateFact(each),
      );
      for (const same of group(moves, (each) => `${pathOf(each)} ${each.type} ${each.seller}`).all.values()) {
        expect(same.length === 1 && same.every((each) => known.has(pathOf(each) ?? "")), same);
      }
    },
    spoil: ({ evidence: { operations } }) => ({
      operations: [...operations, ...operations.filter(isCapture).slice(-1)],
    }),
  },
  {
    name: "2 A final status is what happened at the gateway",
    check(facts, expect) {
      for (const { path, type, final } of facts.saved) {
        const moves = facts.moved(path, type);
        const isTrue =
          type === "checkout"
            ? checkoutIsTrue(facts, path, final)
            : sum(moves, ({ amount }) => amount) === (final.status === "failed" ? 0 : final.amount) &&
              moves.every(({ currency }) => type === "refund" || currency === final.currency) &&
              (final.status === "returned") === cameBack(facts, moves) &&
              isDeclineTrue(facts, path, final);
        expect(isTrue, path, final, facts.operationsOf(path));
      }
    },
    spoil(facts) {
      /** @param {string} path @param {string} type */
      const allHave = (path, type) =>
        facts.moved(path, "capture").every((each) => facts.totalUnder(each, type) === each.amount);
      /** A sale that was charged back whole leaves the record of an undone one. @param {(final: Answer, path: string) => unknown} test */
      const undo = (test) =>
        tamperFinal(
          facts,
          (final, path) => final.status === "completed" && !allHave(path, "chargeback") && test(final, path),
          { status: "compensated" },
        );
      /** @param {string} is @param {string} reads */
      const misread = (is, reads) => tamperFinal(facts, ({ status }) => status === is, { status: reads });
      return [
        undo(({ per_leg }) => !per_leg),
        undo(({ per_leg }) => per_leg),
        undo((_, path) => allHave(path, "refund")),
        misread("compensated", "completed"),
        misread("paid", "returned"),
        misread("returned", "paid"),
      ];
    },
  },
  {
    name: "2 No money moves after a final status was heard",
    check(facts, expect) {
      for (const operation of facts.evidence.operations) {
        if (operation.status === "declined" || isLateFact(operation)) continue;
        const final = facts.heard(pathOf(operation));
        expect(operation.status === "succeeded" && operation.decided < final + CLOCK_SLACK_MS, operation, { final });
      }
    },
    spoil: ({ evidence }) => ({
      operations: tamper(evidence.operations, isCapture, ({ decided }) => ({ decided: decided + 600_000 })),
    }),
  },
  {
    name: "3 Clearing equals the settlement feed, operation by operation",
    check({ evidence: { feed, failed, journal } }, expect) {
      // A late failure has no row, and takes its operation's back.
      const rows = [...feed, ...failed.map((each) => ({ ...each, amount: -each.amount }))].map(
        ({ id, currency, type, amount }) => ({
          key: `${id} ${currency}`,
          net: ["refund", "payout", "chargeback", "fee"].includes(type) ? -amount : amount,
        }),
      );
      const postings = journal.map((entry) => ({
        key: `${entry.gateway_operation} ${entry.currency}`,
        net: creditTo(entry, "gateway:clearing"),
      }));
      for (const sides of group([...rows, ...postings], ({ key }) => key).all.values()) {
        expect(sum(sides, ({ net }) => net) === 0, sides);
      }
    },
    spoil: ({ evidence }) => ({ feed: evidence.feed.slice(1) }),
  },
  {
    name: "Each planted break is found once with its cause, and no false one",
    check(facts, expect) {
      const {
        evidence: { planted, breaks, operations },
        breaksOf,
      } = facts;
      for (const { kind, operation } of planted) {
        const found = breaksOf(operation).filter(({ cause }) => !cause.endsWith("_refunded"));
        expect(
          found.length === 1 && found[0]?.cause === CAUSES[kind] && found[0]?.status === "open",
          kind,
          operation,
          found,
        );
      }
      const byId = group(operations, ({ id }) => id);
      for (const { id } of operations.filter(({ type }) => type === "reserve_hold")) {
        expect(breaksOf(id).filter(({ cause }) => cause === "unknown_row").length === 1, id, breaksOf(id));
      }
      // The promises about late facts judge the other two causes.
      for (const found of breaks.filter(({ cause }) => !cause.endsWith("_refunded"))) {
        const [operation] = byId(found.gateway_operation);
        const isTrue =
          found.cause === "unknown_row"
            ? operation?.type === "reserve_hold"
            : planted.some((each) => each.operation === found.gateway_operation) ||
              (operation && isRowThatRestoreFound(facts, found, operation));
        expect(isTrue, found, operation);
      }
    },
    spoil: (facts) => [
      tamperBreak(facts, ({ cause }) => cause === "wrong_amount"),
      inventBreak(facts, "missing_in_ledger"),
      tamperBreak(
        facts,
        ({ cause, resolution }) => facts.evidence.lost && cause === "missing_in_ledger" && resolution === "matched",
        () => ({ status: "open", resolution: undefined }),
      ),
    ],
  },
  {
    name: "A restored cluster asks nothing of the gateway until it is resumed",
    check({ evidence: { lost, resumed, operations } }, expect) {
      for (const each of lost ? operations : []) {
        if (!isLateFact(each))
          expect(each.created < (lost?.to ?? 0) || each.created > (resumed?.from ?? Infinity), each);
      }
    },
    spoil: ({ evidence: { lost } }) => ({ lost: lost && { ...lost, to: lost.from } }),
  },
];
