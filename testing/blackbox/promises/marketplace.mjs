// Promises about per-leg capture, pending funds, 3-D Secure and a checkout's refunded amounts.
import { isDeepStrictEqual } from "node:util";
import { creditTo, tamper, tamperFinal } from "../facts.mjs";
import { CLOCK_SLACK_MS, group, hasEnded, isFinal, isOk, legIn, sum } from "../tools.mjs";

/** @import { Facts } from "../facts.mjs" */
/** @import { Answer, Call, Leg, Pledge } from "../types.js" */

/** @param {Call} call */
const isOnLeg = ({ verb }) => verb === "leg-capture" || verb === "leg-cancel";

/** @param {Facts} facts */
const eventsByCheckout = ({ evidence }) =>
  group(evidence.eventTail.items, ({ type, data }) => `${type} /v1/checkouts/${data.checkout ?? data.id}`);

/** Whether a call's answer foretold what became of its leg. @param {Facts} facts @param {Call} call @param {Answer} final */
function foretells(facts, { path, verb, status, answer, seller, terms }, final) {
  const leg = legIn(final, seller);
  const wasTried = leg?.status === "captured" || leg?.status === "declined";
  const hasTerms = leg?.capture?.amount === (terms?.amount ?? leg?.amount);
  const hasNoHold = final.reason === "authorization_declined" || final.reason === "timed_out";
  if (status !== 409) {
    const isCoded = status === (hasEnded(legIn(answer, seller)) ? 200 : 202);
    // A cancel leaves a leg that was declined before as it is.
    const unpaid = legIn(answer, seller)?.status === "declined" ? "declined" : "canceled";
    return isCoded && (verb === "leg-cancel" ? leg?.status === unpaid : hasNoHold || (wasTried && hasTerms));
  }
  /** @type {Record<string, boolean>} */
  const truths = {
    leg_already_captured: hasNoHold || (wasTried && (verb === "leg-cancel" || !hasTerms)),
    leg_already_canceled: verb === "leg-capture" && leg?.status === "canceled",
    already_compensated: verb === "leg-capture" && (hasNoHold || facts.lostItsLegCancels(path)),
  };
  return truths[answer.code ?? ""];
}

/** @param {Leg} leg */
const hasItsShare = ({ amount, fee, tax, capture }) =>
  capture &&
  Math.abs(capture.fee - (fee * capture.amount) / amount) <= 1 &&
  Math.abs(capture.tax - (tax * capture.amount) / amount) <= 1;

/** @param {Facts} facts */
const deferredLegs = (facts) =>
  facts.saved.flatMap(({ path, body, final }) =>
    (body?.legs ?? [])
      .filter((leg) => leg.payable_at || leg.payable_on_release)
      .map((leg) => ({ path, leg, sold: facts.soldLegs(final).find(({ seller }) => seller === leg.seller) })),
  );

