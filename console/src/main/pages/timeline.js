// A checkout's story, in the order of its saga. Only its start, its end and its entries have stored times.

/** @import { Child } from "../dom.js" */
/** @import { Entry, Operation, Progress, Timeline, Tone } from "../types.js" */
import { h } from "../dom.js";
import { duration, money, plural, time, words } from "../format.js";
import { icon } from "../icons.js";
import { badge, code } from "../parts.js";
import { nameOf, partyLink } from "../shares.js";

const NAMES = {
  authorization: "Authorization",
  capture: "Capture",
  void: "Release of the hold",
  reversal: "Refund of the capture",
};

/** @type {Record<string, string>} */
const ACTIVITIES = {
  queued: "Queued for the gateway",
  sending: "Sent, and waiting for the answer",
  searching: "Searching the gateway for it",
  polling: "Asking the gateway how it stands",
};

/** @type {Record<string, string>} */
const RESULTS = {
  no_answer: "got no definite answer",
  rejected: "was rejected by the gateway",
  error: "got an error",
  mismatch: "showed another operation",
  throttled: "was throttled",
  pending: "found it pending",
  not_found: "found no such operation",
};

/** @type {(tone: Tone, title: Child, ...notes: Child[]) => Element} */
const moment = (tone, title, ...notes) =>
  h(
    `li.${tone}`,
    {},
    h("span.mark", {}, icon(tone)),
    h(
      "div",
      {},
      h("div.title", {}, title),
      notes.map((note) => note && h("p", {}, note)),
    ),
  );

/** @param {Progress} progress */
function doing({ activity, next_in_ms = 0, requests, last_result = "" }) {
  if (activity === "saving") {
    return "The gateway has answered, and the outcome is about to be saved.";
  }
  const last = RESULTS[last_result] ? `; the last to end ${RESULTS[last_result]}` : "";
  return `${ACTIVITIES[activity] ?? `Next try in ${duration(next_in_ms)}`}. This leader has made ${plural(requests, "request")}${last}.`;
}

/** @type {(operation: Operation, currency: string) => Element} */
function call(
  { kind, seller, platform, amount, attempt, reference, status, gateway_operation, progress, failed_late },
  currency,
) {
  const unknown = progress?.outcome_unknown && progress.last_result !== "pending";
  /** @type {Record<string, Tone>} */
  const tones = { succeeded: "good", declined: "bad", abandoned: "plain" };
  const tone = tones[failed_late ? "declined" : status] ?? (unknown ? "warn" : "busy");
  const state = status === "open" ? (unknown ? "outcome_unknown" : "under_way") : status;
  return moment(
    tone,
    [
      h(
        "span",
        {},
        `${NAMES[kind]} of ${money(amount, currency)}`,
        (seller || platform) && [" for ", partyLink({ seller, platform }, currency)],
      ),
      failed_late ? badge("failed_later") : status !== "succeeded" && badge(state, tone),
    ],
    status === "abandoned" &&
      `The order ended before ${gateway_operation ? "the shopper had finished 3-D Secure" : "the gateway had made it"}.`,
    progress && doing(progress),
    attempt > 1 && `Try ${attempt}. The ${attempt === 2 ? "earlier one" : "earlier ones"} moved no money.`,
    gateway_operation ? code(gateway_operation) : ["Reference ", code(reference)],
  );
}

/** @type {(checkout: Timeline, entries: Entry[]) => Element} */
export function timeline(checkout, entries) {
  const { created_at, finished_at, reason, currency, operations, status } = checkout;
  /** @param {...string} kinds */
  const calls = (...kinds) =>
    operations.filter((each) => kinds.includes(each.kind)).map((each) => call(each, currency));
  const own = entries.filter((entry) => entry.kind === "sale" || entry.kind.startsWith("capture_"));
  const later = entries.filter((entry) => !own.includes(entry));
  const lastPosted = own.at(-1);
  return h(
    "ol.timeline",
    {},
    moment("good", "Checkout saved", `${time(created_at)} UTC`),
    calls("authorization", "capture"),
    reason && moment("plain", "Compensation decided", words(reason)),
    calls("void", "reversal"),
    lastPosted &&
      moment(
        "good",
        `${own.length === 1 ? "1 entry" : `${own.length} entries`} posted to the ledger`,
        `${time(lastPosted.posted_at)} UTC`,
      ),
    checkout.waiting?.cause === "ledger" && moment("busy", "Posting to the ledger"),
    finished_at &&
      moment(
        reason ? "plain" : "good",
        words(status),
        `${time(finished_at)} UTC, after ${duration(Date.parse(finished_at) - Date.parse(created_at))}`,
      ),
    later.map((entry) =>
      moment(
        "plain",
        h("span", {}, words(entry.kind), nameOf(entry) && [" for ", partyLink(entry, entry.currency)]),
        `${time(entry.posted_at)} UTC`,
      ),
    ),
  );
}
