import { LONGEST_HOLD_MS } from "./weather.mjs";
import { group, hasEnded, isFinal, isOk, isRefusal, legIn, sum } from "./tools.mjs";

/** @import { Answer, Body, Break, Call, Entry, Evidence } from "./types.js" */

/** The path of the resource that an entry or operation belongs to. @param {Partial<Record<"checkout" | "refund" | "payout" | "seller", string>>} owner */
export function pathOf({ checkout, refund, payout, seller }) {
  if (payout) return `/v1/sellers/${seller}/payouts/${payout}`;
  return checkout && `/v1/checkouts/${checkout}${refund ? `/refunds/${refund}` : ""}`;
}

/** @param {Entry} entry @param {string} account */
export const creditTo = (entry, account) =>
  entry.postings.reduce((net, each) => net + (each.account === account ? each.credit - each.debit : 0), 0);

/** Entries that no request of a client causes. */
const UNASKED = /^(break_|rounding_|chargeback|clawback_|capture_failed|refund_returned|gateway_fee|transfer_)/;

/** @param {Call[]} calls */
const firstDone = (calls) => Math.min(...calls.map(({ done }) => done));

/** The evidence, indexed. */
export class Facts {
  /** @param {Evidence} evidence */
  constructor(evidence) {
    this.evidence = evidence;
    const { lost } = evidence;
    /** A restore takes back the answers since its backup, so those calls have unknown outcomes. */
    this.calls = evidence.calls.map((call) =>
      lost && call.done > lost.from && call.sent < lost.to && !isRefusal(call) ? { ...call, status: 0 } : call,
    );
    this.callsOn = group(this.calls, ({ path }) => path);
    this.entriesOf = group(
      evidence.journal.filter(({ kind }) => !UNASKED.test(kind) && !kind.startsWith("funds_")),
      pathOf,
    );
    this.operationsOf = group(evidence.operations, pathOf);
    this.childrenOf = group(evidence.operations, ({ parent }) => parent);
    this.breaksOf = group(evidence.breaks, (found) => found.gateway_operation);
    this.saved = evidence.intents.flatMap((intent) => {
      const final = evidence.finals[intent.path];
      return final ? [{ ...intent, final }] : [];
    });
  }

  /** The gateway's succeeded operations. @param {string | undefined} path @param {string} type */
  moved(path, type) {
    return this.operationsOf(path).filter((each) => each.type === type && each.status === "succeeded");
  }

  /** The sum of an operation's succeeded children of these types. @param {{id: string}} parent @param {string[]} types */
  totalUnder({ id }, ...types) {
    const own = this.childrenOf(id).filter(({ type, status }) => types.includes(type) && status === "succeeded");
    return sum(own, ({ amount }) => amount);
  }

  /** When a client first heard such an answer. @param {string | undefined} path @param {(answer: Answer) => boolean} test */
  heard(path, test = isFinal) {
    return firstDone(this.callsOn(path).filter((call) => isOk(call) && test(call.answer)));
  }

  /** When a client first sent this. @param {string | undefined} path @param {string} verb @param {string} [seller] */
  asked(path, verb, seller) {
    const calls = this.callsOn(path).filter(
      (call) => call.verb === verb && !isRefusal(call) && (!seller || call.seller === seller),
    );
    return Math.min(...calls.map(({ sent }) => sent));
  }

  /** When a client first asked to end this hold, or a part of it. @param {string} path */
  askedToEnd(path) {
    return Math.min(...["capture", "cancel", "leg-capture", "leg-cancel"].map((verb) => this.asked(path, verb)));
  }

  /** A checkout's legs that have a sale, with the amounts that it goes by. @param {Answer | undefined} checkout */
  soldLegs(checkout) {
    const { per_leg, status, legs = [] } = checkout ?? {};
    const sold = legs.filter((leg) => (per_leg ? leg.status === "captured" : status === "completed"));
    return sold.map((leg) => ({ ...leg, ...leg.capture }));
  }

  /** The times between which clients know that a leg's funds were released. @param {string} funds their path */
  releasedWithin(funds) {
    const [path = "", seller] = funds.replace(/\/funds$/, "").split("/legs/");
    const due = Date.parse(legIn(this.evidence.finals[path], seller)?.payable_at ?? "") || Infinity;
    const latest = this.heard(funds, ({ status }) => status === "released");
    return { earliest: Math.min(due, this.asked(funds, "release")), latest };
  }

  /** The times between which clients know that an entry was posted. @param {Entry} entry */
  postedWithin(entry) {
    if (UNASKED.test(entry.kind) || entry.kind === "payout_returned") return { earliest: -Infinity, latest: Infinity };
    const path = pathOf(entry);
    if (entry.kind === "funds_released") return this.releasedWithin(`${path}/legs/${entry.seller}/funds`);
    // These also come with refunds and chargebacks.
    if (entry.kind.startsWith("funds_")) return { earliest: this.asked(path, "put"), latest: Infinity };
    if (entry.kind === "sale" && this.evidence.finals[path ?? ""]?.per_leg) {
      const latest = this.heard(path, (answer) => legIn(answer, entry.seller)?.status === "captured");
      return { earliest: this.asked(path, "leg-capture", entry.seller), latest };
    }
    const run = this.evidence.runs.find(({ id }) => entry.payout === `run-${id}`);
    const latest = entry.kind === "payout_reserved" ? this.heard(path, () => true) : this.heard(path);
    return { earliest: run?.started ?? this.asked(path, "put"), latest };
  }

