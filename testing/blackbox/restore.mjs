// A backup under load, the loss of the cluster, and the manual's steps from `restore` to `recover --finish`.
import { SETTLE_MS, group, isFinal, isOk, isRefusal, now, request, sleep, sum, until } from "./tools.mjs";
import { HEALTHY, LONGEST_HOLD_MS } from "./weather.mjs";
import { ASKED_TYPES } from "./witnesses.mjs";

/** @import { Stage } from "./stage.mjs" */

/**
 * By the manual, a hold's cancel or capture gets 503 until 65 s after its shard's last change of leader, and its 60 s
 * start once it is accepted. The rest is for the leaders to go back to the killed node, and for the client's pause.
 */
const HOLD_LOOK_UP_MS = 85_000;

/** @param {Stage} stage */
async function gatewayWrites({ rig }) {
  const { answers } = await rig.gateway("GET", "/sim/stats");
  return sum(
    ASKED_TYPES.flatMap((type) => Object.values(answers[type] ?? {})),
    Number,
  );
}

/** @param {Stage} stage @param {string} id */
async function expectPayoutRefused({ traffic }, id) {
  const [seller, body] = ["busy1", { currency: "USD", amount: 1 }];
  const path = `/v1/sellers/${seller}/payouts/${id}`;
  traffic.intents.push({ type: "payout", path, body, seller });
  if (!isRefusal(await traffic.call("put", path, body))) throw new Error("a payout wasn't refused");
}

/** @param {Stage} stage @param {string} path @param {number} deadline */
async function holdEndsBy({ rig }, path, deadline) {
  let checkout = await rig.api("GET", path);
  while (!isFinal(checkout) && now() < deadline) {
    await sleep(500);
    checkout = await rig.api("GET", path);
  }
  return checkout.capture === "manual" && isFinal(checkout) && Date.parse(checkout.finished_at) <= deadline;
}

/** @param {Stage} stage */
export async function restore(stage) {
  const { rig, dice, step, script, traffic, deliveries } = stage;
  const backup = `${rig.folder}/backup`;
  const [kept, leaked] = await Promise.all(
    ["kept", "leaked"].map(async (name) => (await rig.api("POST", "/v1/keys", { name, scope: "read-only" })).key),
  );
  const from = now();
  await step("a backup is taken under load", () => rig.tpayOf(rig.oldBuild, "backup", backup));
  await rig.api("DELETE", "/v1/keys/leaked");
  await rig.gateway("POST", "/sim/chargebacks", { count: 10 });
  await rig.gateway("POST", "/sim/payout-returns", { count: 5 });
  await sleep(3000);
  await step("the cluster is lost, and restored from the backup", async () => {
    await Promise.all(rig.names().map((name) => rig.kill(name)));
    rig.dataFolder = `${rig.folder}/restored`;
    await Promise.all([
      traffic.finish(now()),
      stage.stopFollowing(),
      rig.tpay("restore", backup, "--into", rig.dataFolder),
      // The lost cluster's last calls run out, so that any later one is the copy's.
      sleep(LONGEST_HOLD_MS + 1000),
    ]);
    script.lost = { from, to: now() };
  });
  const again = stage.unsettledAt(from);
  await step("until `tpay promote`, the copy refuses work, and calls neither the gateway nor the webhook", async () => {
    const [writes, delivered] = [await gatewayWrites(stage), deliveries.length];
    rig.names().forEach((name) => rig.start(name));
    await rig.whole();
    await rig.api("PUT", "/v1/gateway/webhook-secret", { secret: rig.env.TPAY_WEBHOOK_SECRET });
    await rig.tpay("webhooks", "reinstate", "check");
    traffic.play();
    await expectPayoutRefused(stage, "in-standby");
    await sleep(3000);
    const taken = traffic.calls.find((call) => call.verb === "put" && call.sent > (script.lost?.to ?? 0) && isOk(call));
    const made = { writes: (await gatewayWrites(stage)) - writes, deliveries: deliveries.length - delivered, taken };
    if (made.writes > 0 || made.deliveries > 0 || taken) throw new Error(JSON.stringify(made));
  });
  await step("a cursor from the lost history is refused", async () => {
    for (const { path, cursor } of [stage.journal, stage.events]) {
      const { status, answer } = await rig.attempt("GET", `${path}?limit=1${cursor}`);
      if (status !== 410 || answer.code !== "cursor_lost")
        throw new Error(`${path}: ${status} ${JSON.stringify(answer)}`);
    }
  });
  stage.follow();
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
  await step("the copy is promoted, loses a node at once, and still refuses payouts", async () => {
    await rig.tpay("promote");
    await rig.bounce(dice.pick(rig.names()));
    await rig.whole();
    await expectPayoutRefused(stage, "too-early");
  });
  await step(
    "clients send again what was open at the backup or came later, and its checkouts end in time",
    async () => {
      const start = now();
      const { answered } = await traffic.resend(again);
      await rig.gateway("PUT", "/sim/weather", HEALTHY);
      const deadline = now() + SETTLE_MS;
      await Promise.all([answered, sleep(start + HOLD_LOOK_UP_MS - now())]);
      const callsOn = group(
        traffic.calls.filter(({ sent }) => sent > start),
        ({ path }) => path,
      );
      const late = [];
      for (const { type, path } of again) {
        const calls = callsOn(path);
        if (type !== "checkout" || calls.some((call) => isOk(call) && isFinal(call.answer) && call.done < deadline))
          continue;
        const endings = calls.filter(({ verb }) => verb === "cancel" || verb === "capture");
        const heldUp = endings.some(({ status }) => status === 503);
        const ending = endings.find(isOk);
        const isExcused = heldUp && ending && ending.done <= start + HOLD_LOOK_UP_MS;
        if (!isExcused || !(await holdEndsBy(stage, path, ending.done + SETTLE_MS))) late.push(path);
      }
      if (late.length > 0)
        throw new Error(`${late.length} checkouts weren't final: ${JSON.stringify(late.slice(0, 3))}`);
    },
  );
  await step("`tpay recover` books the rest, resumes and finishes", async () => {
    await rig.tpay("recover");
    const failing = (await rig.api("GET", "/v1/restore")).unsent.filter(() => dice.chance(50));
    const ended = failing.map((/** @type {{id: string}} */ { id }) => id);
    if (ended.length > 0) await rig.tpay("recover", "--fail", ...ended);
    script.ended = ended;
    const from = now();
    await rig.tpay("recover", "--resume", "--send-unsent");
    script.resumed = { from, to: now() + 1000 };
    await sleep(3000);
    await rig.tpay("recover", "--finish");
  });
}
