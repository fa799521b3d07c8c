// One of three nodes is dead, and the others restart.
import { rmSync } from "node:fs";
import { sleep, until } from "./tools.mjs";

/** @import { Stage } from "./stage.mjs" */

/** The manual's time after which a crash, too, costs only the restart. */
const TAKEN_OUT_MS = 20_000;
const SERVING_S = 10;

/** @param {Stage} stage */
export async function deadPeer(stage) {
  const { rig, dice, step } = stage;
  /** @param {string} restarted */
  const serves = async (restarted) => {
    await rig.answers(restarted, "/healthz");
    await until("every shard has a leader", SERVING_S, async () => (await rig.shards()).every(({ leader }) => leader));
    await stage.takesWritesWithin(SERVING_S);
  };
  /** @param {string} name */
  const otherThan = (name) => dice.pick(rig.names().filter((each) => each !== name));
  const dead = dice.pick(rig.names());
  await step("a node dies, and another is at once stopped and started", async () => {
    const stopped = otherThan(dead);
    await rig.kill(dead);
    await rig.kill(stopped, "SIGTERM");
    rig.start(stopped);
    await serves(stopped);
  });
  await step("beside the dead node, another crashes and comes back with an empty disk", async () => {
    const wiped = otherThan(dead);
    await sleep(TAKEN_OUT_MS);
    await rig.bounce(wiped, async () => rmSync(`${rig.dataFolder}/${wiped}`, { recursive: true }));
    await serves(wiped);
  });
  await step("the dead node returns", async () => {
    rig.start(dead);
    await rig.whole();
  });
  await step("all nodes crash, two return, and the operator starts them without the third", async () => {
    const gone = dice.pick(rig.names());
    const back = rig.names().filter((name) => name !== gone);
    await sleep(3000);
    await Promise.all([rig.kill(gone), ...back.map((name) => rig.bounce(name))]);
    await Promise.all(back.map((name) => rig.answers(name, "/healthz")));
    await rig.tpay("cluster", "start-without", gone);
    await serves(otherThan(gone));
    await sleep(3000);
    rig.start(gone);
    await rig.whole();
  });
}
