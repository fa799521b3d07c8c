// Promises about entries, balances, refunds and payouts.
import { isDeepStrictEqual } from "node:util";
import { creditTo, pathOf, tamper, tamperFinal } from "../facts.mjs";
import { group, isOk, sum } from "../tools.mjs";
import { accountPath } from "../traffic.mjs";

/** @import { Facts } from "../facts.mjs" */
/** @import { Entry, Leg, Pledge, Posting } from "../types.js" */
/** @typedef {[account: string, amount: number][]} Side */

const [CLEARING, DUE] = ["gateway:clearing", "platform:refunds_due"];
/** @param {string | undefined} seller */
const payableOf = (seller) => `seller:${seller}:payable`;

/** The documented table of entry kinds. @param {string} kind @param {Leg} leg @returns {Posting[]} */
function postingsFor(kind, { seller, amount, fee, tax }) {
  const [payable, transit] = [payableOf(seller), `seller:${seller}:in_transit`];
  /** @type {Side} */
  const earned = [[payable, amount - tax], ["platform:tax", tax], ["platform:fees", fee]]; // prettier-ignore
  /** @type {(account: string) => Side} */
  const whole = (account) => [[account, amount]];
  /** @type {(account: string) => Side} */
  const withFee = (account) => [...whole(account), [payable, fee]];
  /** @type {Record<string, [debits: Side, credits: Side]>} */
  const table = {
    sale: [withFee(CLEARING), earned],
    capture_held: [whole(CLEARING), whole(DUE)],
    capture_reversed: [whole(DUE), whole(CLEARING)],
    refund_reserved: [earned, withFee(DUE)],
    refund_paid: [whole(DUE), whole(CLEARING)],
    refund_failed: [withFee(DUE), earned],
    payout_reserved: [whole(payable), whole(transit)],
    payout_paid: [whole(transit), whole(CLEARING)],
    payout_failed: [whole(transit), whole(payable)],
    payout_returned: [whole(CLEARING), whole(payable)],
  };
  const [debits = [], credits = []] = table[kind] ?? [];
  return [
    ...debits.map(([account, debit]) => ({ account, debit, credit: 0 })),
    ...credits.map(([account, credit]) => ({ account, debit: 0, credit })),
  ].filter(({ debit, credit }) => debit + credit > 0);
}

/** @param {{kind: string, currency?: string, postings: Posting[]}} entry */
function describe({ kind, currency, postings }) {
  const accounts = [...group(postings, ({ account }) => account).all];
  const lines = accounts.map(([name, own]) => `${name} ${sum(own, (p) => p.debit)}/${sum(own, (p) => p.credit)}`);
  return `${kind} ${currency}: ${lines.sort().join(", ")}`;
}

/** @param {Facts} facts @param {Facts["saved"][number]} resource */
function entriesDue(facts, { path, type, final, seller = "", of }) {
  const { status, reason, legs = [], amount = 0, fee = 0, tax = 0 } = final;
  const { currency } = facts.evidence.finals[of ?? path] ?? {};
  /** @param {string[]} kinds @param {Leg} leg */
  const entries = (kinds, leg) => kinds.map((kind) => describe({ kind, currency, postings: postingsFor(kind, leg) }));
  if (status === "completed") return facts.soldLegs(final).flatMap((leg) => entries(["sale"], leg));
  if (type === "checkout") {
    return facts.moved(path, "capture").flatMap((capture) => {
      const leg = legs.find((each) => each.seller === capture.seller) ?? { seller, amount, fee, tax };
      const reversals = facts.moved(path, "refund").filter(({ parent }) => parent === capture.id);
      return [
        ...entries(["capture_held"], leg),
        ...reversals.flatMap(({ amount }) => entries(["capture_reversed"], { ...leg, amount })),
      ];
    });
  }
  if (status === "failed" && reason !== "declined") return [];
  const returns = facts.moved(path, "payout_return");
  return [
    ...entries([`${type}_reserved`, `${type}_${status === "failed" ? "failed" : "paid"}`], {
      seller,
      amount,
      fee,
      tax,
    }),
    ...returns.flatMap(({ amount }) => entries(["payout_returned"], { seller, amount, fee, tax })),
  ];
}

