// The overview's recent history: what the cluster has recorded, and then this tab's own readings.

/** @import { Overview } from "./types.js" */
import { get } from "./api.js";

export const HISTORY_MS = 1_800_000;

/** Readings that are older than this are thinned out to about as many as the cluster records. */
const DENSE_MS = 120_000;
const RECORDED_EVERY_MS = 10_000;

/** @type {Overview[]} Oldest first. */
export const history = [];

/** @type {{node: string, url: string}[]} Some nodes that serve the console. */
export const consoles = [];

/** @type {Promise<Overview> | undefined} */
let underWay;

/** @param {Overview | undefined} overview */
const timeOf = (overview) => (overview ? Date.parse(overview.at) : 0);

/** Callers that overlap share one request. */
export function takePulse() {
  underWay ??= read().finally(() => (underWay = undefined));
  return underWay;
}

async function read() {
  /** @type {Overview} */
  const overview = await get("/v1/overview");
  const nowMs = timeOf(overview);
  const hasGap = nowMs - timeOf(history.at(-1)) > RECORDED_EVERY_MS;
  const lacksConsoles = consoles.length < Math.min(2, overview.cluster.nodes - overview.cluster.silent_nodes.length);
  const earlier = [...history, ...(hasGap || lacksConsoles ? await readRecorded() : [])]
    .filter((each) => timeOf(each) < nowMs && timeOf(each) >= nowMs - HISTORY_MS)
    .toSorted((one, other) => timeOf(one) - timeOf(other));
  /** @param {number} atMs */
  const slot = (atMs) => (atMs > nowMs - DENSE_MS ? atMs : atMs - (atMs % RECORDED_EVERY_MS));
  history.splice(0, history.length, ...new Map(earlier.map((each) => [slot(timeOf(each)), each])).values(), overview);
  return overview;
}

/** For a support key, which may read no overview. */
export async function findConsoles() {
  await readRecorded();
  setTimeout(findConsoles, consoles.length < 2 ? RECORDED_EVERY_MS : HISTORY_MS);
}

/** The present matters more, so a failure only leaves the charts shorter. */
async function readRecorded() {
  const recorded = /** @type {{overviews: Overview[], consoles: typeof consoles}} */ (
    await get("/v1/overview/history").catch(() => ({ overviews: [], consoles: [...consoles] }))
  );
  consoles.splice(0, consoles.length, ...recorded.consoles);
  return recorded.overviews;
}
