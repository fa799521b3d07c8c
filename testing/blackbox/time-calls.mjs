// Times each call of a running cluster, one request at a time, over HTTP/1.1 and HTTP/2, and checks each answer.
// It adds payments of its own and refunds some that it finds, so it is for a test cluster only.
// Usage: TPAY_KEY=... node testing/blackbox/time-calls.mjs URL [PID...]. With the nodes' ids, it also gives their CPU time a call.

import assert from "node:assert/strict";
import { readdirSync, readFileSync } from "node:fs";
import http from "node:http";
import http2 from "node:http2";

/** @typedef {{method: string, path: string, body?: object}} Call */
/** @typedef {(call: Call) => Promise<{status: number, pieces: Buffer[]}>} Send */
/** @typedef {[name: string, call: () => Call, holds: (answer: any) => boolean]} Row */

const WARM_MS = 700;
const READ_MS = 1000;
const WRITE_MS = 5000;
const MIN_CALLS = 30;
const MAX_LEGS = 50;
const WIDE_CHECKOUTS = 200;

const [url = "http://127.0.0.1:7101", ...pids] = process.argv.slice(2);
const authorization = `Bearer ${process.env["TPAY_KEY"]}`;
const run = Date.now().toString(36);
const agent = new http.Agent({ keepAlive: true });
const session = http2.connect(url);

/** @type {Send} */
const overHttp1 = ({ method, path, body }) =>
  new Promise((resolve, reject) => {
    const request = http.request(url + path, { method, agent, headers: { authorization } }, (response) => {
      /** @type {Buffer[]} */
      const pieces = [];
      response
        .on("data", (piece) => pieces.push(piece))
        .on("end", () => resolve({ status: response.statusCode ?? 0, pieces }));
    });
    request.on("error", reject).end(body && JSON.stringify(body));
  });

/** @type {Send} */
const overHttp2 = ({ method, path, body }) =>
  new Promise((resolve, reject) => {
    const stream = session.request({ ":method": method, ":path": path, authorization });
    /** @type {Buffer[]} */
    const pieces = [];
    let status = 0;
    stream.on("response", (headers) => (status = headers[":status"] ?? 0)).on("data", (piece) => pieces.push(piece));
    stream.on("end", () => resolve({ status, pieces })).on("error", reject);
    if (body) stream.end(JSON.stringify(body));
  });

/** @param {string} path @returns {Call} */
const get = (path) => ({ method: "GET", path });

/** @param {string} path @param {object} body @returns {Call} */
const put = (path, body) => ({ method: "PUT", path, body });

/** @template T @param {T[]} items */
const pick = (items) => items[Math.floor(Math.random() * items.length)] ?? assert.fail("nothing to pick from");

/** Makes one call. The time leaves out parsing. @param {Send} send @param {Row} row */
async function check(send, [name, call, holds]) {
  const from = performance.now();
  const { status, pieces } = await send(call());
  const ms = performance.now() - from;
  const text = Buffer.concat(pieces).toString();
  const answer = text.startsWith("{") ? JSON.parse(text) : text;
  const expected = answer.status === "pending" ? 202 : 200;
  assert.ok(status === expected && holds(answer), `${name}: ${status} ${text.slice(0, 300)}`);
  return { ms, answer };
}

/** For each of the nodes' threads but the compiler's. */
function cpuMs() {
  /** @type {Map<string, number>} */
  const used = new Map();
  for (const thread of pids.flatMap((pid) => readdirSync(`/proc/${pid}/task`).map((id) => `/proc/${pid}/task/${id}`))) {
    try {
      if (readFileSync(`${thread}/comm`, "utf8").includes("Compiler")) continue;
      used.set(thread, parseInt(readFileSync(`${thread}/schedstat`, "utf8")) / 1e6);
    } catch {
      // The thread has ended.
    }
  }
  return used;
}

/** @param {Send} send @param {Row} row @param {number} forMs */
async function time(send, row, forMs) {
  /** @type {number[]} */
  const times = [];
  const cpuBefore = cpuMs();
  const end = performance.now() + forMs;
  while (times.length < MIN_CALLS || performance.now() < end) times.push((await check(send, row)).ms);
  const cpu = [...cpuMs()].reduce((sum, [thread, ms]) => sum + ms - (cpuBefore.get(thread) ?? 0), 0) / times.length;
  times.sort((a, b) => a - b);
  const [median, p99] = [0.5, 0.99].map((share) => times[Math.floor(times.length * share)]?.toFixed(1));
  return `${median} / ${p99} (${times.length}${pids.length ? `, ${cpu.toFixed(2)}` : ""})`;
}

/** @param {Row} row @param {number} forMs */
async function report(row, forMs) {
  console.log(`| ${row[0]} | ${await time(overHttp1, row, forMs)} | ${await time(overHttp2, row, forMs)} |`);
}

/** Follows the journal in its largest pages, and parses none, so that this process holds up no other call. */
async function exportJournal(/** @type {() => boolean} */ goesOn) {
  for (let after = ""; goesOn();) {
    const { status, pieces } = await overHttp1(get(`/v1/journal?limit=10000&after=${after}`));
    const end = /"next":"(.*)","more":(true|false)}$/.exec(Buffer.concat(pieces.slice(-2)).toString());
    assert.ok(status === 200 && end, `export: ${status}`);
    after = end[2] === "true" ? String(end[1]) : "";
  }
}

let ids = 0;
const newId = () => `${run}-${ids++}`;

