// The map: a square for each node and shard, so that thousands fit on a screen, and a list of those in trouble.

/** @import { Cluster, Member, Place, Shard, Tone } from "../types.js" */
import { Problem, get, url } from "../api.js";
import { h } from "../dom.js";
import { count, plural, sentence, time, words } from "../format.js";
import { badge, code, figure, heading, notice, quiet, section, table } from "../parts.js";
import { history } from "../pulse.js";
import { archiveNotice } from "./overview.js";

/** @typedef {{name: string, label: string, href: string, state: string, tone: Tone}} Spot */

const MAX_NAMED_SPOTS = 36;
const MAX_ROWS = 30;
const MAX_NOTICES = 5;

/** @type {Tone[]} */
const WORST_FIRST = ["bad", "warn", "busy", "plain", "good"];

/** @type {Record<string, string>} */
const KINDS = { orchestrator: "Checkouts", ledger: "Ledger", directory: "Directory" };

/** @param {string} name */
const nodeHref = (name) => url`#/cluster?node=${name}`;

/** @param {Shard[]} shards */
function shardsByNode(shards) {
  /** @type {Map<string, Shard[]>} */
  const byNode = new Map();
  shards.forEach((shard) => shard.replicas.forEach((name) => byNode.set(name, [...(byNode.get(name) ?? []), shard])));
  return byNode;
}

/** @type {(node: Member, hosted: Shard[]) => Spot} */
export function nodeSpot({ name, alive, state, impaired, failing_checks }, hosted) {
  const spot = { name, label: name, href: nodeHref(name) };
  if (!alive) {
    return { ...spot, state: "down", tone: "bad" };
  }
  if (impaired || failing_checks.length > 0) {
    return { ...spot, state: impaired ? "impaired" : "failing_a_check", tone: "warn" };
  }
  if (hosted.some((shard) => shard.replica_states[shard.replicas.indexOf(name)] !== "current")) {
    return { ...spot, state: "catching_up", tone: "warn" };
  }
  return state === "active" ? { ...spot, state: "serving", tone: "good" } : { ...spot, state, tone: "busy" };
}

/** @type {(shard: Shard) => Spot} */
function shardSpot({ id, leader, move, replica_states }) {
  const spot = { name: String(id), label: `Shard ${id}`, href: `#/cluster?shard=${id}` };
  if (!leader) {
    return { ...spot, state: "no_leader", tone: "bad" };
  }
  if (replica_states.some((state) => state !== "current")) {
    return { ...spot, state: "short_of_a_replica", tone: "warn" };
  }
  return move ? { ...spot, state: "moving", tone: "busy" } : { ...spot, state: "serving", tone: "good" };
}

/**
 * @template T
 * @param {T[]} items
 * @param {(item: T) => string} groupOf
 * @param {(item: T) => Spot} spotOf
 * @param {((item: T) => boolean) | undefined} isPicked
 */
function map(items, groupOf, spotOf, isPicked) {
  const named = items.length <= MAX_NAMED_SPOTS;
  /** @param {T} item */
  const square = (item) => {
    const { name, label, href, state, tone } = spotOf(item);
    const title = `${label}: ${words(state).toLowerCase()}`;
    const dimmed = isPicked && !isPicked(item) ? "dimmed" : "";
    return h(`a.spot.${tone}.${dimmed}`, { href, title, "aria-label": title, tabindex: !named && -1 }, named && name);
  };
  const groups = [...Map.groupBy(items, groupOf)].sort(([one], [other]) => one.localeCompare(other));
  return h(
    named ? "div.map.named" : "div.map",
    {},
    groups.map(([group, members]) =>
      h("div", {}, h("h3", {}, group, quiet(` ${count(members.length)}`)), h("div.spots", {}, members.map(square))),
    ),
  );
}

/** @type {<T>(items: T[], spotOf: (item: T) => Spot) => T[]} */
const worst = (items, spotOf) =>
  WORST_FIRST.flatMap((tone) => items.filter((item) => spotOf(item).tone === tone)).slice(0, MAX_ROWS);

/** @type {(total: number, noun: string) => Element | false} */
const leftOut = (total, noun) => total > MAX_ROWS && quiet(`The ${MAX_ROWS} worst off of ${plural(total, noun)}`);

/** @param {Spot} spot */
const spotLink = ({ href, label }) => h("a.id", { href }, label);

/** @param {Spot} spot */
const spotBadge = ({ state, tone }) => badge(state, tone);

/** @param {Shard} shard */
const replicas = ({ replicas, replica_states, leader, move }) =>
  h(
    "div.actions",
    {},
    replicas.map((name, slot) => {
      const state = replica_states[slot] ?? "";
      const note = name === leader ? "leader" : state !== "current" && words(state).toLowerCase();
      const tone = state === "down" ? "bad" : state === "current" ? "plain" : "warn";
      return h(
        `a.badge.${name === leader ? "busy" : tone}`,
        { href: nodeHref(name) },
        note ? `${name} · ${note}` : name,
      );
    }),
    move && quiet(`Moving from ${move.from} to ${move.to}`),
  );

