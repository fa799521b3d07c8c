// Times each call of a running cluster, one request at a time, over HTTP/1.1 and HTTP/2, and checks each answer.
// Usage: TPAY_KEY=... node blackbox/time-calls.mjs URL

import assert from "node:assert/strict";
import http from "node:http";
import http2 from "node:http2";

/** @typedef {{method: string, path: string, body?: object}} Call */
/** @typedef {(call: Call) => Promise<{status: number, text: string}>} Send */

const url = process.argv[2] ?? "http://127.0.0.1:7101";
const authorization = `Bearer ${process.env["TPAY_KEY"]}`;
const run = Date.now().toString(36);
const agent = new http.Agent({ keepAlive: true });
const session = http2.connect(url);

/** @type {Send} */
const overHttp1 = ({ method, path, body }) =>
  new Promise((resolve, reject) => {
    const request = http.request(url + path, { method, agent, headers: { authorization } }, (response) => {
      let text = "";
      response
        .on("data", (piece) => (text += piece))
        .on("end", () => resolve({ status: response.statusCode ?? 0, text }));
    });
    request.on("error", reject).end(body && JSON.stringify(body));
  });

/** @type {Send} */
const overHttp2 = ({ method, path, body }) =>
  new Promise((resolve, reject) => {
    const stream = session.request({ ":method": method, ":path": path, authorization });
    let [status, text] = [0, ""];
    stream.on("response", (headers) => (status = headers[":status"] ?? 0)).on("data", (piece) => (text += piece));
    stream.on("end", () => resolve({ status, text })).on("error", reject);
    if (body) stream.end(JSON.stringify(body));
  });

/** @param {string} path @returns {Call} */
const get = (path) => ({ method: "GET", path });

/** @param {string} path @param {object} body @returns {Call} */
const put = (path, body) => ({ method: "PUT", path, body });

/** @param {string} tag @param {number} n */
const cart = (tag, n) =>
  put(`/v1/checkouts/${tag}-${n}?wait=10`, {
    shopper: "u",
    currency: "USD",
    payment_method: "tok_visa",
    legs: [{ seller: tag, amount: 1000 }],
  });

for (const [protocol, send] of /** @type {[string, Send][]} */ ([
  ["HTTP/1.1", overHttp1],
  ["HTTP/2", overHttp2],
])) {
  const tag = `${run}${protocol.length}`;

  /** @type {(name: string, count: number, call: (n: number) => Call, holds: (answer: any) => boolean) => Promise<void>} */
  const time = async (name, count, call, holds) => {
    const times = [];
    for (let n = 0; n < count; n++) {
      const from = performance.now();
      const { status, text } = await send(call(n));
      times.push(performance.now() - from);
      assert.ok(status === 200 && holds(JSON.parse(text)), `${name}: ${status} ${text.slice(0, 300)}`);
    }
    times.sort((a, b) => a - b);
    console.log(
      `${protocol} | ${name} | ${times[count >> 1]?.toFixed(1)} | ${times[Math.floor(count * 0.99)]?.toFixed(1)}`,
    );
  };

  await time(
    "checkout, until completed",
    600,
    (n) => cart(tag, n),
    (got) => got.status === "completed",
  );
  /** @type {{kind: string, checkout: string, seller: string, currency: string}[]} */
  const oldest = JSON.parse((await send(get("/v1/journal?limit=10000"))).text).entries;
  const sales = oldest.filter(({ kind }) => kind === "sale");
  const pick = () => sales[Math.floor(Math.random() * sales.length)] ?? assert.fail("the journal is empty");
  /** @type {Map<string, number>} */
  const counts = new Map();
  for (const { seller } of sales) counts.set(seller, (counts.get(seller) ?? 0) + 1);
  const busiest = [...counts].sort((a, b) => b[1] - a[1])[0]?.[0];
  await time(
    "status of an old checkout",
    600,
    () => get(`/v1/checkouts/${pick().checkout}`),
    (got) => got.status === "completed",
  );
  await time(
    "seller balance",
    600,
    () => get(`/v1/accounts/seller:${tag}:payable?currency=USD`),
    (got) => got.balance === 600_000,
  );
  await time(
    "platform balance",
    600,
    () => get("/v1/accounts/gateway:clearing?currency=USD"),
    (got) => got.debits >= 600_000,
  );
  await time(
    "refund, until succeeded",
    300,
    (n) => put(`/v1/checkouts/${tag}-${n}/refunds/r?wait=10`, { seller: tag, amount: 1 }),
    (got) => got.status === "succeeded",
  );
  await time(
    "payout, until paid",
    300,
    (n) => put(`/v1/sellers/${tag}/payouts/p${n}?wait=10`, { currency: "USD", amount: 1 }),
    (got) => got.status === "paid",
  );
  await time(
    "statement, busiest seller",
    300,
    () => get(`/v1/sellers/${busiest}/statement?currency=USD`),
    (got) => got.entries.length > 0,
  );
  await time(
    "journal, 1,000 entries",
    200,
    () => get("/v1/journal?limit=1000"),
    (got) => got.entries.length === 1000,
  );
}
session.close();
agent.destroy();
