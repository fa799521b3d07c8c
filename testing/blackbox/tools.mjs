import { createHash } from "node:crypto";
import http from "node:http";
import { setTimeout as sleep } from "node:timers/promises";

export { sleep };
/** Within this time of the last fault, everything is final. */
export const SETTLE_MS = 60_000;
/** The gateway's and the nodes' clocks and this process's are the same machine's, read through different runtimes. */
export const CLOCK_SLACK_MS = 20;
export const now = () => performance.timeOrigin + performance.now();

/** Random choices that depend only on a name, so that one client's draws don't shift another's. */
export class Dice {
  draws = 0;
  /** @param {string} name */
  constructor(name) {
    this.name = name;
  }
  /** @param {number} bound */
  below(bound) {
    return createHash("md5").update(`${this.name}/${this.draws++}`).digest().readUInt32BE() % bound;
  }
  /** @param {number} percent */
  chance(percent) {
    return this.below(100) < percent;
  }
  /** @template T @param {readonly T[]} choices */
  pick(choices) {
    return /** @type {T} */ (choices[this.below(choices.length)]);
  }
}

/** @template T @param {readonly T[]} items @param {(item: T) => number | undefined} amountOf */
export const sum = (items, amountOf) => items.reduce((total, item) => total + (amountOf(item) ?? 0), 0);

/**
 * @template T @param {readonly T[]} items @param {(item: T) => string | undefined} keyOf
 * @returns {((key: string | undefined) => T[]) & {all: Map<string | undefined, T[]>}}
 */
export function group(items, keyOf) {
  /** @type {Map<string | undefined, T[]>} */
  const all = new Map();
  for (const item of items) {
    const key = keyOf(item);
    all.get(key)?.push(item) ?? all.set(key, [item]);
  }
  return Object.assign((/** @type {string | undefined} */ key) => all.get(key) ?? [], { all });
}

/** @template T @param {string} what @param {number} seconds @param {() => Promise<T>} probe */
export async function until(what, seconds, probe, pauseMs = 200) {
  for (const deadline = now() + seconds * 1000; now() < deadline; await sleep(pauseMs)) {
    const found = await probe();
    if (found) return found;
  }
  throw new Error(`not within ${seconds} s: ${what}`);
}

const agent = new http.Agent({ keepAlive: true, maxFreeSockets: 2048 });

/**
 * One attempt, never repeated. An answer that isn't JSON comes back as bytes.
 * @param {string} method @param {string} url @param {string} key @param {unknown} [body] @param {Record<string, string>} [extraHeaders]
 * @returns {Promise<import("./types.js").Reply>}
 */
export function request(method, url, key, body, timeoutMs = 8000, extraHeaders = {}) {
  const sent = now();
  return new Promise((resolve) => {
    /** @param {NodeJS.ErrnoException} error */
    const fail = (error) =>
      resolve({ sent, done: now(), status: error.code === "ECONNREFUSED" ? -1 : 0, answer: {}, retryAfter: false });
    const headers = { authorization: `Bearer ${key}`, "content-type": "application/json", ...extraHeaders };
    const call = http.request(url, { method, agent, headers, timeout: timeoutMs }, (response) => {
      /** @type {Buffer[]} */
      const chunks = [];
      response.on("data", (chunk) => chunks.push(chunk)).on("error", fail);
      response.on("end", () => {
        const bytes = Buffer.concat(chunks);
        const answer = response.headers["content-type"]?.includes("json") ? JSON.parse(bytes.toString()) : bytes;
        const retryAfter = "retry-after" in response.headers;
        resolve({ sent, done: now(), status: response.statusCode ?? 0, answer, retryAfter });
      });
    });
    call.on("error", fail).on("timeout", () => call.destroy());
    call.end(body === undefined ? undefined : JSON.stringify(body));
  });
}

/** @param {{status: number}} reply */
export const isOk = ({ status }) => status === 200 || status === 202;
/** @param {{status: number}} reply */
export const isRefusal = ({ status }) => status === -1 || status === 429 || status === 503;
/** @param {{status: number}} reply */
export const isUnknown = ({ status }) => status === 0 || status === 504;
/** @param {{status?: string} | undefined} answer */
export const isFinal = (answer) =>
  ["completed", "compensated", "paid", "returned", "succeeded", "failed"].includes(answer?.status ?? "");
/** @param {import("./types.js").Answer | undefined} checkout @param {string | undefined} seller */
export const legIn = (checkout, seller) => checkout?.legs?.find((leg) => leg.seller === seller);
/** @param {{status?: string} | undefined} leg */
export const hasEnded = (leg) => ["captured", "declined", "canceled"].includes(leg?.status ?? "");
