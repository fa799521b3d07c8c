// Checkout shards split under load, and nodes fail while they do.
import { rmSync } from "node:fs";
import { addRows } from "./late-facts.mjs";
import { sleep, until } from "./tools.mjs";

/** @import { Stage } from "./stage.mjs" */

/** @param {Stage} stage */
const checkoutShards = async ({ rig }) => (await rig.shards()).filter(({ kind }) => kind === "orchestrator");

/** The leader of a shard that is giving half of its ids away. @param {Stage} stage */
function splittingLeader(stage) {
  const find = async () => {
    const shards = await checkoutShards(stage);
    return shards.find(({ id }) => shards.some((each) => each.splitting_from === id))?.leader;
  };
  return until("a split is seen", 60, find, 10);
}

/** @param {Stage} stage @param {number} count */
async function reach(stage, count) {
  await until(`there are ${count} checkout shards`, 90, async () => {
    const shards = await checkoutShards(stage);
    return shards.length === count && shards.every((each) => each.splitting_from === undefined);
  });
  await stage.rig.whole();
}

/** Asks for more shards, and kills all nodes in the middle. @param {Stage} stage @param {number} count */
export function splitThroughOutage(stage, count) {
  const { rig, dice, step } = stage;
  return step("shards are split on request, and all nodes are killed meanwhile", async () => {
    await rig.api("PUT", "/v1/cluster/checkout-shards", { count });
    await splittingLeader(stage);
    await Promise.all([addRows(stage), sleep(dice.below(1000))]);
    await Promise.all(rig.names().map((name) => rig.bounce(name)));
    await reach(stage, count);
    await addRows(stage);
  });
}

/** @param {Stage} stage */
export async function growing(stage) {
  const { rig, dice, step } = stage;
  await sleep(10_000);
  await step("two nodes join, the shards split by themselves, and a splitting leader is killed", async () => {
    const before = (await checkoutShards(stage)).length;
    await addRows(stage);
    ["n4", "n5"].forEach((name) => rig.start(name));
    await splittingLeader(stage);
    await sleep(dice.below(500));
    await rig.bounce(await splittingLeader(stage));
    await reach(stage, 2 * before);
  });
  await step("a splitting leader loses its disk", async () => {
    const count = (await checkoutShards(stage)).length + 4;
    await rig.api("PUT", "/v1/cluster/checkout-shards", { count });
    const victim = await splittingLeader(stage);
    await rig.bounce(victim, async () => rmSync(`${rig.dataFolder}/${victim}`, { recursive: true }));
    await reach(stage, count);
  });
  await splitThroughOutage(stage, (await checkoutShards(stage)).length + 4);
}