/** Each account's postings, with the times between which they were posted. @param {Facts} facts */
function postingsByAccount(facts) {
  const postings = facts.evidence.journal.flatMap((entry) => {
    const { earliest, latest } = facts.postedWithin(entry);
    return entry.postings.map(({ account, debit, credit }) => ({ account, debit, credit, earliest, latest, entry }));
  });
  return group(postings, ({ account, entry }) => accountPath(account, entry.currency));
}

/** @param {[time: number, amount: number][]} amounts @returns {(time: number) => number} */
function totalBefore(amounts) {
  const sorted = amounts.toSorted(([one], [other]) => one - other);
  let total = 0;
  const totals = sorted.map(([, amount]) => (total += amount));
  const times = Float64Array.from(sorted, ([time]) => time);
  return (time) => totals[times.findLastIndex((each) => each < time)] ?? 0;
}

/** Each reservation for a payout, with the payable balance that it left. @param {Entry[]} journal */
function reservations(journal) {
  return [...group(journal, ({ seller, currency }) => `${seller} ${currency}`).all.values()].flatMap((entries) => {
    let left = 0;
    const running = entries.map((entry) => ({ entry, left: (left += creditTo(entry, payableOf(entry.seller))) }));
    return running.filter(({ entry }) => entry.kind === "payout_reserved");
  });
}

/** The least that a seller can have had at any moment of a period. @param {ReturnType<ReturnType<typeof postingsByAccount>>} postings @param {number} from @param {number} to */
const leastBalance = (postings, from, to) =>
  sum(postings, ({ entry, account, debit, credit, earliest, latest }) =>
    (creditTo(entry, account) > 0 ? latest < from : earliest < to) ? credit - debit : 0,
  );

