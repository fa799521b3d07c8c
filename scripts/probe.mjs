// Starts 100 checkouts a second, resends each until it is accepted, and prints the longest that one took.
// Their cards are declined, so they leave the ledger, and an audit that runs meanwhile, alone.
// Usage: TPAY_ADMIN_KEY=... node scripts/probe.mjs SECONDS URL[,URL...]

import { setTimeout as sleep } from "node:timers/promises";

const EVERY_MS = 10;
const RESEND_MS = 100;
const GIVE_UP_MS = 20_000;
const seconds = Number(process.argv[2]);
const urls = (process.argv[3] ?? "").split(",");
const run = Date.now().toString(36);
const headers = { authorization: `Bearer ${process.env["TPAY_ADMIN_KEY"]}`, "content-type": "application/json" };
const body = JSON.stringify({
  shopper: "probe",
  currency: "USD",
  payment_method: "tok_decline",
  legs: [{ seller: "probe", amount: 100 }],
});

/** @type {Map<string, number>} */
const refusals = new Map();

/** @param {string} path @returns {Promise<boolean>} whether the checkout was accepted */
async function submit(path) {
  const url = urls[Math.floor(Math.random() * urls.length)] + path;
  let reason = "no answer";
  try {
    const response = await fetch(url, { method: "PUT", headers, body, signal: AbortSignal.timeout(5000) });
    const answer = /** @type {{detail?: string}} */ (await response.json());
    if (response.ok) return true;
    reason = `${response.status} ${answer.detail?.replace(/\d+/g, "N").slice(0, 50)}`;
  } catch {
    // It counts as no answer.
  }
  refusals.set(reason, (refusals.get(reason) ?? 0) + 1);
  return false;
}

/** @param {number} index @returns {Promise<number>} milliseconds until it was accepted */
async function write(index) {
  await sleep(index * EVERY_MS);
  const startMs = performance.now();
  while (!(await submit(`/v1/checkouts/probe-${run}-${index}`))) {
    if (performance.now() - startMs > GIVE_UP_MS) return Infinity;
    await sleep(RESEND_MS);
  }
  return performance.now() - startMs;
}

const tookMs = await Promise.all(Array.from({ length: (seconds * 1000) / EVERY_MS }, (_, index) => write(index)));
const [commonest] = [...refusals].sort((one, other) => other[1] - one[1]);
console.log(`slowest write ${Math.round(Math.max(...tookMs))} ms${commonest ? ` (${commonest[1]} x ${commonest[0]})` : ""}`);