/** @param {Shard[]} shards */
export const shardTable = (shards) =>
  table(worst(shards, shardSpot), [
    ["Shard", (shard) => spotLink(shardSpot(shard))],
    ["Holds", (shard) => KINDS[shard.kind] ?? shard.kind],
    ["State", (shard) => spotBadge(shardSpot(shard))],
    ["Replicas", replicas, "wide"],
  ]);

/** @type {(nodes: Member[], spotOf: (node: Member) => Spot, hosted: (node: Member) => Shard[]) => Element} */
const nodeTable = (nodes, spotOf, hosted) =>
  table(worst(nodes, spotOf), [
    ["Node", (node) => spotLink(spotOf(node))],
    ["State", (node) => spotBadge(spotOf(node))],
    ["Address", (node) => code(node.address)],
    ["Roles", (node) => quiet(node.roles.join(", ")), "wide"],
    ["Cores", (node) => count(node.cores), "number"],
    ["Replicas", (node) => count(hosted(node).length), "number"],
    ["Leads", (node) => count(hosted(node).filter((shard) => shard.leader === node.name).length), "number"],
  ]);

/** @type {(label: string, spots: Spot[], tone: Tone, note: string) => Element} */
function tally(label, spots, tone, note) {
  const found = spots.filter((spot) => spot.tone === tone).length;
  return figure(label, count(found), note, found ? tone : "plain");
}

/** @param {Member[]} nodes */
const failingChecks = (nodes) =>
  nodes
    .flatMap(({ name, failing_checks }) => failing_checks.map((failure) => ({ name, ...failure })))
    .slice(0, MAX_NOTICES)
    .map(({ name, check, detail }) => notice("warn", `Node ${name} fails the check ${check}`, sentence(detail)));

/** @type {{cluster: Cluster, at: string} | undefined} */
let lastKnown;

/** The map matters most when it is hardest to get. @returns {Promise<Cluster & {caveat: Element | false}>} */
async function readCluster() {
  try {
    /** @type {Cluster} */
    const cluster = await get("/v1/cluster");
    lastKnown = { cluster, at: new Date().toISOString() };
    const detail =
      "This is the last placement that this node knows, with what the nodes that answer say of themselves.";
    return { ...cluster, caveat: !cluster.from_directory && notice("bad", "The directory isn't answering", detail) };
  } catch (failure) {
    if (!lastKnown || (failure instanceof Problem && failure.status === 401)) {
      throw failure;
    }
    return {
      ...lastKnown.cluster,
      caveat: h("div.stale", {}, notice("bad", `This is the map of ${time(lastKnown.at)} UTC`, sentence(failure))),
    };
  }
}

/** @param {Place} place */
export async function clusterPage({ query }) {
  const { nodes, shards, caveat } = await readCluster();
  const byNode = shardsByNode(shards);
  /** @param {Member} node */
  const hosted = (node) => byNode.get(node.name) ?? [];
  /** @param {Member} node */
  const spotOf = (node) => nodeSpot(node, hosted(node));
  const node = nodes.find((each) => each.name === query.get("node"));
  const shard = shards.find((each) => String(each.id) === query.get("shard"));
  const pickedNodes = node ? [node] : nodes.filter((each) => shard?.replicas.includes(each.name) ?? true);
  const pickedShards = shard ? [shard] : node ? hosted(node) : shards;
  const picked = node ? `node ${node.name}` : shard && `shard ${shard.id}`;
  const key = h("div.key", {}, [
    h("span.good", {}, "Serving"),
    h("span.busy", {}, "Moving or draining"),
    h("span.warn", {}, "Impaired, catching up or short of a replica"),
    h("span.bad", {}, "Down or leaderless"),
  ]);
  return [
    heading(
      "Cluster",
      picked ? `Showing ${picked}.` : "Choose a node to see its shards, or a shard to see its nodes.",
      picked && h("a.button", { href: "#/cluster" }, "Show all"),
    ),
    h("div", {}, caveat, history.slice(-1).map(archiveNotice), failingChecks(pickedNodes)),
    h(
      "div.figures",
      {},
      tally("Nodes down", nodes.map(spotOf), "bad", `Of ${plural(nodes.length, "node")}`),
      tally("Shards with no leader", shards.map(shardSpot), "bad", `Of ${plural(shards.length, "shard")}`),
      tally("Shards short of a replica", shards.map(shardSpot), "warn", "Serving on a majority"),
      tally("Shards moving", shards.map(shardSpot), "busy", "To another node"),
    ),
    section(
      "Map",
      key,
      h(
        "div.maps",
        {},
        map(
          nodes,
          (each) => (each.zone ? `Nodes in ${each.zone}` : "Nodes"),
          spotOf,
          picked ? (each) => pickedNodes.includes(each) : undefined,
        ),
        map(
          shards,
          (each) => `${(KINDS[each.kind] ?? each.kind).replace(/s$/, "")} shards`,
          shardSpot,
          picked ? (each) => pickedShards.includes(each) : undefined,
        ),
      ),
    ),
    section("Nodes", leftOut(pickedNodes.length, "node"), nodeTable(pickedNodes, spotOf, hosted)),
    section("Shards", leftOut(pickedShards.length, "shard"), shardTable(pickedShards)),
  ];
}