/** @type {Pledge[]} */
export const LEDGER_PROMISES = [
  {
    name: "3 Every entry and every trial balance balances",
    check({ evidence, calls }, expect) {
      for (const entry of evidence.journal) expect(sum(entry.postings, (p) => p.debit - p.credit) === 0, entry);
      for (const { answer } of calls.filter((call) => call.verb === "trial" && isOk(call))) {
        expect(
          answer.currencies?.every(({ debits, credits }) => debits === credits),
          answer,
        );
      }
    },
    spoil: ({ evidence }) => ({
      journal: tamper(evidence.journal, Boolean, ({ postings }) => ({ postings: postings.slice(1) })),
    }),
  },
  {
    name: "3 Each outcome has exactly its documented entries",
    check(facts, expect) {
      for (const resource of facts.saved) {
        const [due, posted] = [entriesDue(facts, resource).sort(), facts.entriesOf(resource.path).map(describe).sort()];
        expect(isDeepStrictEqual(due, posted), resource.path, due, posted);
      }
      for (const [path = "", entries] of facts.entriesOf.all) if (!facts.evidence.finals[path]) expect(false, entries);
    },
    spoil: ({ evidence }) => ({ journal: tamper(evidence.journal, ({ kind }) => kind === "sale") }),
  },
  {
    name: "4 A balance has all that was acknowledged or read before, and nothing invented",
    check(facts, expect) {
      const postingsOn = postingsByAccount(facts);
      const reads = facts.calls.filter((call) => call.verb === "balance" && isOk(call));
      for (const [path, own] of group(reads, ({ path }) => path).all) {
        for (const side of /** @type {const} */ (["debit", "credit"])) {
          const acknowledgedBy = totalBefore(postingsOn(path).map((each) => [each.latest, each[side]]));
          const possibleBy = totalBefore(postingsOn(path).map((each) => [each.earliest, each[side]]));
          const seen = own.map((read) => ({ read, done: read.done, shown: read.answer[`${side}s`] ?? NaN }));
          for (const { read, shown } of seen) {
            const before = seen.reduce((most, each) => (each.done < read.sent ? Math.max(most, each.shown) : most), 0);
            const [least, most] = [Math.max(before, acknowledgedBy(read.sent)), possibleBy(read.done)];
            expect(least <= shown && shown <= most, read, { side, least, most });
          }
        }
      }
    },
    spoil: ({ evidence }) => ({
      calls: tamper(
        evidence.calls,
        ({ path, status }) => path === accountPath("platform:fees", "USD") && status === 200,
        ({ answer }) => ({ answer: { ...answer, credits: (answer.credits ?? 0) - 1 } }),
      ),
    }),
  },
  {
    name: "5 A payout never exceeds the payable balance, nor fails when covered",
    check(facts, expect) {
      for (const { entry, left } of reservations(facts.evidence.journal)) {
        // A restored cluster books a payout that the gateway has, even before the sales that had covered it.
        const isRebooked =
          Date.parse(entry.posted_at) > (facts.evidence.lost?.to ?? Infinity) &&
          facts.leftByLostCluster(pathOf(entry), "payout").length > 0;
        expect(left >= 0 || isRebooked, entry, { left });
      }
      const postingsOn = postingsByAccount(facts);
      for (const { path, seller, final } of facts.saved.filter(({ final }) => final.reason === "insufficient_funds")) {
        const postings = postingsOn(accountPath(payableOf(seller), final.currency ?? ""));
        const least = leastBalance(postings, facts.asked(path, "put"), facts.heard(path));
        expect(least < (final.amount ?? 0), path, final, { least });
      }
    },
    spoil: ({ evidence: { journal } }) => ({
      journal: [...journal.filter(({ kind }) => kind === "payout_reserved").slice(0, 1), ...journal],
    }),
  },
  {
    name: "Refunds stay within their leg, and a full one returns its fee and tax",
    check(facts, expect) {
      const { saved, evidence } = facts;
      const refunds = saved.filter(({ type, final }) => type === "refund" && final.status === "succeeded");
      for (const [path = "", own] of group(refunds, ({ of }) => of).all) {
        const checkout = evidence.finals[path];
        const leg = facts.soldLegs(checkout).find(({ seller }) => seller === own[0]?.seller);
        /** @param {"amount" | "fee" | "tax"} part */
        const left = (part) => (leg?.[part] ?? NaN) - sum(own, ({ final }) => final[part]);
        const rests = [left("amount"), left("fee"), left("tax")];
        const isRight = rests.every((rest) => (left("amount") === 0 ? rest === 0 : rest >= 0));
        expect(checkout?.status === "completed" && isRight, leg, own);
      }
    },
    spoil: (facts) => tamperFinal(facts, ({ status }) => status === "succeeded", { amount: Number.MAX_SAFE_INTEGER }),
  },
  {
    name: "A run pays each due balance whole and once, skips a held seller, and sums up truly",
    check(facts, expect) {
      for (const run of facts.evidence.runs) {
        const id = `run-${run.id}`;
        const payouts = facts.saved.filter(({ path }) => path.endsWith(`/${id}`));
        /** @param {boolean} failed */
        const tally = (failed) => {
          const own = payouts.filter(({ final }) => (final.status === "failed") === failed);
          return { count: own.length, amount: sum(own, ({ final }) => final.amount) };
        };
        const { status, paid, declined } = run.summary;
        const truth = { status: "completed", paid: tally(false), declined: tally(true) };
        expect(isDeepStrictEqual({ status, paid, declined }, truth), run, truth);
        for (const { entry, left } of reservations(facts.evidence.journal).filter(({ entry }) => entry.payout === id)) {
          const isDue = entry.currency === run.currency && -creditTo(entry, payableOf(entry.seller)) > run.minimum;
          expect(isDue && left === 0 && entry.seller !== run.heldSeller, entry, { left });
        }
        const postingsOn = postingsByAccount(facts);
        for (const { path, seller } of facts.evidence.intents.filter(({ path }) => path.endsWith(`/${id}`))) {
          if (facts.evidence.finals[path] || seller === run.heldSeller) continue;
          const least = leastBalance(postingsOn(accountPath(payableOf(seller), run.currency)), run.started, Infinity);
          expect(least <= run.minimum, "passed over", seller, { least });
        }
      }
    },
    spoil: ({ evidence }) => ({ runs: tamper(evidence.runs, Boolean, ({ minimum }) => ({ minimum: minimum + 500 })) }),
  },
];
