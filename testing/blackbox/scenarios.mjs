// What is done to each cluster while the traffic runs and the gateway misbehaves.
import { cpSync, rmSync } from "node:fs";
import { group, isRefusal, now, request, sleep, until } from "./tools.mjs";
import { gatewayOperations } from "./witnesses.mjs";

/** @import { Stage } from "./stage.mjs" */

export const LONGEST_HOLD_MS = 12_000;
const CALM = { latency_ms: { p50: 30, p99: 250 }, async: 0.1, echo_callback: 0.1, duplicate_callback: 0.3 };
export const HEALTHY = {
  ...CALM,
  decline_auth: 0.04,
  decline_capture: 0.02,
  decline_payout: 0.08,
  decline_refund: 0.1,
};

/** @param {number} share of the calls that meet each of the five faults */
export const faulty = (share) => ({
  ...HEALTHY,
  ...Object.fromEntries(
    ["drop_request", "drop_response", "late", "error_500_before", "error_500_after"].map((fault) => [fault, share]),
  ),
  late_ms: [500, LONGEST_HOLD_MS],
  lose_callback: 0.3,
});

/** @param {Stage} stage @param {string} name @param {() => Promise<unknown>} [meanwhile] */
async function bounce({ rig }, name, meanwhile = () => sleep(1500)) {
  await rig.kill(name);
  await meanwhile();
  rig.start(name);
}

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
    await bounce(stage, wiped, async () => rmSync(`${rig.dataFolder}/${wiped}`, { recursive: true }));
    await rig.whole();
  });
  await step("a node comes back with an old disk", async () => {
    await bounce(stage, frozen, async () => {
      rmSync(`${rig.dataFolder}/${frozen}`, { recursive: true });
      cpSync(oldCopy, `${rig.dataFolder}/${frozen}`, { recursive: true });
    });
    await rig.whole();
  });
  await step("all nodes are killed at once", async () => {
    await Promise.all(rig.names().map((name) => bounce(stage, name)));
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
    await bounce(stage, dice.pick([move.from, move.to]));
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
    await bounce(stage, dice.pick(rig.names()));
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
      await bounce(stage, dice.pick(rig.names()), () => disturb(stage));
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
    "a leader is killed": (victim) => bounce(stage, victim),
    "a leader is frozen": (victim) => freeze([victim], 4000),
    "a leader hears nobody": (victim) => cutFor(stage, 4000, (_, to) => to === victim),
    "nobody hears a leader": (victim) => cutFor(stage, 4000, (from) => from === victim),
    "a leader hands over and restarts": (victim) => rig.kill(victim, "SIGTERM").then(() => rig.start(victim)),
    "all nodes are killed at once": () => Promise.all(rig.names().map((name) => bounce(stage, name))),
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

/** @param {Stage} stage */
async function restore(stage) {
  const { rig, step, script, traffic } = stage;
  const backup = `${rig.folder}/backup`;
  const [kept, leaked] = await Promise.all(
    ["kept", "leaked"].map(async (name) => (await rig.api("POST", "/v1/keys", { name, scope: "read-only" })).key),
  );
  const from = now();
  await step("a backup is taken under load", () => rig.tpay("backup", backup));
  await rig.api("DELETE", "/v1/keys/leaked");
  await sleep(3000);
  await step("the cluster is lost, and restored from the backup", async () => {
    await Promise.all(rig.names().map((name) => rig.kill(name)));
    rig.dataFolder = `${rig.folder}/restored`;
    await Promise.all([
      traffic.finish(now()),
      stage.stopFollowing(),
      rig.tpay("restore", backup, "--into", rig.dataFolder),
    ]);
    script.lost = { from, to: now() };
    rig.names().forEach((name) => rig.start(name));
    stage.follow();
    await rig.whole();
    await rig.api("PUT", "/v1/gateway/webhook-secret", { secret: rig.env.TPAY_WEBHOOK_SECRET });
  });
  await step("a restored key works only once it is reinstated", async () => {
    /** @param {string} key @param {number} status */
    const gets = async (key, status) => {
      const replies = rig.names().map((name) => request("GET", `${rig.url(name)}/v1/trial-balance`, key));
      return (await Promise.all(replies)).every((reply) => reply.status === status);
    };
    if (!(await gets(kept, 401))) throw new Error("a key wasn't suspended");
    await rig.api("POST", "/v1/keys/kept/reinstate");
    await until("the reinstated key works", 5, () => gets(kept, 200));
    if (!(await gets(leaked, 401))) throw new Error("a key that was revoked after the backup works");
  });
  await step("payouts are refused until `tpay recover` has run", async () => {
    const [seller, body] = ["busy1", { currency: "USD", amount: 1 }];
    const path = `/v1/sellers/${seller}/payouts/too-early`;
    traffic.intents.push({ type: "payout", path, body, seller });
    if (!isRefusal(await traffic.call("put", path, body))) throw new Error("a payout wasn't refused");
    await rig.tpay("recover");
  });
  await step("clients send again what was open at the backup, or came later", async () => {
    const again = stage.unsettledAt(from);
    traffic.play();
    await traffic.resend(again);
  });
}

/**
 * One that `upgrades` starts on the build of `--upgrade-from`. One that `losesWork` has no accountants.
 * @type {Record<string, {nodes: number, relayed?: boolean, upgrades?: boolean, losesWork?: boolean, play(stage: Stage): Promise<void>}>}
 */
export const SCENARIOS = {
  callbacks: { nodes: 3, relayed: true, upgrades: true, play: callbacks },
  crashes: { nodes: 3, play: crashes },
  partitions: { nodes: 3, relayed: true, play: partitions },
  joining: { nodes: 3, play: joining },
  draining: { nodes: 4, play: draining },
  finance: { nodes: 3, play: finance },
  restore: { nodes: 3, losesWork: true, play: restore },
  rolling: { nodes: 3, upgrades: true, play: rolling },
};
