// Promises about the answers that clients get.
import { isDeepStrictEqual } from "node:util";
import { tamper, tamperFinal } from "../facts.mjs";
import { CLOCK_SLACK_MS, SETTLE_MS, isFinal, isOk, isRefusal, isUnknown, legIn } from "../tools.mjs";

/** @import { Body, Call, Pledge } from "../types.js" */

/** @type {Record<string, string[]>} */
const MAY_BECOME = {
  requires_action: ["authorized", "completed", "compensating", "compensated"],
  pending: [
    "requires_action",
    "authorized",
    "completed",
    "compensating",
    "compensated",
    "paid",
    "returned",
    "succeeded",
    "failed",
  ],
  authorized: ["completed", "compensating", "compensated"],
  compensating: ["compensated"],
  paid: ["returned"],
};

/** @type {Record<string, string>} */
const TOO_LATE = { cancel: "already_completed", capture: "already_compensated" };

/** @param {Call} call */
const isTurnedAway = ({ status, answer }) =>
  status === 409 && ["already_paid", "never_made"].includes(answer.code ?? "");
const HOLD_MS = 7 * 86_400_000;

/** @param {Body} body */
const meaning = ({ shopper, currency, seller, amount, legs }) => ({
  ...(legs ? { shopper, currency } : { amount, ...(currency ? { currency } : { seller }) }),
  legs: legs
    ?.map((leg) =>
      [leg.seller, leg.amount, leg.fee, leg.tax, leg.payable_on_release, Date.parse(leg.payable_at ?? "")].join(),
    )
    .sort(),
});

/** @param {Call} call */
const isUndone = ({ answer }) => answer.status === "compensating" || answer.status === "compensated";

