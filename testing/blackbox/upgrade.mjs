// A cluster of an older build is upgraded, with open holds and late facts. One of 0.6 goes a node at a time, and an older one stops and starts.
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
async function roll(stage) {
  const { rig, dice, step } = stage;
  const [first = "", ...others] = rig.names();
  const crashed = dice.pick(others);
  // Both builds take every kind of order, so the mixed cluster gets them all.
  stage.traffic.optsIn = true;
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
  await step("the nodes are upgraded, one of them by a kill", async () => {
    for (const name of [first, ...others]) await restart(name);
  });
}

/** @param {Stage} stage */
async function stopAndStart(stage) {
  const { rig, dice, step } = stage;
  await addRows(stage);
  await step("a node that is upgraded alone turns the others away, and says why", async () => {
    const name = dice.pick(rig.names());
    await rig.kill(name, "SIGTERM");
    rig.start(name);
    await until("it says so", 30, async () =>
      readFileSync(`${rig.folder}/${name}.log`, "utf8").includes("Stop all nodes"),
    );
  });
  await step("all nodes are killed, and start on the new build", async () => {
    await Promise.all(rig.names().map((name) => rig.kill(name, "SIGKILL")));
    for (const name of rig.names()) rig.start(name);
    await rig.whole();
    await addRows(stage);
  });
}

/** @param {Stage} stage */
export async function upgrade(stage) {
  const { rig, dice, step } = stage;
  await (["0.2", "0.3", "0.4", "0.5"].some((release) => rig.isFoundedOn(release)) ? stopAndStart : roll)(stage);
  await step("the holds are parked", async () => {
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
    if (!/version \d+, but this release reads/.test(said)) throw new Error(`it said: ${said.slice(-500)}`);
  });
  await step("all nodes are killed, and replay logs that span the upgrade", async () => {
    await Promise.all(rig.names().map((name) => rig.bounce(name)));
    await rig.whole();
  });
  await splitThroughOutage(stage, 12);
}
