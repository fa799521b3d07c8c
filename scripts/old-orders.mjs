// Places numbered orders, or reads or refunds them in a scattered order, at a steady rate. It prints how long each took to be saved or shown.
// Usage: TPAY_ADMIN_KEY=... node scripts/old-orders.mjs place|read|refund FIRST COUNT PER_SECOND CALLS URL[,URL...]

import { setTimeout as sleep } from "node:timers/promises";

const STRIDE = 7919;
const action = process.argv[2];
const [first, count, rate] = [Number(process.argv[3]), Number(process.argv[4]), Number(process.argv[5])];
const callCount = Number(process.argv[6]);
const urls = (process.argv[7] ?? "").split(",");
const headers = { authorization: `Bearer ${process.env["TPAY_ADMIN_KEY"]}`, "content-type": "application/json" };
const leg = { seller: "old-seller", amount: 100 };
let repeats = 0;

/** @param {number} index @returns {Promise<number>} the milliseconds until it was saved or shown */
async function call(index) {
  const id = `old-${first + (action === "place" ? index : (index * STRIDE) % count)}`;
  const url = `${urls[index % urls.length]}/v1/checkouts/${id}${action === "refund" ? "/refunds/r" : ""}`;
  const body = action === "place" ? { shopper: id, currency: "USD", payment_method: "tok_ok", legs: [leg] } : leg;
  const startMs = performance.now();
  for (;;) {
    const response = await fetch(url, action === "read" ? { headers } : { method: "PUT", headers, body: JSON.stringify(body) });
    const text = await response.text();
    if (response.ok) return performance.now() - startMs;
    if (response.status !== 429 && response.status < 500) throw new Error(`${url}: ${text}`);
    repeats++;
    await sleep(100);
  }
}

const startMs = performance.now();
const calls = [];
for (let index = 0; index < callCount; index++) {
  await sleep(Math.max(0, startMs + (index * 1000) / rate - performance.now()));
  calls.push(call(index));
}
const times = (await Promise.all(calls)).sort((one, other) => one - other);
const [p50, p99] = [0.5, 0.99].map((share) => times[Math.floor(share * callCount)]?.toFixed(1));
console.log(`${action} ${callCount} at ${rate} a second: p50 ${p50} ms, p99 ${p99} ms, ${repeats} repeats`);
