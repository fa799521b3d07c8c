// What is done to each cluster while the traffic runs and the gateway misbehaves.
import { cpSync, rmSync } from "node:fs";
import { deadPeer } from "./dead-peer.mjs";
import { five } from "./five.mjs";
import { growing } from "./growing.mjs";
import { addRows, lateFacts } from "./late-facts.mjs";
import { overload } from "./overload.mjs";
import { restore } from "./restore.mjs";
import { group, isRefusal, now, sleep, until } from "./tools.mjs";
import { upgrade } from "./upgrade.mjs";
import { faulty } from "./weather.mjs";
import { gatewayOperations } from "./witnesses.mjs";

/** @import { Stage } from "./stage.mjs" */

/** @param {Stage} stage */
async function crashes(stage) {
  const { rig, dice, step } = stage;
  const [frozen, wiped] = [dice.pick(rig.names()), dice.pick(rig.names())];
  const oldCopy = `${rig.folder}/old-copy`;
  await step("a node is frozen, in a brownout", async () => {
    await rig.gateway("PUT", "/sim/weather", faulty(0.06));
    rig.signal(frozen, "SIGSTOP");
    await sleep(5000);
    cpSync(`${rig.dataFolder}/${frozen}`, oldCopy, { recursive: true });
    rig.signal(frozen, "SIGCONT");
    await rig.gateway("PUT", "/sim/weather", faulty(0.02));
    await rig.whole();
  });
  await step("a node comes back with an empty disk", async () => {
    await rig.bounce(wiped, async () => rmSync(`${rig.dataFolder}/${wiped}`, { recursive: true }));
    await rig.whole();
  });
  await step("a node comes back with an old disk", async () => {
    await rig.bounce(frozen, async () => {
      rmSync(`${rig.dataFolder}/${frozen}`, { recursive: true });
      cpSync(oldCopy, `${rig.dataFolder}/${frozen}`, { recursive: true });
    });
    await rig.whole();
  });
  await step("all nodes are killed at once", async () => {
    await Promise.all(rig.names().map((name) => rig.bounce(name)));
    await rig.whole();
  });
}

/** @param {Stage} stage */
async function rolling({ rig, dice, step }) {
  const crashed = dice.pick(rig.names());
  for (const name of rig.names()) {
    await step("the nodes are restarted one at a time, one of them by a kill", async () => {
      await rig.kill(name, name === crashed ? "SIGKILL" : "SIGTERM");
      rig.start(name);
      await rig.whole();
      // Long enough for it to lead again, beside the nodes that have yet to be restarted.
      await sleep(8000);
    });
  }
}

/** @param {Stage} stage @param {number} ms @param {(from: string, to: string) => boolean} isCut */
async function cutFor({ rig }, ms, isCut) {
  const { relays } = rig;
  if (!relays) throw new Error("this cluster has no relays");
  const links = rig.names().flatMap((from) => rig.names().map((to) => /** @type {[string, string]} */ ([from, to])));
  await relays.cut(links.filter((link) => isCut(...link)));
  await sleep(ms);
  const healed = now();
  if ((await relays.cut([])) === 0) throw new Error("the cut held nothing back");
  return healed;
}

/** @param {Stage} stage */
async function partitions(stage) {
  const { rig, dice, step, traffic } = stage;
  /** @type {Record<string, (victim: string, other: string) => (from: string, to: string) => boolean>} */
  const shapes = {
    "a node hears nobody": (victim) => (_, to) => to === victim,
    "nobody hears a node": (victim) => (from) => from === victim,
    "one link loses one direction": (victim, other) => (from, to) => from === victim && to === other,
    "a node is cut off both ways": (victim) => (from, to) => from === victim || to === victim,
  };
  for (const [name, shape] of Object.entries(shapes)) {
    await step(`${name}, and the rest take checkouts`, async () => {
      const victim = dice.pick(rig.names());
      const from = now() + 3000;
      rig.log(`the victim is ${victim}`);
      const isCut = shape(victim, dice.pick(rig.names().filter((other) => other !== victim)));
      const to = await cutFor(stage, 8000, isCut);
      const taken = traffic.calls.some(
        ({ verb, status, sent, done }) => verb === "put" && status === 202 && sent > from && done < to,
      );
      if (!taken) throw new Error("no write was accepted");
      await sleep(3000);
    });
  }
}

/** @param {Stage} stage */
async function nextMove({ rig }) {
  return until("a move is seen", 60, async () => (await rig.shards()).find((shard) => shard.move)?.move, 10);
}

/** @param {Stage} stage @param {string} name */
async function replicasAt({ rig }, name) {
  return (await rig.shards()).filter(({ replicas }) => replicas.includes(name)).length;
}

