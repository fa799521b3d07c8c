// Has the gateway do all that it does by itself, while nodes fail.
import { createHmac, randomUUID } from "node:crypto";
import { pathOf } from "./facts.mjs";
import { group, isFinal, isOk, now, request, sleep, until } from "./tools.mjs";
import { gatewayOperations } from "./witnesses.mjs";

/** @import { Stage } from "./stage.mjs" */
/** @import { Operation } from "./types.js" */

/** The checkouts of this many of the last captures are mostly still open. */
const RECENT = 20;

/** The true record shows an operation that failed late as declined. @param {Operation[]} operations @param {Operation[]} failed */
export function asTheySucceeded(operations, failed) {
  const before = group(failed, ({ id }) => id);
  return operations.map((each) => before(each.id)[0] ?? each);
}

/** Every kind that has a row in the feed, half of them in part. @param {Stage} stage */
export async function addRows({ rig, dice }) {
  const all = (await gatewayOperations(rig)).filter(({ status }) => status === "succeeded");
  const childrenOf = group(all, ({ parent }) => parent);
  /** @param {string} type */
  const ofType = (type) => all.filter((each) => each.type === type);
  const captures = ofType("capture");
  /** @type {[call: string, count: number, among: Operation[]][]} */
  const draws = [
    ["chargebacks", 6, captures.slice(-RECENT)],
    ["chargebacks", 3, captures],
    ["chargebacks", 3, captures.filter(({ id }) => childrenOf(id).length > 0).slice(-RECENT)],
    ["chargeback-reversals", 5, ofType("chargeback")],
    ["payout-returns", 3, ofType("payout").slice(-RECENT)],
  ];
  for (const [call, count, among] of draws) {
    for (let made = 0; made < count && among.length > 0; made++) {
      const { id, amount } = dice.pick(among);
      const body = { operation: id, amount: dice.chance(50) ? 1 + dice.below(amount) : amount };
      // The gateway refuses what it has reversed already.
      await request("POST", `${rig.gatewayUrl}/sim/${call}`, rig.env.TPAY_GATEWAY_KEY, body);
    }
  }
  for (const call of ["fees", "bank-transfers", "unknown-rows"]) {
    const amount = (1 + dice.below(500)) * (call === "fees" || dice.chance(50) ? 1 : -1);
    await rig.gateway("POST", `/sim/${call}`, { currency: "USD", amount });
  }
}

/** A capture and a refund fail, of checkouts whose clients have their final answers. @param {Stage} stage */
export async function failLate(stage) {
  const { rig, dice, script, traffic } = stage;
  const answered = new Set(traffic.calls.filter((call) => isOk(call) && isFinal(call.answer)).map(({ path }) => path));
  const busy = new Set(traffic.intents.filter(({ path }) => !answered.has(path)).map(({ path, of }) => of ?? path));
  const all = await gatewayOperations(rig);
  const childrenOf = group(all, ({ parent }) => parent);
  const settled = all.filter(
    ({ id, status, checkout, decided }) =>
      status === "succeeded" &&
      decided < now() - 5000 &&
      !busy.has(pathOf({ checkout }) ?? "") &&
      childrenOf(id).length === 0,
  );
  const failing = ["capture", "refund"].map(async (type) => {
    const chosen = dice.pick(settled.filter((each) => each.type === type));
    const { operations } = await rig.gateway("POST", "/sim/failures", { operation: chosen.id });
    script.failed.push(chosen);
    await until("a callback is acknowledged", 60, () => callBack(stage, operations[0]));
  });
  await Promise.all(failing);
}

/** As the gateway's retries would, minutes later. After one acknowledgement it never tells again. @param {Stage} stage @param {unknown} operation */
async function callBack({ rig, dice }, operation) {
  const [id, time, body] = [randomUUID(), `${Math.floor(now() / 1000)}`, { operation }];
  const secret = Buffer.from(rig.env.TPAY_WEBHOOK_SECRET.replace("whsec_", ""), "base64");
  const signature = createHmac("sha256", secret)
    .update(`${id}.${time}.${JSON.stringify(body)}`)
    .digest("base64");
  const headers = { "webhook-id": id, "webhook-timestamp": time, "webhook-signature": `v1,${signature}` };
  const { status } = await request(
    "POST",
    `${rig.url(dice.pick(rig.names()))}/v1/gateway/events`,
    "",
    body,
    5000,
    headers,
  );
  return status >= 200 && status < 300;
}

/** @param {Stage} stage */
export async function lateFacts(stage) {
  const { rig, dice, step } = stage;
  /** @type {Record<string, () => string[]>} */
  const victims = { "a node is": () => [dice.pick(rig.names())], "all nodes are": rig.names };
  for (const [name, pick] of [...Object.entries(victims), ...Object.entries(victims)]) {
    await step(`${name} killed among late facts, just after a late failure was acknowledged`, async () => {
      for (let round = 0; round < 5; round++) {
        await sleep(500);
        await addRows(stage);
        await failLate(stage);
      }
      await Promise.all([...pick().map((name) => rig.bounce(name)), addRows(stage)]);
      await failLate(stage);
      await rig.whole();
    });
  }
}
