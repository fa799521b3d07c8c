// Crowds come faster than the cluster or the gateway can take them, and nodes fail among them.
import { group, now, sleep } from "./tools.mjs";
import { faulty } from "./weather.mjs";

/** @import { Stage } from "./stage.mjs" */

const GATEWAY_CALLS_PER_S = 900;

/** @param {Stage} stage */
export async function overload(stage) {
  const { rig, dice, step, traffic } = stage;
  /** @param {string} name @param {() => Promise<unknown>} act */
  const overloaded = (name, act) =>
    step(`${name}, and some are refused with 429`, async () => {
      const from = now();
      await act();
      await rig.whole();
      const refused = traffic.calls.filter(({ status, sent }) => status === 429 && sent > from);
      for (const [why, own] of group(refused, ({ answer }) => answer.detail).all)
        rig.log(`${own.length} times: ${why}`);
      if (refused.length === 0) throw new Error("admission was not reached");
    });
  await overloaded("a crowd meets a gateway at its limit, a node is killed", async () => {
    await rig.gateway("PUT", "/sim/weather", { ...faulty(0.02), capacity: GATEWAY_CALLS_PER_S });
    await Promise.all([traffic.crowd(350, 25), sleep(14_000).then(() => rig.bounce(dice.pick(rig.names())))]);
  });
  await rig.gateway("PUT", "/sim/weather", faulty(0.02));
  await sleep(10_000);
  await overloaded("a crowd meets commits that stall again and again", async () => {
    const stall = async () => {
      for (let round = 0; round < 4; round++) {
        const spared = dice.pick(rig.names());
        const stalled = rig.names().filter((name) => name !== spared);
        stalled.forEach((name) => rig.signal(name, "SIGSTOP"));
        await sleep(900);
        stalled.forEach((name) => rig.signal(name, "SIGCONT"));
        await sleep(1100);
      }
    };
    await Promise.all([traffic.crowd(600, 8), stall()]);
  });
}
