// After a restore, clients send again whatever may have been saved, as the manual says, and go on once it is resumed.
import { once, setMaxListeners } from "node:events";
import { answerChallenge, deliver } from "./marketplace.mjs";
import { Dice, group, isOk, isRefusal, legIn, now, sleep } from "./tools.mjs";

/** @import { Traffic } from "./traffic.mjs" */
/** @import { Call, Intent, Verb } from "./types.js" */

const RESENDS_PER_S = 200;

/** @param {Traffic} traffic @param {Intent[]} intents @returns {Promise<{answered: Promise<unknown>}>} once the last client has begun */
export async function resend(traffic, intents) {
  setMaxListeners(0, traffic.resumed.signal);
  const callsOn = group(traffic.calls, ({ path }) => path.replace(/\/legs\/.*/, ""));
  /** A refund waits for the answers about its checkout. @type {Map<string | undefined, Promise<unknown>>} */
  const resent = new Map();
  const start = now();
  for (const [index, intent] of intents.entries()) {
    const answered = Promise.resolve(resent.get(intent.of)).then(() => repeat(traffic, intent, callsOn(intent.path)));
    resent.set(intent.path, answered);
    traffic.spawn(answered.then((answers) => goOn(traffic, intent, answers)));
    while (index > ((now() - start) / 1000) * RESENDS_PER_S) await sleep(10);
  }
  return { answered: Promise.all(resent.values()) };
}

/** A release doesn't wait for its checkout's look-up. @param {Traffic} traffic @param {Intent} intent @param {Call[]} before */
async function repeat(traffic, { path, body, byLeg }, before) {
  const put = await traffic.insist("put", path, body);
  if (!isOk(put)) return [put];
  const distinct = (/** @type {Verb[]} */ ...verbs) => {
    const calls = before.filter((call) => verbs.includes(call.verb) && !isRefusal(call));
    const same = group(calls, ({ verb, path, seller, terms }) => JSON.stringify([verb, path, seller, terms]));
    return [...same.all.values()].flatMap((calls) => calls.slice(0, 1)).sort((one, other) => one.sent - other.sent);
  };
  const releases = distinct("release").map(({ path }) => traffic.insist("release", path));
  const answers = [put];
  for (const { verb, terms, seller } of distinct("leg-capture", "leg-cancel")) {
    answers.push(await traffic.insist(verb, path, terms, seller));
  }
  if (before.some(({ verb }) => verb === "cancel")) answers.push(await traffic.insist("cancel", path));
  else if (body?.capture === "manual" && !byLeg) answers.push(await traffic.insist("capture", path));
  await Promise.all(releases);
  return answers;
}

/** @param {Traffic} traffic @param {Intent} intent @param {Call[]} answers the first is that of its PUT */
async function goOn(traffic, intent, [put, ...ends]) {
  if (!put || !isOk(put)) return;
  const { path, body, byLeg } = intent;
  const dice = new Dice(path);
  const isUncaptured = ends.some(({ verb, answer }) => verb === "capture" && answer.code === "never_made");
  if ((isUncaptured || byLeg || body?.three_d_secure) && !traffic.resumed.signal.aborted)
    await once(traffic.resumed.signal, "abort");
  if (isUncaptured) await traffic.insist("capture", path);
  if (byLeg) {
    const { legs = [] } = (await traffic.insist("get", path)).answer;
    const waiting = legs.filter(({ status }) => status === "pending");
    const termsOf = (/** @type {string} */ seller) => ends.find((call) => call.seller === seller && call.terms)?.terms;
    await Promise.all(waiting.map(({ seller }) => traffic.insist("leg-capture", path, termsOf(seller) ?? {}, seller)));
  }
  const action = body?.three_d_secure && (await traffic.insist("get", path)).answer.action;
  if (action && !intent.challenge) await answerChallenge(traffic, intent, action.url, "pass");
  if (action) await traffic.insist("resume", path);
  await traffic.follow(path, dice);
  const deferred = (body?.legs ?? []).filter((leg) => leg.payable_at || leg.payable_on_release);
  const final = deferred.length > 0 ? (await traffic.insist("get", path)).answer : {};
  const sold = deferred.filter(({ seller }) => !final.reason && legIn(final, seller)?.status === "captured");
  await Promise.all(sold.map((leg) => deliver(traffic, path, leg, dice)));
}