/** @param {Stage} stage */
async function joining(stage) {
  const { rig, dice, step } = stage;
  await step("a node joins and gets a share, with one end of a move killed", async () => {
    rig.start("n4");
    const move = await nextMove(stage);
    await sleep(dice.below(200));
    await rig.bounce(dice.pick([move.from, move.to]));
    await until("n4 has its share", 60, async () => (await replicasAt(stage, "n4")) >= (await rig.shards()).length / 2);
    await rig.whole();
  });
  await step("a dead node is removed", async () => {
    const dead = dice.pick(["n1", "n2", "n3"]);
    await rig.kill(dead);
    await rig.tpay("cluster", "remove", dead);
    rig.nodes.delete(dead);
    await rig.whole();
  });
}

/** @param {Stage} stage */
async function draining(stage) {
  const { rig, dice, step } = stage;
  const leaver = dice.pick(rig.names());
  await step("a node is drained, with any node killed during a move and the leaver frozen", async () => {
    await rig.api("PUT", `/v1/cluster/nodes/${leaver}/drain`);
    await nextMove(stage);
    await sleep(dice.below(200));
    await rig.bounce(dice.pick(rig.names()));
    rig.signal(leaver, "SIGSTOP");
    await sleep(3000);
    rig.signal(leaver, "SIGCONT");
    await rig.tpay("cluster", "drain", leaver);
    if ((await replicasAt(stage, leaver)) > 0) throw new Error(`${leaver} still has replicas`);
    await rig.whole();
  });
  await step("the drained node is removed, and its data deleted", async () => {
    await rig.tpay("cluster", "remove", leaver);
    await rig.kill(leaver);
    rig.nodes.delete(leaver);
    rmSync(`${rig.dataFolder}/${leaver}`, { recursive: true });
    await rig.whole();
  });
}

/** @param {Stage} stage */
async function disturb({ rig }) {
  const kinds = ["left_out", "extra", "duplicate", "wrong_amount", "wrong_currency"];
  await rig.gateway("POST", "/sim/breaks", { kinds });
  await rig.gateway("POST", "/sim/chargebacks", { count: 25 });
  await rig.gateway("POST", "/sim/payout-returns", { count: 5 });
}

/** @param {Stage} stage */
function notePlantedBreaks({ rig, step, script }) {
  return step("every break is planted", async () => {
    const report = () => rig.gateway("GET", "/sim/breaks");
    await until("no break waits for a row", 20, async () => (await report()).waiting.length === 0);
    script.planted = (await report()).planted;
  });
}

/** @param {Stage} stage */
async function finance(stage) {
  const { rig, dice, step, script } = stage;
  await sleep(10_000);
  const heldSeller = "busy0";
  await rig.api("PUT", `/v1/sellers/${heldSeller}/payout-holds/papers`, { reason: "papers missing" });
  for (const terms of [
    { id: "first", currency: "USD", minimum: 500 },
    { id: "second", currency: "EUR", minimum: 0 },
  ]) {
    await step("a node is killed in a payout run, among breaks, chargebacks and returns", async () => {
      const { id, ...body } = terms;
      await disturb(stage);
      const started = now();
      const summary = await rig.api("PUT", `/v1/payout-runs/${id}`, body);
      script.runs.push({ ...terms, started, heldSeller, summary });
      await sleep(dice.below(60));
      await rig.bounce(dice.pick(rig.names()), () => disturb(stage));
      if ((await rig.api("GET", `/v1/payout-runs/${id}`)).status !== "running")
        throw new Error("the kill came too late");
      await rig.whole();
    });
  }
  await notePlantedBreaks(stage);
}

/** How many checkouts had one capture settled 100 ms or more before that time, and another pending. @param {Stage} stage @param {number} time */
async function halfCapturedAt({ rig }, time) {
  const captures = (await gatewayOperations(rig)).filter(({ type, created }) => type === "capture" && created < time);
  return [...group(captures, ({ parent }) => parent).all.values()].filter(
    (own) =>
      own.some(({ status, decided }) => status === "succeeded" && decided < time - 100) &&
      own.some(({ status, decided }) => status === "pending" || decided > time),
  ).length;
}

