// Times each kind of call, small and large, and prints a table. For each read it also times checkouts while many clients repeat that read.
// Usage: TPAY_ADMIN_KEY=... node scripts/calls.mjs URL[,URL...]

import { Agent, request } from "node:http";
import { setTimeout as sleep } from "node:timers/promises";
import { isMainThread, parentPort, Worker } from "node:worker_threads";

const REPEATS = 21;
const READERS = 64;
const CROWD_MS = 1500;
const BUSY_SALES = 20_000;
const LIST_ITEMS = 1000;
const HISTORY_START = 14;
const urls = (process.argv[2] ?? "").split(",");
const agent = new Agent({ keepAlive: true });
const headers = { authorization: `Bearer ${process.env["TPAY_ADMIN_KEY"]}`, "content-type": "application/json" };
let sent = 0;

/** @param {string} method @param {string} path @param {object} [body] @returns {Promise<{status: number, chunks: Buffer[]}>} */
function send(method, path, body) {
  return new Promise((resolve, reject) => {
    request(`${urls[sent++ % urls.length]}/v1/${path}`, { method, agent, headers }, (response) =>
      response.toArray().then((chunks) => resolve({ status: response.statusCode ?? 0, chunks }), reject),
    )
      .on("error", reject)
      .end(body && JSON.stringify(body));
  });
}

/** @param {string} method @param {string} path @param {object} [body] @returns {Promise<string>} the answer, once it is no refusal */
async function call(method, path, body) {
  const { status, chunks } = await send(method, path, body);
  if (status === 429 || status === 503) return sleep(100).then(() => call(method, path, body));
  const text = Buffer.concat(chunks).toString();
  if (status >= 300) throw new Error(`${method} ${path}: ${text}`);
  return text;
}

/** @param {number} count @param {number} lanes @param {(index: number) => Promise<unknown>} task */
async function times(count, lanes, task) {
  let next = 0;
  const lane = async () => {
    while (next < count) await task(next++);
  };
  await Promise.all(Array.from({ length: lanes }, lane));
}

/** @param {(index: number) => boolean} goesOn @param {(index: number) => Promise<unknown>} task @returns {Promise<string>} */
async function medianAndSlowest(goesOn, task) {
  const tookMs = [];
  while (goesOn(tookMs.length)) {
    const startMs = performance.now();
    await task(tookMs.length);
    tookMs.push(performance.now() - startMs);
  }
  tookMs.sort((one, other) => one - other);
  return `${tookMs[tookMs.length >> 1]?.toFixed(1)} / ${tookMs.at(-1)?.toFixed(0)}`;
}

/** @param {string} name @param {(index: number) => Promise<unknown>} task @param {number} repeats */
async function timeWrite(name, task, repeats = REPEATS) {
  console.log(`| ${name} | ${await medianAndSlowest((index) => index < repeats, task)} | |`);
}

/** @param {number} legs @param {object} fields @param {object} ofLeg */
function order(legs, fields = {}, ofLeg = {}) {
  const sellers = Array.from({ length: legs }, (_, leg) => (leg === 0 ? "busy" : `other-${leg}`));
  return { shopper: "regular", currency: "USD", payment_method: "tok_visa", legs: sellers.map((seller) => ({ seller, amount: 5000, ...ofLeg })), ...fields };
}

/** @param {Promise<unknown>} work @returns {Promise<string>} the times of the checkouts that are made one after another meanwhile */
function sellBeside(work) {
  let isDone = false;
  work.finally(() => (isDone = true));
  return medianAndSlowest(
    () => !isDone,
    () => call("PUT", `checkouts/${crypto.randomUUID()}?wait=30`, order(2)),
  );
}

/** @param {string} path @param {object} body */
async function runToEnd(path, body) {
  while (JSON.parse(await call("PUT", path, body)).status === "running") await sleep(100);
}

