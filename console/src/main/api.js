// Calls to the node that served this page. The key is kept for this tab only, and is never put in a cookie.

/** @import { Session } from "./types.js" */

const KEY_ITEM = "tpay-key";
const TIMEOUT_MS = 15_000;

export class Problem extends Error {
  /**
   * @param {number} status 0 if no answer came
   * @param {string} detail
   * @param {string} [code]
   */
  constructor(status, detail, code) {
    super(detail);
    this.status = status;
    this.code = code;
  }
}

/** @type {Session} */
export let session;
let era = "";
let requestId = "";

/** Equal requests from now on are attempts at one change, so a late copy undoes nothing. @param {string} id */
export const beginAttempts = (id) => (requestId = id);

export const hasKey = () => sessionStorage.getItem(KEY_ITEM) !== null;

/** @param {string} [key] the stored one, if left out */
export async function signIn(key) {
  if (key !== undefined) {
    if (!/^[ -~]+$/.test(key)) {
      throw new Problem(401, "a key has only ASCII characters");
    }
    sessionStorage.setItem(KEY_ITEM, key);
  }
  session = await get("/v1/session");
}

export const forgetKey = () => sessionStorage.removeItem(KEY_ITEM);

export function signOut() {
  forgetKey();
  location.reload();
}

/** Opens another node's console with this key. Browsers never send the fragment. @param {string} address */
export const moveTo = (address) => location.assign(`${address}/#key=${sessionStorage.getItem(KEY_ITEM)}`);

/** A template tag that escapes what is put into a path. @type {(parts: TemplateStringsArray, ...values: string[]) => string} */
export const url = (parts, ...values) => String.raw(parts, ...values.map(encodeURIComponent));

/** The query string of those parameters that have a value. @param {Record<string, string | null | undefined>} parameters */
export function search(parameters) {
  const query = new URLSearchParams();
  Object.entries(parameters).forEach(([name, value]) => value && query.set(name, value));
  return query.size ? `?${query}` : "";
}

/**
 * @param {string} method
 * @param {string} path
 * @param {object} [body]
 * @param {() => Promise<boolean>} [isNew] is asked before the request says that it repeats nothing that a restore lost
 * @param {string} [seenVersion] dates a change of the settings, so that it undoes nothing if it arrives late
 * @returns {Promise<Response>}
 */
export async function request(method, path, body, isNew = async () => true, seenVersion = "0") {
  const sentEra = era;
  const response = await fetch(path, {
    method,
    headers: {
      authorization: `Bearer ${sessionStorage.getItem(KEY_ITEM)}`,
      "content-type": "application/json",
      "tpay-era": era,
      "tpay-settings-version": seenVersion,
      ...(requestId && { "tpay-request-id": requestId }),
    },
    body: body && JSON.stringify(body),
    cache: "no-store",
    signal: AbortSignal.timeout(TIMEOUT_MS),
  }).catch(() => {
    throw new Problem(0, "the node that serves this page didn't answer");
  });
  if (!response.ok) {
    const problem = await response.json().catch(() => ({}));
    // The console's ids name the history, so one of the present history repeats nothing that a restore lost.
    const current = response.headers.get("tpay-era") ?? "";
    if (problem.code === "old_era" && current !== sentEra && (await isSameHistory()) && (await isNew())) {
      era = current;
      return request(method, path, body, isNew);
    }
    const offered = response.headers.get("tpay-settings-version") ?? seenVersion;
    if (problem.code === "old_settings" && offered !== seenVersion) {
      return request(method, path, body, isNew, offered);
    }
    // The console's next id stays the same until something is saved under it, so the user has no other way to ask again.
    if (problem.code === "not_approved") {
      await request("POST", url`/v1/approvals/${problem.approval}/reopen`);
      const detail = "this request wasn't approved last time, and now awaits approval again";
      throw new Problem(response.status, detail, "awaiting_approval");
    }
    throw new Problem(response.status, problem.detail ?? `the answer had the status ${response.status}`, problem.code);
  }
  if (!/^(application\/json|text\/csv)/.test(response.headers.get("content-type") ?? "")) {
    throw new Problem(0, "the answer didn't come from a node");
  }
  return response;
}

/** @type {<T>(method: string, path: string, body?: object, isNew?: () => Promise<boolean>) => Promise<T>} */
export const call = async (method, path, body, isNew) =>
  JSON.parse(await (await request(method, path, body, isNew)).text(), exact);

/** @type {<T>(path: string) => Promise<T>} */
export const get = (path) => call("GET", path);

/** Undefined if there is no such thing. @type {<T>(path: string) => Promise<T | undefined>} */
export const lookUp = (path) =>
  get(path).catch((failure) =>
    failure instanceof Problem && failure.status === 404 ? undefined : Promise.reject(failure),
  );

/** Undefined until the cluster's upgrade has brought this call. @type {<T>(path: string) => Promise<T | undefined>} */
export const getIfUpgraded = (path) =>
  get(path).catch((failure) =>
    failure instanceof Problem && failure.message.includes("every node to run release")
      ? undefined
      : Promise.reject(failure),
  );

const isSameHistory = async () => /** @type {Session} */ (await get("/v1/session")).history === session.history;

/** Totals may pass 2^53, where a number would round. @type {(name: string, value: unknown, context?: {source: string}) => unknown} */
function exact(_, value, context) {
  return context && Number.isInteger(value) && !Number.isSafeInteger(value) ? BigInt(context.source) : value;
}
