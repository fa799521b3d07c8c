// What is done to each cluster while the traffic runs and the gateway misbehaves.
import { cpSync, rmSync } from "node:fs";
import { isRefusal, now, request, sleep, until } from "./tools.mjs";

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

/** With `--upgrade-from`, each node comes back on this build. @param {Stage} stage */
async function rolling({ rig, dice, step }) {
  const crashed = dice.pick(rig.names());
  rig.env.TPAY_LIB = process.env.TPAY_LIB ?? "";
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

/** @param {Stage} stage */
async function partitions({ rig, dice, step, traffic }) {
  /** @type {Record<string, (victim: string, other: string) => (from: string, to: string) => boolean>} */
  const shapes = {
    "a node hears nobody": (victim) => (_, to) => to === victim,
    "nobody hears a node": (victim) => (from) => from === victim,
    "one link loses one direction": (victim, other) => (from, to) => from === victim && to === other,
    "a node is cut off both ways": (victim) => (from, to) => from === victim || to === victim,
  };
  for (const [name, shape] of Object.entries(shapes)) {
    await step(`${name}, and the rest take checkouts`, async () => {
      const { relays } = rig;
      if (!relays) throw new Error("this cluster has no relays");
      const victim = dice.pick(rig.names());
      const from = now() + 3000;
      rig.log(`the victim is ${victim}`);
      const isCut = shape(victim, dice.pick(rig.names().filter((other) => other !== victim)));
      const links = rig
        .names()
        .flatMap((from) => rig.names().map((to) => /** @type {[string, string]} */ ([from, to])));
      await relays.cut(links.filter((link) => isCut(...link)));
      await sleep(8000);
      const taken = traffic.calls.some((call) => call.verb === "put" && call.status === 202 && call.sent > from);
      if ((await relays.cut([])) === 0) throw new Error("the cut held nothing back");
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
async function finance(stage) {
  const { rig, dice, step, script } = stage;
  const kinds = ["left_out", "extra", "duplicate", "wrong_amount", "wrong_currency"];
  const disturb = async () => {
    await rig.gateway("POST", "/sim/breaks", { kinds });
    await rig.gateway("POST", "/sim/chargebacks", { count: 25 });
    await rig.gateway("POST", "/sim/payout-returns", { count: 5 });
  };
  await sleep(10_000);
  const heldSeller = "busy0";
  await rig.api("PUT", `/v1/sellers/${heldSeller}/payout-holds/papers`, { reason: "papers missing" });
  for (const terms of [
    { id: "first", currency: "USD", minimum: 500 },
    { id: "second", currency: "EUR", minimum: 0 },
  ]) {
    await step("a node is killed in a payout run, among breaks, chargebacks and returns", async () => {
      const { id, ...body } = terms;
      await disturb();
      const started = now();
      const summary = await rig.api("PUT", `/v1/payout-runs/${id}`, body);
      script.runs.push({ ...terms, started, heldSeller, summary });
      await sleep(dice.below(60));
      await bounce(stage, dice.pick(rig.names()), disturb);
      if ((await rig.api("GET", `/v1/payout-runs/${id}`)).status !== "running")
        throw new Error("the kill came too late");
      await rig.whole();
    });
  }
  await step("every break is planted", async () => {
    const report = () => rig.gateway("GET", "/sim/breaks");
    await until("no break waits for a row", 20, async () => (await report()).waiting.length === 0);
    script.planted = (await report()).planted;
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

/** @type {Record<string, {nodes: number, relayed?: boolean, play(stage: Stage): Promise<void>}>} */
export const SCENARIOS = {
  crashes: { nodes: 3, play: crashes },
  partitions: { nodes: 3, relayed: true, play: partitions },
  joining: { nodes: 3, play: joining },
  draining: { nodes: 4, play: draining },
  finance: { nodes: 3, play: finance },
  restore: { nodes: 3, play: restore },
  rolling: { nodes: 3, play: rolling },
};