/** @type {Pledge[]} */
export const MARKETPLACE_PROMISES = [
  {
    name: "A call on a leg does what its answer says",
    check(facts, expect) {
      const { calls, evidence } = facts;
      for (const call of calls.filter((call) => isOnLeg(call) && (isOk(call) || call.status === 409))) {
        const final = evidence.finals[call.path];
        const isUnmade = call.verb === "leg-capture" && call.answer.code === "never_made";
        expect(isUnmade ? facts.wasNeverMade(call) : final && foretells(facts, call, final), call, final);
      }
    },
    spoil: ({ evidence }) => ({
      calls: tamper(
        evidence.calls,
        (call) => call.verb === "leg-cancel" && isOk(call) && !call.answer.reason,
        () => ({ verb: "leg-capture" }),
      ),
    }),
  },
  {
    name: "A leg ends alone, as it was asked to and as the gateway has it, with one event",
    check(facts, expect) {
      const eventsOf = eventsByCheckout(facts);
      for (const { path, final } of facts.saved.filter(({ final }) => final.per_leg)) {
        expect(facts.soldLegs(final).length > 0 === (final.status === "completed"), path, final);
        for (const leg of final.legs ?? []) {
          const { seller, status, reason } = leg;
          const ended = facts.heard(path, (answer) => hasEnded(legIn(answer, seller)));
          const tries = facts.operationsOf(path).filter((each) => each.type === "capture" && each.seller === seller);
          const asked = facts.asked(path, "leg-capture", seller);
          const areTimely = tries.every(
            ({ created, decided, status }) =>
              created + CLOCK_SLACK_MS > asked && (status === "declined" || decided < ended + CLOCK_SLACK_MS),
          );
          /** @type {Record<string, unknown>} */
          const truths = {
            captured: hasItsShare(leg),
            declined:
              tries.length > 0 ? tries.every((each) => each.status === "declined") : facts.wasLegCutOff(path, seller),
            canceled:
              tries.length === 0 &&
              (reason ? facts.asked(path, "leg-cancel", seller) < ended : final.status === "compensated"),
          };
          const told = ["captured", "declined", "canceled"].flatMap((is) =>
            eventsOf(`leg.${is} ${path}`).flatMap(({ data }) => (data.seller === seller ? is : [])),
          );
          const due = status === "canceled" && !reason ? [] : [status];
          expect(truths[status ?? ""] && areTimely && isDeepStrictEqual(told, due), path, leg, tries, told, final);
        }
      }
    },
    spoil: ({ evidence: { eventTail } }) => ({
      eventTail: { ...eventTail, items: tamper(eventTail.items, ({ type }) => type === "leg.captured") },
    }),
  },
  {
    name: "Deferred funds stay pending until their release, which comes once and never early",
    check(facts, expect) {
      const { journal } = facts.evidence;
      const entriesOf = group(journal, ({ checkout, seller }) => `/v1/checkouts/${checkout}/legs/${seller}/funds`);
      const eventsOf = eventsByCheckout(facts);
      let judged = 0;
      for (const { path, leg, sold } of deferredLegs(facts)) {
        const funds = `${path}/legs/${leg.seller}/funds`;
        const entries = entriesOf(funds);
        const moves = entries.filter(({ kind }) => kind.startsWith("funds_"));
        judged += moves.length;
        if (!sold) {
          expect(moves.length === 0, funds, moves);
          continue;
        }
        const [pending, payable] = [`seller:${leg.seller}:pending`, `seller:${leg.seller}:payable`];
        const allowed = facts.releasedWithin(funds).earliest - CLOCK_SLACK_MS;
        const answers = facts.callsOn(funds).filter(isOk);
        const last = answers.findLast(({ answer }) => answer.status === "released")?.answer;
        const released = Date.parse(last?.released_at ?? "");
        const releases = moves.filter(({ kind }) => kind === "funds_released");
        // A commit's entries share a time. After each before the release, the leg has put nothing into the payable balance.
        const before = entries.filter(
          ({ kind, posted_at }) => Date.parse(posted_at) < released && !/^break_/.test(kind),
        );
        const staysPending = before.every(({ posted_at }) => {
          const soFar = before.filter((each) => each.posted_at <= posted_at);
          const total = (/** @type {string} */ account) => sum(soFar, (each) => creditTo(each, account));
          return total(pending) >= 0 && total(payable) <= 0 && (total(pending) === 0 || total(payable) === 0);
        });
        const isReleasedOnce =
          released >= allowed &&
          releases.length <= 1 &&
          sum(moves, (each) => creditTo(each, pending)) === 0 &&
          (moves.length === 0 || sum(releases, (each) => creditTo(each, payable)) === last?.amount) &&
          eventsOf(`funds.released ${path}`).filter(({ data }) => data.seller === leg.seller).length === 1;
        const heard = facts.releasedWithin(funds).latest;
        const staysReleased = answers.every(
          ({ verb, sent, answer }) => (verb === "funds" && sent < heard) || isDeepStrictEqual(answer, last),
        );
        expect(staysPending && isReleasedOnce && staysReleased, funds, { staysPending, staysReleased }, last, entries);
      }
      if (judged > 0) expect(judged === journal.filter(({ kind }) => kind.startsWith("funds_")).length, "strays");
    },
    spoil: ({ evidence }) => ({ journal: tamper(evidence.journal, ({ kind }) => kind === "funds_deferred") }),
  },
  {
    name: "A challenged shopper is charged only after a pass in time, and each step is one event",
    check(facts, expect) {
      const eventsOf = eventsByCheckout(facts);
      for (const { path, challenge, final } of facts.saved.filter(({ body }) => body?.three_d_secure)) {
        const calls = facts.callsOn(path);
        const actions = calls.filter(isOk).flatMap(({ answer }) => answer.action ?? []);
        // A challenge that a restore had lost counts its time anew.
        const expires = calls.findLast(({ answer }) => answer.action)?.answer.action?.expires_at;
        const passed = challenge?.act === "pass" && challenge.status !== 409 ? challenge.sent : Infinity;
        const isInTime = passed < Date.parse(expires ?? "") + CLOCK_SLACK_MS;
        const captures = facts.operationsOf(path).filter(({ type }) => type === "capture");
        const [begun, ended] = ["requires_action", "authenticated"].map((is) => eventsOf(`checkout.${is} ${path}`));
        // A restore brings back the outcome, and not the steps on the way to it.
        const { lost } = facts.evidence;
        const isPassKept = captures.some(({ created }) => !lost || created < lost.from || created > lost.to);
        const isTold =
          (actions.length > 0 ? begun?.length === 1 : (begun?.length ?? 0) <= 1) &&
          (isPassKept ? ended?.length === 1 : (ended?.length ?? 0) <= Number(isInTime));
        const isSteady = actions.every((each) => isDeepStrictEqual(each, actions[0]));
        const mayCharge = captures.every(({ created }) => isInTime && created + CLOCK_SLACK_MS > passed);
        expect(mayCharge && isTold && isSteady, path, { mayCharge, isTold }, challenge, actions[0], final, captures);
      }
    },
    spoil: ({ evidence: { intents, finals } }) => ({
      intents: tamper(
        intents,
        ({ path, challenge }) => challenge && finals[path]?.status === "completed",
        () => ({ challenge: undefined }),
      ),
    }),
  },
  {
    name: "A final checkout changes only in its amounts, which are true and raise its version",
    check(facts, expect) {
      const { intents, finals, failed, lost, oldUntil } = facts.evidence;
      const refundsOf = group(intents, ({ of }) => of);
      const cameBack = new Set(failed.map(({ checkout }) => `/v1/checkouts/${checkout}`));
      /** @param {unknown} answer */
      const fixedPart = (answer) =>
        JSON.stringify(answer, (key, is) => (["version", "refunded", "charged_back"].includes(key) ? undefined : is));
      for (const { path, final } of facts.saved.filter(({ type }) => type === "checkout" && !lost)) {
        if (facts.asked(path, "put") < oldUntil) continue;
        const answers = facts.callsOn(path).flatMap((call) => (isOk(call) && isFinal(call.answer) ? call.answer : []));
        const odd = answers.find((each) =>
          each.version === final.version ? !isDeepStrictEqual(each, final) : fixedPart(each) !== fixedPart(final),
        );
        const refunded = sum(refundsOf(path), (each) =>
          finals[each.path]?.status === "succeeded" ? each.body?.amount : 0,
        );
        expect(!odd && (cameBack.has(path) || refunded === (final.refunded ?? 0)), path, { refunded }, odd, final);
      }
    },
    spoil: (facts) => {
      const last = facts.saved.findLast(({ final }) => final.refunded)?.final;
      return tamperFinal(facts, (final) => final === last, { refunded: 0 });
    },
  },
];