  /** Whether the gateway paid this payout while a restore lost it, and the answer names that break. @param {Call} call */
  namesItsLostPayout({ path, answer }) {
    const { lost } = this.evidence;
    return this.moved(path, "payout").some(
      ({ id, created }) =>
        lost &&
        created < lost.to + LONGEST_HOLD_MS &&
        this.breaksOf(id).some((found) => answer.detail?.includes(` ${found.id} `)),
    );
  }

  /** The operations that the gateway had from a cluster that was lost. @param {string | undefined} path @param {string} type */
  leftByLostCluster(path, type) {
    const { lost } = this.evidence;
    return this.operationsOf(path).filter((each) => lost && each.type === type && each.created < lost.to);
  }

  /** Whether a backup can hold this checkout as open. @param {string | undefined} path */
  mayBeOpenInBackup(path) {
    const { lost } = this.evidence;
    return lost !== undefined && this.asked(path, "put") < lost.backedUp && this.heard(path) > lost.from;
  }

  /**
   * Whether a restore had to undo this checkout, with no reason at the gateway to go by: all its captures were due when
   * the cluster was lost, some were never made, and nothing was declined or voided.
   * @param {string} path @param {Body | undefined} body
   */
  wasCutOff(path, body) {
    const { lost } = this.evidence;
    const [holds = [], captures = [], voids = []] = ["authorization", "capture", "void"].map((type) =>
      this.leftByLostCluster(path, type),
    );
    const isUndoneByRestore = lost && this.heard(path, ({ reason }) => reason !== undefined) > lost.to;
    if (!isUndoneByRestore || voids.length > 0 || [...holds, ...captures].some(({ status }) => status === "declined"))
      return false;
    if (holds.length === 0) return this.mayBeOpenInBackup(path);
    const askedWhole = captures.length > 0 ? lost.to : lost.backedUp;
    const wereDue = body?.capture !== "manual" || this.asked(path, "capture") < askedWhole;
    return wereDue && captures.length < (body?.legs?.length ?? 0);
  }

  /** Whether a backup had this leg's capture open, and it never reached the gateway. @param {string} path @param {string} seller */
  wasLegCutOff(path, seller) {
    const { lost } = this.evidence;
    return (
      lost !== undefined &&
      this.asked(path, "leg-capture", seller) < lost.backedUp &&
      this.heard(path, (answer) => hasEnded(legIn(answer, seller))) > lost.to &&
      !this.operationsOf(path).some((each) => each.type === "capture" && each.seller === seller)
    );
  }

  /** In release 0.3, a hold whose legs were all canceled left the same void as one that was canceled whole, and comes back as such. @param {string} path */
  lostItsLegCancels(path) {
    const { lost, finals, oldUntil } = this.evidence;
    const { per_leg, legs = [] } = finals[path] ?? {};
    return (
      !per_leg &&
      this.leftByLostCluster(path, "void").some(({ created }) => lost && created > lost.from && created < oldUntil) &&
      legs.every(({ seller }) => lost && this.asked(path, "leg-cancel", seller) < lost.to) &&
      this.operationsOf(path).every(({ type }) => type !== "capture")
    );
  }

  /** Whether this request came between a restore and its resumption, and the gateway hadn't made it. @param {Call} call */
  wasNeverMade({ verb, path, sent, done, seller }) {
    const { lost, resumed } = this.evidence;
    const made = this.operationsOf(path)
      .filter((each) => !seller || each.seller === seller)
      .some(
        ({ type, status, created }) =>
          created < done && (verb === "put" ? type === "authorization" || status !== "declined" : type === "capture"),
      );
    return lost && done > lost.to && sent < (resumed?.to ?? Infinity) && !made;
  }
}

/**
 * A copy of a list in which the last item that passes the test is changed or, without a change, left out.
 * @template T @param {T[]} items @param {(item: T) => unknown} test @param {(item: T) => Partial<T>} [change]
 */
export function tamper(items, test, change) {
  const at = items.findLastIndex(test);
  return items.flatMap((item, index) => (index !== at ? [item] : change ? [{ ...item, ...change(item) }] : []));
}

/** The final answers, with one of them changed. @param {Facts} facts @param {(final: Answer, path: string) => unknown} test @param {Answer} change */
export function tamperFinal({ saved, evidence }, test, change) {
  const found = saved.find(({ final, path }) => test(final, path));
  return found ? { finals: { ...evidence.finals, [found.path]: { ...found.final, ...change } } } : {};
}

/** The breaks, with one changed or left out. @param {Facts} facts @param {(found: Break) => unknown} test @param {() => Partial<Break>} [change] */
export const tamperBreak = ({ evidence: { breaks } }, test, change) =>
  breaks.some(test) ? { breaks: tamper(breaks, test, change) } : {};

/** The breaks, and one about the gateway's last capture, which the restore, if any, didn't lose. @param {Facts} facts @param {string} cause */
export function inventBreak({ evidence: { breaks, operations } }, cause) {
  const captures = operations.filter(({ type, status }) => type === "capture" && status === "succeeded");
  const last = captures.sort((one, other) => one.created - other.created).at(-1);
  if (!last) return {};
  const { id, checkout, seller } = last;
  const found = { id: "invented", status: "resolved", resolution: "matched", cause, gateway_operation: id };
  return { breaks: [...breaks, { ...found, checkout, seller }] };
}
