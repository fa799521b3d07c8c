// Adds history cheaply: the largest orders that the API takes, about 3.7 KB each, on cards that are declined.
// They leave the ledger, and a later audit, alone. A sale's history has about seven times as many keys for its size.
// Usage: TPAY_ADMIN_KEY=... node scripts/fill.mjs SECONDS PER_SECOND URL[,URL...]

import { Agent, request } from "node:http";
import { setTimeout as sleep } from "node:timers/promises";

const CONNECTIONS = 384;
const [seconds, rate] = [Number(process.argv[2]), Number(process.argv[3])];
const urls = (process.argv[4] ?? "").split(",");
const agent = new Agent({ keepAlive: true });
const headers = { authorization: `Bearer ${process.env["TPAY_ADMIN_KEY"]}`, "content-type": "application/json" };
const legs = Array.from({ length: 50 }, (_, leg) => ({ seller: `s${leg}-`.padEnd(64, "x"), amount: 100 }));
const body = Buffer.from(JSON.stringify({ shopper: "u".repeat(64), currency: "USD", payment_method: "tok_decline", legs }));
const startMs = performance.now();
let offered = 0;
let accepted = 0;

/** @param {string | undefined} url @returns {Promise<boolean>} whether the checkout was accepted */
function submit(url) {
  return new Promise((resolve) => {
    request(`${url}/v1/checkouts/${crypto.randomUUID()}`, { method: "PUT", agent, headers }, (response) =>
      response.resume().on("close", () => resolve((response.statusCode ?? 500) < 300)),
    )
      .on("error", () => resolve(false))
      .end(body);
  });
}

/** @param {string | undefined} url */
async function offer(url) {
  while (performance.now() - startMs < seconds * 1000) {
    const earlyMs = (offered++ * 1000) / rate - (performance.now() - startMs);
    if (earlyMs > 1) await sleep(earlyMs);
    if (await submit(url)) accepted++;
    else await sleep(100);
  }
}

await Promise.all(Array.from({ length: CONNECTIONS }, (_, index) => offer(urls[index % urls.length])));
agent.destroy();
console.log(`${accepted} of ${offered} accepted`);