async function timeWrites() {
  for (const legs of [1, 50]) {
    const manual = order(legs, { capture: "manual" });
    const deferred = order(legs, {}, { payable_on_release: true });
    await timeWrite(`A checkout of ${legs}`, (index) => call("PUT", `checkouts/sold-${legs}-${index}?wait=30`, deferred));
    await timeWrite(`A release in ${legs}`, (index) => call("POST", `checkouts/sold-${legs}-${index}/legs/busy/release`));
    await timeWrite(`A refund in ${legs}`, (index) => call("PUT", `checkouts/sold-${legs}-${index}/refunds/r?wait=30`, { seller: "busy", amount: 1 }));
    await timeWrite(`A full refund of ${legs}`, (index) => call("PUT", `checkouts/sold-${legs}-${index}/full-refunds/f?wait=30`, {}));
    await timeWrite(`A hold of ${legs}`, (index) => call("PUT", `checkouts/held-${legs}-${index}?wait=30&until=authorized`, manual), 2 * REPEATS);
    await timeWrite(`A capture of ${legs}`, (index) => call("POST", `checkouts/held-${legs}-${index}/capture?wait=30`));
    await timeWrite(`A leg's capture in ${legs}`, (index) => call("POST", `checkouts/held-${legs}-${REPEATS + index}/legs/busy/capture?wait=30`));
  }
  const refund = (/** @type {number} */ index) => call("PUT", `checkouts/busy-0/refunds/r-${index}?wait=30`, { seller: "busy", amount: 1 });
  const payout = (/** @type {number} */ index) => call("PUT", `sellers/busy/payouts/p-${index}?wait=30`, { currency: "USD", amount: 1 });
  await timeWrite("A payout", payout);
  await times(LIST_ITEMS, 16, payout);
  await timeWrite(`A payout after ${LIST_ITEMS}`, (index) => payout(LIST_ITEMS + index));
  await times(LIST_ITEMS, 16, refund);
  await timeWrite(`A refund after ${LIST_ITEMS}`, (index) => refund(LIST_ITEMS + index));
}

const READS = [
  "checkouts/busy-1",
  "checkouts/sold-50-0",
  "checkouts/sold-50-0/timeline",
  "checkouts/busy-1/refund-preview",
  "checkouts/busy-1/entries",
  "checkouts/sold-50-0/entries",
  "checkouts/busy-0/entries",
  "checkouts/busy-0/refunds?limit=1000",
  "sellers/busy/balances",
  "sellers/busy/payouts?limit=1000",
  "sellers/busy/statement?currency=USD&limit=10",
  "sellers/busy/statement?currency=USD&limit=1000",
  "sellers?limit=1000",
  "debts",
  "journal?limit=10",
  "journal?limit=10000",
  "events?limit=10",
  "events?limit=1000",
  "search/checkouts?shopper=nobody",
  "search/checkouts?shopper=regular&limit=1000",
  "recent-checkouts?limit=50",
  "waiting-checkouts?limit=50",
  "approvals",
  "trial-balance",
  "ledger-summary?from=2020-01-01&to=2099-12-31",
  "payout-run-preview?currency=USD",
  "reconciliation",
  "overview",
  "overview/history",
  `backup/1/history?from=${HISTORY_START}`,
];

async function timeReads() {
  // The readers have a thread of their own, so that taking in their pages adds nothing to the checkouts' times.
  const crowd = new Worker(new URL(import.meta.url), { argv: [urls.join(",")] });
  for (const path of READS) {
    const alone = await medianAndSlowest(
      (index) => index < REPEATS,
      () => call("GET", path),
    );
    crowd.postMessage(path);
    console.log(`| \`${path}\` | ${alone} | ${await sellBeside(new Promise((resolve) => crowd.once("message", resolve)))} |`);
  }
  await crowd.terminate();
}

/** @param {string} name @param {() => Promise<unknown>} job */
async function timeJob(name, job) {
  const startMs = performance.now();
  const beside = await sellBeside(job());
  console.log(`| ${name} | ${Math.round(performance.now() - startMs)} | ${beside} |`);
}

if (isMainThread) {
  await times(BUSY_SALES, 200, (index) => call("PUT", `checkouts/busy-${index}?wait=30`, order(1)));
  console.log(`| Call | Median / slowest, ms | A checkout beside ${READERS} such readers, or the job |\n| --- | --- | --- |`);
  await timeJob("Nothing", () => sleep(CROWD_MS));
  await timeWrites();
  await timeReads();
  await timeJob("A verification", () => runToEnd("verifications/v", {}));
  await timeJob("A payout run", () => runToEnd("payout-runs/run", { currency: "USD", minimum: 1 }));
  console.log(`The run paid ${JSON.parse(await call("GET", "payout-runs/run")).paid.count} sellers.`);
  agent.destroy();
} else {
  parentPort?.on("message", async (/** @type {string} */ path) => {
    const endMs = performance.now() + CROWD_MS;
    await times(READERS, READERS, async () => {
      while (performance.now() < endMs) await send("GET", path);
    });
    parentPort?.postMessage("done");
  });
}
