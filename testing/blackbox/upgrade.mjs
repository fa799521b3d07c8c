// A cluster of an older build is upgraded one node at a time, with open holds and late facts that the old build can't book.
import { readFileSync } from "node:fs";
import { splitThroughOutage } from "./growing.mjs";
import { addRows, failLate } from "./late-facts.mjs";
import { now, request, sleep, sum, until } from "./tools.mjs";

/** @import { Rig } from "./rig.mjs" */
/** @import { Stage } from "./stage.mjs" */

/** @param {Rig} rig */
async function parkedHolds(rig) {
  const scrapes = rig.names().map((name) => request("GET", `${rig.url(name)}/metrics`, rig.env.TPAY_ADMIN_KEY));
  return sum(await Promise.all(scrapes), ({ answer }) => Number(/^tpay_parked_holds (\S+)/m.exec(answer)?.[1] ?? 0));
}

/** @param {Stage} stage */
export async function upgrade(stage) {
  const { rig, dice, step } = stage;
  const [first = "", ...others] = rig.names();
  const crashed = dice.pick(others);
  /** @param {string} name @param {string} [build] */
  const restart = async (name, build) => {
    await rig.kill(name, name === crashed ? "SIGKILL" : "SIGTERM");
    rig.start(name, build);
    await rig.whole();
    // Long enough for it to lead again.
    await sleep(6000);
    await addRows(stage);
  };
  await step("a node is upgraded, and goes back to the old build", async () => {
    await restart(first);
    await restart(first, rig.oldBuild);
  });
  await step("the nodes are upgraded, one of them by a kill, and the holds are parked", async () => {
    for (const name of [first, ...others]) await restart(name);
    await until("holds are parked", 10, async () => (await parkedHolds(rig)) > 100);
    stage.script.oldUntil = now();
    stage.traffic.optsIn = true;
    await failLate(stage);
  });
  await step("the old build refuses an upgraded folder, says why and harms nothing", async () => {
    const name = dice.pick(rig.names());
    await rig.bounce(name, () => rig.tpayOf(rig.oldBuild, ...rig.nodeCommand(name)).catch(() => {}));
    await rig.whole();
    const said = readFileSync(`${rig.folder}/commands.log`, "utf8");
    if (!/version 2, but this release reads/.test(said)) throw new Error(`it said: ${said.slice(-500)}`);
  });
  await step("all nodes are killed, and replay logs that span the upgrade", async () => {
    await Promise.all(rig.names().map((name) => rig.bounce(name)));
    await rig.whole();
  });
  await splitThroughOutage(stage, 12);
}
