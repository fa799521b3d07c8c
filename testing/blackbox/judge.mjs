import { Facts } from "./facts.mjs";
import { CLIENT_PROMISES } from "./promises/clients.mjs";
import { FEED_PROMISES } from "./promises/feeds.mjs";
import { GATEWAY_PROMISES } from "./promises/gateway.mjs";
import { LATE_FACT_PROMISES } from "./promises/late-facts.mjs";
import { LEDGER_PROMISES } from "./promises/ledger.mjs";
import { MARKETPLACE_PROMISES } from "./promises/marketplace.mjs";
import { READING_PROMISES } from "./promises/readings.mjs";

/** @import { Evidence, Pledge, Verdict } from "./types.js" */

const EXAMPLES = 3;
const EXAMPLE_CHARS = 1500;
export const PROMISES = [
  ...CLIENT_PROMISES,
  ...GATEWAY_PROMISES,
  ...LATE_FACT_PROMISES,
  ...LEDGER_PROMISES,
  ...MARKETPLACE_PROMISES,
  ...READING_PROMISES,
  ...FEED_PROMISES,
];

/** @param {Pledge} promise @param {Facts} facts */
function hold(promise, facts) {
  const result = { checked: 0, broken: 0, examples: /** @type {string[]} */ ([]) };
  promise.check(facts, (holds, ...context) => {
    result.checked++;
    if (!holds && result.broken++ < EXAMPLES) result.examples.push(JSON.stringify(context).slice(0, EXAMPLE_CHARS));
  });
  return result;
}

/** Holds the evidence against each promise, and then its spoiled copies, which must each fare worse. @param {Evidence} evidence @returns {Verdict[]} */
export function judge(evidence) {
  const facts = new Facts(evidence);
  return PROMISES.map((promise) => {
    const result = hold(promise, facts);
    const changes = [promise.spoil(facts)].flat().filter((change) => Object.keys(change).length > 0);
    const caught =
      changes.length > 0 &&
      changes.every((change) => hold(promise, new Facts({ ...evidence, ...change })).broken > result.broken);
    return { name: promise.name, ...result, caught };
  });
}
