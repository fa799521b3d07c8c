// The overview's recent history. Nodes keep none, so it starts when the console is opened.

/** @import { Overview } from "./types.js" */
import { get } from "./api.js";

export const HISTORY_MS = 300_000;

/** @type {Overview[]} Oldest first. */
export const history = [];

/** @type {Promise<Overview> | undefined} */
let underWay;

/** Callers that overlap share one request. */
export function takePulse() {
  underWay ??= read().finally(() => (underWay = undefined));
  return underWay;
}

async function read() {
  /** @type {Overview} */
  const overview = await get("/v1/overview");
  const nowMs = Date.parse(overview.at);
  const kept = history.filter(({ at }) => Date.parse(at) < nowMs && Date.parse(at) >= nowMs - HISTORY_MS);
  history.splice(0, history.length, ...kept, overview);
  return overview;
}
