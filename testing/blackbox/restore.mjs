// A backup under load, the loss of the cluster, and the manual's steps from `restore` to `recover --finish`.
import { defersFunds } from "./marketplace.mjs";
import { resend } from "./resending.mjs";
import { SETTLE_MS, isFinal, isOk, isRefusal, now, request, sleep, sum, until } from "./tools.mjs";
import { HEALTHY, LONGEST_HOLD_MS } from "./weather.mjs";
import { ASKED_TYPES } from "./witnesses.mjs";

/** @import { Stage } from "./stage.mjs" */

/** The manual's one wait of 65 s after the promotion, and then the usual minute. */
const ANSWERED_MS = 65_000 + SETTLE_MS;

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

/** @param {Stage} stage */
export async function restore(stage) {
  const { rig, dice, step, script, traffic, deliveries } = stage;
  const backup = `${rig.folder}/backup`;
  const [kept, leaked] = await Promise.all(
    ["kept", "leaked"].map(async (name) => (await rig.api("POST", "/v1/keys", { name, scope: "read-only" })).key),
  );
  const from = now();
  await step("a backup is taken under load", () => rig.tpayOf(rig.oldBuild, "backup", backup));
  const backedUp = now();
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
    script.lost = { from, backedUp, to: now() };
  });
  const again = stage.unsettledAt(from);
  const deferring = traffic.intents.filter((intent) => defersFunds(intent) && !again.includes(intent));
  traffic.optsIn = true;
  const writesAtLoss = await gatewayWrites(stage);
  await step("until `tpay promote`, the copy refuses work, and calls neither the gateway nor the webhook", async () => {
    const delivered = deliveries.length;
    rig.names().forEach((name) => rig.start(name));
    await rig.whole();
    await rig.api("PUT", "/v1/gateway/webhook-secret", { secret: rig.env.TPAY_WEBHOOK_SECRET });
    await rig.tpay("webhooks", "reinstate", "check");
    traffic.play();
    await expectPayoutRefused(stage, "in-standby");
    await sleep(3000);
    const taken = traffic.calls.find((call) => call.verb === "put" && call.sent > (script.lost?.to ?? 0) && isOk(call));
    const made = {
      writes: (await gatewayWrites(stage)) - writesAtLoss,
      deliveries: deliveries.length - delivered,
      taken,
    };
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
  let promoted = now();
  await step("the copy is promoted, loses a node at once, and still refuses payouts", async () => {
    await rig.tpay("promote");
    promoted = now();
    await rig.bounce(dice.pick(rig.names()));
    await rig.whole();
    await expectPayoutRefused(stage, "too-early");
  });
  await step("clients send again what was open at the backup or came later, and all of it is answered", async () => {
    // New shoppers would only pile up behind the wait, so they come back when it is over.
    traffic.arriving = false;
    const saved = new Set(traffic.calls.filter(isOk).map(({ path }) => path));
    const { answered } = await resend(traffic, [...again, ...deferring.filter(({ path }) => saved.has(path))]);
    await rig.gateway("PUT", "/sim/weather", HEALTHY);
    const late = new AbortController();
    const timeUp = sleep(promoted + ANSWERED_MS - now(), "late", { signal: late.signal }).catch(() => {});
    const outcome = await Promise.race([answered, timeUp]);
    late.abort();
    traffic.play();
    if (outcome === "late") throw new Error("some requests got no definite answer");
  });
  await step("`tpay recover` books the rest, and only its resume lets a call to the gateway out", async () => {
    await rig.tpay("recover");
    const failing = (await rig.api("GET", "/v1/restore")).unsent.filter(() => dice.chance(50));
    const ended = failing.map((/** @type {{id: string}} */ { id }) => id);
    if (ended.length > 0) await rig.tpay("recover", "--fail", ...ended);
    script.ended = ended;
    const writes = (await gatewayWrites(stage)) - writesAtLoss;
    const from = now();
    await rig.tpay("recover", "--resume", "--send-unsent");
    script.resumed = { from, to: now() + 1000 };
    await sleep(1000);
    traffic.resumed.abort();
    const names = (await rig.api("GET", "/v1/gateways")).gateways.map((/** @type {{name: string}} */ { name }) => name);
    await rig.tpay("open-payouts", "--gateways", names.join(), "--pending", "/dev/null", "--old-nodes-destroyed");
    if (writes > 0) throw new Error(`the gateway got ${writes} calls before the resume`);
  });
  await step("every checkout that was saved is final within 60 s of the resume", async () => {
    const deadline = (script.resumed?.from ?? 0) + SETTLE_MS;
    const saved = new Set(
      traffic.calls.filter((call) => call.sent > (script.lost?.to ?? 0) && isOk(call)).map(({ path }) => path),
    );
    const open = () => {
      const ended = traffic.calls.filter(
        (call) => call.sent > (script.lost?.to ?? 0) && call.done < deadline && isOk(call) && isFinal(call.answer),
      );
      const final = new Set(ended.map(({ path }) => path));
      return again.filter(({ type, path }) => type === "checkout" && saved.has(path) && !final.has(path));
    };
    while (open().length > 0 && now() < deadline) await sleep(1000);
    const late = open().map(({ path }) => path);
    await rig.tpay("recover", "--finish");
    if (late.length > 0) throw new Error(`${late.length} checkouts weren't final: ${JSON.stringify(late.slice(0, 3))}`);
  });
}
