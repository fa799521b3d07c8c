// The sources of evidence other than the clients: the cluster's feeds and webhooks, and the gateway's records.
import { createHmac, randomBytes } from "node:crypto";
import http from "node:http";
import { text } from "node:stream/consumers";
import { setImmediate } from "node:timers/promises";
import { isOk, isRefusal, isUnknown, sleep, until } from "./tools.mjs";

/** @import { Rig } from "./rig.mjs" */
/** @import { Operation, Row, Tail } from "./types.js" */

/** Follows a cursor from node to node, through every fault. @template T */
export class Follower {
  /** @type {Tail<T>} */
  tail = { items: [], ends: [] };
  cursor = "";
  following = false;
  loop = Promise.resolve();

  /** @param {Rig} rig @param {string} path @param {string} field */
  constructor(rig, path, field) {
    this.rig = rig;
    this.path = path;
    this.field = field;
  }

  /** From the first item. */
  start() {
    [this.tail, this.cursor, this.following] = [{ items: [], ends: [] }, "", true];
    this.loop = (async () => {
      while (this.following) if ((await this.#page()) !== "more") await sleep(150);
    })();
  }

  async stop() {
    this.following = false;
    await this.loop;
  }

  async toEnd() {
    await this.stop();
    await until(`the end of ${this.path}`, 60, async () => (await this.#page()) === "end", 1);
    return this.tail;
  }

  async #page() {
    const reply = await this.rig.attempt("GET", `${this.path}?limit=1000${this.cursor}`, undefined, 4000);
    if (isRefusal(reply) || isUnknown(reply)) return "failed";
    if (!isOk(reply)) throw new Error(`${this.path}: ${JSON.stringify(reply.answer)}`);
    this.tail.items.push(...reply.answer[this.field]);
    this.cursor = `&after=${encodeURIComponent(reply.answer.next)}`;
    if (reply.answer.more) return "more";
    this.tail.ends.push({ sent: reply.sent, count: this.tail.items.length });
    return "end";
  }
}

/** Adds a webhook, whose deliveries go into the list. @param {Rig} rig @param {{id: string, signed: boolean}[]} deliveries */
export async function receiveWebhooks(rig, deliveries) {
  const key = randomBytes(24);
  const receiver = http.createServer(async (post, response) => {
    const body = await text(post).catch(() => undefined);
    if (body === undefined) return;
    const { "webhook-id": id, "webhook-timestamp": time, "webhook-signature": signature } = post.headers;
    const expected = createHmac("sha256", key).update(`${id}.${time}.${body}`).digest("base64");
    deliveries.push({ id: `${id}`, signed: signature === `v1,${expected}` });
    response.end();
  });
  receiver.listen(rig.webhookPort, rig.host);
  const url = `http://${rig.host}:${rig.webhookPort}/`;
  await rig.api("PUT", "/v1/webhooks/check", { url, secret: `whsec_${key.toString("base64")}` });
}

/** @param {Rig} rig @param {string} path @param {string} field @returns {Promise<any[]>} */
export async function listAll(rig, path, field) {
  const items = [];
  for (let after = ""; ;) {
    const page = await rig.api("GET", path + after);
    items.push(...page[field]);
    if (!page.next || page.more === false) return items;
    after = `&after=${encodeURIComponent(page.next)}`;
  }
}

/** Without the failures' rows, which a gateway needn't write: the script knows what it has failed. @param {Rig} rig */
export async function settlementFeed(rig) {
  const pageRows = 5000;
  /** @type {Row[]} */
  const rows = [];
  for (let asked = 0; rows.length === asked; asked += pageRows) {
    const csv = String(await rig.gateway("GET", `/v1/settlements?after=${asked}&limit=${pageRows}`));
    for (const line of csv.trim().split("\n").slice(1)) {
      const [, id = "", type = "", , , currency = "", amount] = line.split(",");
      rows.push({ id, type, currency, amount: Number(amount) });
    }
  }
  return rows.filter(({ type }) => !type.endsWith("_failure"));
}

export const ASKED_TYPES = ["authorization", "capture", "void", "refund", "payout"];
const TYPES = [
  ...ASKED_TYPES,
  "chargeback",
  "payout_return",
  "chargeback_reversal",
  "fee",
  "bank_transfer",
  "reserve_hold",
  "fee_reversal",
];
const STATUSES = ["pending", "succeeded", "declined"];

/** The simulated gateway's true record, from version 1 of its binary pages. @param {Rig} rig */
export async function gatewayOperations(rig) {
  /** @type {Operation[]} */
  const operations = [];
  for (let number = 0; ; number++) {
    /** @type {Buffer} */
    const page = await rig.gateway("GET", `/sim/operations?page=${number}`);
    if (page[0] !== 1) throw new Error(`the gateway's record has version ${page[0]}`);
    let at = 2;
    const take = (/** @type {number} */ bytes) => page.subarray(at, (at += bytes));
    const long = () => Number(take(8).readBigInt64BE());
    const string = () => {
      const length = take(2).readInt16BE();
      return length < 0 ? undefined : take(length).toString();
    };
    while (at < page.length) {
      // The shoppers share this thread.
      if (operations.length % 200 === 0) await setImmediate();
      const [id = "", [type = 0, status = 0], amount, currency = ""] = [string(), take(3), long(), string()];
      const [parent, checkout, seller, payout, refund] = Array.from({ length: 5 }, string);
      const [createdUs, decidedUs] = [long(), long(), take(9)];
      const outcome = {
        type: TYPES[type] ?? "",
        status: STATUSES[status] ?? "",
        created: createdUs / 1000,
        decided: decidedUs / 1000,
      };
      operations.push({ id, ...outcome, amount, currency, parent, checkout, seller, payout, refund });
    }
    if (!page[1]) return operations;
  }
}

/** The audit record of a setting may be from before the webhook was added, or of its adding. @param {import("./types.js").Event} event */
export const followsWebhook = ({ data }) => !data.record?.request;