/** @param {string[]} sellers @returns {Row} */
const checkout = (sellers) => [
  "Checkout, until completed",
  () =>
    put(`/v1/checkouts/${newId()}?wait=10`, {
      shopper: "u",
      currency: "USD",
      payment_method: "tok_visa",
      legs: sellers.map((seller) => ({ seller, amount: 1000 })),
    }),
  (got) => got.status === "completed",
];

// These give an empty store a largest page, and any store checkouts with the most legs.
const wideSellers = Array.from({ length: MAX_LEGS }, (_, leg) => `${run}-s${leg}`);
/** @type {string[]} */
const wide = [];
while (wide.length < WIDE_CHECKOUTS) {
  const done = await Promise.all(Array.from({ length: 10 }, () => check(overHttp2, checkout(wideSellers))));
  wide.push(...done.map(({ answer }) => answer.id));
}

/** @type {Row} */
const largestPage = [
  "Journal, 10,000 entries",
  () => get("/v1/journal?limit=10000"),
  (got) => got.entries.length === 10_000,
];
/** @type {{kind: string, checkout: string, seller: string, currency: string}[]} */
const oldest = (await check(overHttp1, largestPage)).answer.entries;
const sales = oldest.filter(({ kind, currency }) => kind === "sale" && currency === "USD");
/** @type {Map<string, number>} */
const counts = new Map();
for (const { seller } of sales) counts.set(seller, (counts.get(seller) ?? 0) + 1);
// The payee's statement grows during the run.
const payee = String(wideSellers[0]);
counts.delete(payee);
const busiest = [...counts].sort((a, b) => b[1] - a[1])[0]?.[0];
const statement = (/** @type {string} */ rest) => () => get(`/v1/sellers/${busiest}/statement?currency=USD${rest}`);
const { answer: first } = await check(overHttp1, ["Statement", statement(""), (got) => got.entries.length === 100]);
const longest = Math.min(1000, first.total_entries);

console.log(`Median / p99 in ms (calls${pids.length ? ", the nodes' CPU in ms a call" : ""}).`);
console.log(`The busiest seller found has ${first.total_entries} entries.\n| Call | HTTP/1.1 | HTTP/2 |`);

/** @type {Row[]} */
const writes = [
  checkout([run]),
  [
    "Refund, until succeeded",
    () => put(`/v1/checkouts/${pick(wide)}/refunds/${newId()}?wait=10`, { seller: payee, amount: 1 }),
    (got) => got.status === "succeeded",
  ],
  [
    "Payout, until paid",
    () => put(`/v1/sellers/${payee}/payouts/${newId()}?wait=10`, { currency: "USD", amount: 1 }),
    (got) => got.status === "paid",
  ],
];
for (const row of writes) await report(row, WRITE_MS);

/** @type {Row} */
const platformBalance = [
  "Platform balance",
  () => get("/v1/accounts/gateway:clearing?currency=USD"),
  (got) => got.debits >= WIDE_CHECKOUTS * MAX_LEGS * 1000,
];
/** @type {Row[]} */
const reads = [
  [
    "Status of an old checkout",
    () => get(`/v1/checkouts/${pick(sales).checkout}`),
    (got) => got.status === "completed",
  ],
  ["Status, 50 legs", () => get(`/v1/checkouts/${pick(wide)}`), (got) => got.legs.length === MAX_LEGS],
  [
    "Seller balance",
    () => get(`/v1/accounts/seller:${wideSellers[1]}:payable?currency=USD`),
    (got) => got.balance === WIDE_CHECKOUTS * 1000,
  ],
  platformBalance,
  [
    "Trial balance",
    () => get("/v1/trial-balance"),
    (got) =>
      got.currencies.length > 0 && got.currencies.every((/** @type {any} */ each) => each.debits === each.credits),
  ],
  ["A seller's payouts, 50", () => get(`/v1/sellers/${payee}/payouts?limit=50`), (got) => got.payouts.length === 50],
  [
    "Entries of an old checkout",
    () => get(`/v1/checkouts/${pick(sales).checkout}/entries`),
    (got) => got.entries.some((/** @type {any} */ each) => each.kind === "sale"),
  ],
  [
    "Entries, 50 legs",
    () => get(`/v1/checkouts/${pick(wide)}/entries`),
    (got) => got.entries.filter((/** @type {any} */ each) => each.kind === "sale").length === MAX_LEGS,
  ],
  ["Statement, 100 entries", statement(""), (got) => got.entries[99].id === first.entries[99].id],
  [`Statement, ${longest} entries`, statement("&limit=1000"), (got) => got.entries.length === longest],
  ["The same as CSV", statement("&limit=1000&format=csv"), (got) => got.split("\r\n").length > longest + 2],
  ["Journal, 1,000 entries", () => get("/v1/journal?limit=1000"), (got) => got.entries.length === 1000],
  largestPage,
];
for (const row of reads) for (const send of [overHttp1, overHttp2]) await time(send, row, WARM_MS);
for (const row of reads) await report(row, READ_MS);

let exporting = true;
const exported = exportJournal(() => exporting);
await report(["Platform balance, beside an export", platformBalance[1], platformBalance[2]], 2 * READ_MS);
exporting = false;
await exported;

// Last, and only until saved, since a gateway that was started afresh no longer knows these captures.
await report(
  [
    "Refund of an old checkout, until saved",
    () => {
      const { checkout, seller } = pick(sales);
      return put(`/v1/checkouts/${checkout}/refunds/${newId()}`, { seller, amount: 1 });
    },
    (got) => got.amount === 1 && (got.status === "pending" || got.reason === "exceeds_captured"),
  ],
  WARM_MS,
);
session.close();
agent.destroy();