/** Leaders are lost while they hold captures whose callbacks they have acknowledged and not saved. @param {Stage} stage */
async function callbacks(stage) {
  const { rig, dice, step, traffic } = stage;
  const weather = { ...faulty(0.002), latency_ms: { p50: 400, p99: 1800 }, async: 0.95, lose_callback: 0.03 };
  await rig.gateway("PUT", "/sim/weather", weather);
  /** @param {string[]} names @param {number} ms */
  const freeze = async (names, ms) => {
    names.forEach((name) => rig.signal(name, "SIGSTOP"));
    await sleep(ms);
    names.forEach((name) => rig.signal(name, "SIGCONT"));
  };
  /** @type {Record<string, (victim: string) => Promise<unknown>>} */
  const faults = {
    "a leader is killed": (victim) => rig.bounce(victim),
    "a leader is frozen": (victim) => freeze([victim], 4000),
    "a leader hears nobody": (victim) => cutFor(stage, 4000, (_, to) => to === victim),
    "nobody hears a leader": (victim) => cutFor(stage, 4000, (from) => from === victim),
    "a leader hands over and restarts": (victim) => rig.kill(victim, "SIGTERM").then(() => rig.start(victim)),
    "all nodes are killed at once": () => Promise.all(rig.names().map((name) => rig.bounce(name))),
  };
  for (const [name, strike] of Object.entries(faults)) {
    await step(`${name}, while most captures settle by callback`, async () => {
      await disturb(stage);
      await sleep(5000);
      const leaders = (await rig.shards()).flatMap(({ kind, leader }) => (kind === "orchestrator" && leader) || []);
      const struck = now();
      await strike(dice.pick(leaders));
      await rig.whole();
      const exposed = await halfCapturedAt(stage, struck);
      rig.log(`${exposed} checkouts were half captured`);
      if (exposed === 0) throw new Error("no checkout was half captured");
    });
  }
  await notePlantedBreaks(stage);
  await step("a stall of a quarter second has no checkout refused", async () => {
    // Leaders go back to their places first.
    await sleep(8000);
    const from = now();
    for (const names of [...rig.names().map((name) => [name]), rig.names()]) {
      await freeze(names, 250);
      await sleep(1500);
    }
    const isCheckout = (/** @type {string} */ path) => /^\/v1\/checkouts\/[^/]+$/.test(path);
    const puts = traffic.calls.filter(({ verb, path, sent }) => verb === "put" && isCheckout(path) && sent > from);
    const refused = puts.filter(isRefusal);
    if (refused.length > 0) throw new Error(`${refused.length} of ${puts.length}: ${JSON.stringify(refused[0])}`);
  });
}

/** Leaders go on calling the gateway and answering while nothing of theirs can commit, and are then lost. @param {Stage} stage */
async function overlaps(stage) {
  const { rig, dice, step } = stage;
  /** @type {Record<string, (victim: string) => Promise<unknown>>} */
  const ends = {
    "is killed": (victim) => rig.bounce(victim),
    "loses its disk": (victim) =>
      rig.bounce(victim, async () => rmSync(`${rig.dataFolder}/${victim}`, { recursive: true })),
    "is frozen until it is deposed": async (victim) => {
      rig.signal(victim, "SIGSTOP");
      await sleep(3000);
      rig.signal(victim, "SIGCONT");
    },
  };
  for (const [name, end] of [...Object.entries(ends), ...Object.entries(ends)]) {
    await step(`a leader isn't heard for a moment, and ${name}`, async () => {
      const leaders = (await rig.shards()).flatMap(({ kind, leader }) => (kind === "orchestrator" && leader) || []);
      const victim = dice.pick(leaders);
      await addRows(stage);
      await Promise.all([
        cutFor(stage, 2500, (from) => from === victim),
        sleep(200 + dice.below(400)).then(() => end(victim)),
      ]);
      await rig.whole();
      await sleep(5000);
    });
  }
}

/**
 * One that `upgrades` starts on the build of `--upgrade-from`, and is left out without it if it `needsOldBuild`.
 * One that `losesWork` has no accountants. One that `optsIn` has the marketplace's shoppers too, on a build that takes them.
 * One that `grows` has the default number of shards, and one that `throttles` limits its gateway.
 * @typedef {Partial<Record<"relayed" | "upgrades" | "needsOldBuild" | "losesWork" | "optsIn" | "grows" | "throttles", boolean>>} Traits
 * @typedef {Traits & {nodes: number, play(stage: Stage): Promise<void>}} Scenario
 */

/** The longest come first. @type {Record<string, Scenario>} */
export const SCENARIOS = {
  five: { nodes: 5, optsIn: true, play: five },
  growing: { nodes: 3, optsIn: true, grows: true, play: growing },
  overlaps: { nodes: 3, optsIn: true, relayed: true, play: overlaps },
  overload: { nodes: 3, optsIn: true, throttles: true, play: overload },
  restore: { nodes: 3, optsIn: true, losesWork: true, play: restore },
  "old-backup": { nodes: 3, optsIn: true, losesWork: true, upgrades: true, needsOldBuild: true, play: restore },
  "dead-peer": { nodes: 3, optsIn: true, play: deadPeer },
  upgrade: { nodes: 3, upgrades: true, needsOldBuild: true, play: upgrade },
  "late-facts": { nodes: 3, play: lateFacts },
  callbacks: { nodes: 3, relayed: true, upgrades: true, play: callbacks },
  crashes: { nodes: 3, play: crashes },
  partitions: { nodes: 3, relayed: true, play: partitions },
  joining: { nodes: 3, play: joining },
  draining: { nodes: 4, play: draining },
  finance: { nodes: 3, play: finance },
  rolling: { nodes: 3, upgrades: true, play: rolling },
};
