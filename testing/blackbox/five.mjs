// Five nodes are founded with the default number of replicas, and lose two at a time.
import { cpSync, rmSync } from "node:fs";
import { sleep } from "./tools.mjs";

/** @import { Stage } from "./stage.mjs" */

const SERVICE_S = 5;
/** The manual says that over 20 s is enough. The second time tells a late rule from a broken one. */
const CRASHES_AFTER_S = [21, 30];

/** @param {Stage} stage */
export async function five(stage) {
  const { rig, dice, step } = stage;
  const shuffled = () =>
    rig
      .names()
      .map((name) => ({ name, rank: dice.below(1e9) }))
      .sort((one, other) => one.rank - other.rank)
      .map(({ name }) => name);
  const folder = (/** @type {string} */ name) => `${rig.dataFolder}/${name}`;
  const wipe = (/** @type {string} */ name) => rmSync(folder(name), { recursive: true });
  /** @param {string[]} names @param {() => Promise<unknown>} meanwhile */
  const without = async (names, meanwhile) => {
    await Promise.all(names.map((name) => rig.kill(name)));
    await meanwhile().finally(() => names.forEach((name) => rig.start(name)));
  };
  const stale = shuffled().slice(0, 2);
  await step("two nodes are frozen, and the rest serve", async () => {
    stale.forEach((name) => rig.signal(name, "SIGSTOP"));
    await stage.savesEverywhereWithin(SERVICE_S, stale).finally(() => {
      stale.forEach((name) => cpSync(folder(name), `${folder(name)}-old`, { recursive: true }));
      stale.forEach((name) => rig.signal(name, "SIGCONT"));
    });
  });
  await step("two nodes lose their disks at once, and the rest serve", async () => {
    await rig.whole();
    const lost = shuffled().slice(0, 2);
    await without(lost, async () => {
      lost.forEach(wipe);
      await stage.savesEverywhereWithin(SERVICE_S, lost);
    });
  });
  await step("three nodes commit alone, and two of them lose their disks as the others wake", async () => {
    await rig.whole();
    const names = shuffled();
    const [behind, lost] = [names.slice(0, 2), names.slice(2, 4)];
    behind.forEach((name) => rig.signal(name, "SIGSTOP"));
    await sleep(3000);
    await without(lost, async () => {
      lost.forEach(wipe);
      behind.forEach((name) => rig.signal(name, "SIGCONT"));
      await sleep(2000);
    });
  });
  await step("all nodes are killed, and two come back with old disks", async () => {
    await rig.whole();
    await without(rig.names(), async () => {
      stale.forEach(wipe);
      stale.forEach((name) => cpSync(`${folder(name)}-old`, folder(name), { recursive: true }));
    });
  });
  await step("beside a dead node, another crashes at once and serves again", async () => {
    await rig.whole();
    await sleep(5000);
    const [dead = "", crashed = ""] = shuffled();
    await without([dead], async () => {
      await rig.bounce(crashed);
      await rig.answers(crashed, "/readyz");
    });
  });
  for (const laterS of CRASHES_AFTER_S) {
    await step(`beside two dead nodes, a third crashes ${laterS} s later and service returns`, async () => {
      await rig.whole();
      const [crashed = "", ...dead] = shuffled().slice(0, 3);
      await without(dead, async () => {
        await sleep(laterS * 1000);
        await rig.bounce(crashed);
        await rig.answers(crashed, "/healthz");
        await stage.savesEverywhereWithin(2 * SERVICE_S, dead);
      });
    });
  }
  await step("all five are whole again", () => rig.whole());
}