/** @type {Pledge[]} */
export const CLIENT_PROMISES = [
  {
    name: "1 Acknowledged work survives, as it was asked for",
    check(facts, expect) {
      for (const { path, body, type } of facts.evidence.intents) {
        const acknowledged = facts.heard(path, () => true);
        if (!body || acknowledged === Infinity) continue;
        const final = facts.evidence.finals[path];
        const kept = final && meaning(type === "refund" ? { ...final, currency: undefined } : final);
        const missed = facts.callsOn(path).find((call) => call.status === 404 && call.sent > acknowledged);
        expect(isDeepStrictEqual(kept, meaning(body)) && !missed, path, final, missed);
      }
    },
    spoil: (facts) => tamperFinal(facts, ({ legs }) => legs, { legs: [] }),
  },
  {
    name: "What a lost cluster showed as final comes back so, if the gateway has it",
    check(facts, expect) {
      const { lost, calls, finals, oldUntil } = facts.evidence;
      for (const call of calls.filter((call) => lost && call.sent < lost.to && call.verb !== "balance" && isOk(call))) {
        const { path, answer: was } = call;
        const is = finals[path];
        const wasVoided = facts.leftByLostCluster(path, "void").length > 0;
        // Release 0.2 showed no codes.
        const hasSameCode = is?.decline_code === was.decline_code || (!was.decline_code && call.sent < oldUntil);
        const wasDeclined = was.reason === "authorization_declined" || was.reason === "declined";
        if (["completed", "succeeded", "returned"].includes(was.status ?? ""))
          expect(is?.status === was.status, was, is);
        else if (was.status === "paid") expect(is?.status === "paid" || is?.status === "returned", was, is);
        else if (was.status === "compensated" && (wasVoided || wasDeclined))
          expect(is?.status === was.status && is.reason === was.reason && hasSameCode, was, is);
        else if (was.status === "compensated" || was.status === "failed")
          expect(!is || is.status === was.status, was, is);
        for (const leg of was.per_leg ? (was.legs ?? []).filter(({ status }) => status === "captured") : []) {
          const kept = legIn(is, leg.seller);
          expect(kept?.status === "captured" && isDeepStrictEqual(kept.capture, leg.capture), was, is);
        }
      }
    },
    spoil(facts) {
      const { lost, calls } = facts.evidence;
      const shown = calls.filter((call) => lost && call.sent > lost.backedUp && call.sent < lost.to && isOk(call));
      /** @param {string} was @param {string} is */
      const comesBack = (was, is) => {
        const paths = new Set(shown.filter(({ answer }) => answer.status === was).map(({ path }) => path));
        return tamperFinal(facts, (_, path) => paths.has(path), { status: is });
      };
      return [
        comesBack("completed", "compensated"),
        comesBack("compensated", "completed"),
        comesBack("succeeded", "failed"),
        comesBack("paid", "failed"),
      ];
    },
  },
  {
    name: "2 Everything is final within 60 s of the heal",
    check(facts, expect) {
      for (const { path, body, final } of facts.saved) {
        const lateS = (facts.heard(path) - facts.evidence.healed - SETTLE_MS) / 1000;
        expect(isFinal(final) && (!body || lateS <= 0), path, final, { lateS });
      }
    },
    spoil: ({ evidence }) => ({ healed: evidence.healed - SETTLE_MS }),
  },
  {
    name: "4 A status or version never moves backward",
    check(facts, expect) {
      for (const { path } of facts.saved) {
        const answered = facts.callsOn(path).filter(isOk);
        for (const { sent, answer } of answered) {
          const earlier = answered.filter(({ done }) => done < sent).map((call) => call.answer);
          const ahead = earlier.find(
            ({ status = "", version = 0, reason }) =>
              version > (answer.version ?? -1) ||
              (reason && reason !== answer.reason) ||
              (status !== answer.status && !MAY_BECOME[status]?.includes(answer.status ?? "")),
          );
          if (earlier.length > 0) expect(!ahead, path, ahead, answer);
        }
      }
    },
    spoil: ({ evidence }) => ({
      calls: tamper(
        evidence.calls,
        ({ answer }) => answer.status === "compensated",
        ({ answer }) => ({ answer: { ...answer, status: "authorized" } }),
      ),
    }),
  },
  {
    name: "4 A leg's status never moves backward",
    check(facts, expect) {
      for (const { path } of facts.saved.filter(({ type }) => type === "checkout")) {
        const answered = facts.callsOn(path).filter(isOk);
        for (const { sent, answer } of answered) {
          for (const earlier of answered.filter(({ done }) => done < sent)) {
            const movedOn = earlier.answer.legs?.every(({ seller, status: was }) => {
              const is = answer.legs?.find((leg) => leg.seller === seller)?.status;
              const mayBecome = answer.per_leg
                ? was === "capturing" && is !== "pending"
                : was === "captured" && is === "reversed";
              return is && (is === was || was === "pending" || mayBecome);
            });
            expect(movedOn, path, earlier.answer, answer);
          }
        }
      }
    },
    spoil: ({ evidence }) => ({
      calls: tamper(
        evidence.calls,
        ({ answer }) => answer.status === "completed",
        ({ answer }) => ({ answer: { ...answer, legs: answer.legs?.map((leg) => ({ ...leg, status: "pending" })) } }),
      ),
    }),
  },
  {
    name: "5 A refused request saved nothing, and never will",
    check(facts, expect) {
      for (const { path, body } of facts.evidence.intents) {
        if (!body || facts.asked(path, "put") < Infinity) continue;
        expect(!facts.evidence.finals[path] && facts.operationsOf(path).length === 0, path, facts.callsOn(path));
      }
    },
    spoil: ({ evidence, saved }) => ({
      calls: evidence.calls.map((call) => (call.path === saved[0]?.path ? { ...call, status: 503 } : call)),
    }),
  },
  {
    name: "A payment that gets `already_paid` or `never_made` is neither saved nor booked",
    check(facts, expect) {
      for (const { path } of facts.calls.filter((call) => call.verb === "put" && isTurnedAway(call))) {
        const since = facts.evidence.lost?.to ?? 0;
        const puts = facts.callsOn(path).filter(({ verb, sent }) => verb === "put" && sent >= since);
        // Another copy may have come when the balance covered it.
        if (!puts.every((call) => isTurnedAway(call) || isRefusal(call))) continue;
        expect(!facts.evidence.finals[path] && facts.entriesOf(path).length === 0, path, puts);
      }
    },
    spoil: ({ calls, evidence }) => ({
      finals: {
        ...evidence.finals,
        ...Object.fromEntries(calls.filter(isTurnedAway).map(({ path }) => [path, { status: "failed" }])),
      },
    }),
  },
  {
    name: "5 Answers have the documented codes, and refusals are retriable",
    check(facts, expect) {
      for (const call of facts.calls.filter(({ status }) => status > 0)) {
        const { verb, status, answer } = call;
        if (isRefusal(call)) expect(answer.retriable && call.retryAfter, call);
        else if (isUnknown(call)) expect(answer.retriable && answer.code === "outcome_unknown", call);
        else if (verb === "put" && answer.code === "already_paid")
          expect(status === 409 && facts.namesItsLostPayout(call), call);
        else if ((verb === "put" || verb === "capture") && answer.code === "never_made")
          expect(status === 409 && facts.wasNeverMade(call), call);
        else if (verb === "clash") expect(status === 409 && answer.code === "id_reused", call);
        else if (verb === "get") expect(status === 200 || status === 404, call);
        else if (["balance", "trial", "challenge", "funds", "release"].includes(verb)) expect(status === 200, call);
        // The promise about calls on a leg judges their codes.
        else if (verb.startsWith("leg-")) expect(isOk(call) || status === 409, call);
        else if (status === 409) expect(verb in TOO_LATE && answer.code === TOO_LATE[verb], call);
        else expect(status === (isFinal(answer) ? 200 : 202), call);
      }
    },
    spoil: ({ evidence }) => ({ calls: tamper(evidence.calls, isOk, () => ({ status: 500 })) }),
  },
  {
    name: "A cancel or capture does what its answer says",
    check({ calls, evidence }, expect) {
      for (const call of calls) {
        const final = evidence.finals[call.path]?.status;
        if (call.verb === "cancel" && isOk(call)) expect(isUndone(call) && final === "compensated", call, final);
        if (call.verb === "cancel" && call.status === 409) expect(final === "completed", call, final);
        if (call.verb === "capture" && call.status === 409 && !isTurnedAway(call))
          expect(final === "compensated", call, final);
      }
    },
    spoil: ({ evidence }) => ({
      calls: tamper(
        evidence.calls,
        (call) => call.verb === "cancel" && isOk(call),
        () => ({ status: 409 }),
      ),
    }),
  },
  {
    name: "A hold says when it ends, and waits for its capture or cancel",
    check(facts, expect) {
      for (const { path, body } of facts.saved.filter(({ body }) => body?.capture === "manual")) {
        const released = facts.askedToEnd(path);
        const authorized = facts.heard(path, ({ status }) => status === "authorized");
        for (const { sent, done, answer } of facts.callsOn(path).filter(isOk)) {
          if (sent > authorized && done < released) expect(answer.status === "authorized", path, body, answer);
          const { hold_expires_at: ends, created_at: created = "" } = answer;
          if (ends) expect(Date.parse(ends) - Date.parse(created) === HOLD_MS, path, answer);
        }
      }
    },
    spoil: ({ evidence }) => ({
      calls: tamper(
        evidence.calls,
        ({ answer }) => answer.hold_expires_at,
        ({ answer }) => ({ answer: { ...answer, hold_expires_at: answer.created_at } }),
      ),
    }),
  },
  {
    name: "A checkout is given up only for a true reason",
    check(facts, expect) {
      for (const { path, body, final } of facts.saved.filter(({ final }) => final.status === "compensated")) {
        /** @param {string} type */
        const declined = (type) =>
          facts.operationsOf(path).some((each) => each.type === type && each.status === "declined");
        const undone = facts.heard(path, ({ reason }) => reason !== undefined);
        const clockStart = facts.asked(path, body?.capture === "manual" ? "capture" : "put");
        const timeoutS = body?.three_d_secure?.timeout_s ?? body?.timeout_s ?? 0;
        const expires = facts.callsOn(path).find(({ answer }) => answer.action)?.answer.action?.expires_at;
        /** @type {Record<string, boolean>} */
        const truths = {
          authorization_declined: declined("authorization"),
          capture_declined:
            declined("capture") || (final.legs ?? []).some(({ seller }) => facts.wasLegCutOff(path, seller)),
          canceled:
            facts.asked(path, final.per_leg || facts.lostItsLegCancels(path) ? "leg-cancel" : "cancel") < undone,
          timed_out:
            facts.wasCutOff(path, body) ||
            undone >= (expires ? Date.parse(expires) - CLOCK_SLACK_MS : clockStart + timeoutS * 1000),
        };
        expect(truths[final.reason ?? ""], path, final);
      }
    },
    spoil: (facts) =>
      tamperFinal(facts, ({ reason }) => reason === "authorization_declined", { reason: "capture_declined" }),
  },
];
