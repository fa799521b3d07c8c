// Shoppers who use what an order must opt into: per-leg capture, pending funds and 3-D Secure.
import { hasEnded, isFinal, isOk, isRefusal, legIn, now, request, sleep } from "./tools.mjs";

/** @import { Dice } from "./tools.mjs" */
/** @import { Traffic } from "./traffic.mjs" */
/** @import { Body, Intent, Leg } from "./types.js" */

const SHIPPING_MS = 20_000;
const DEFERRAL_MS = 25_000;

/** @param {Intent} intent */
export const defersFunds = ({ body }) => body?.legs?.some((leg) => leg.payable_at || leg.payable_on_release);

/** Each leg is captured, reduced or canceled by itself, and some calls race. @param {Traffic} traffic @param {string} path @param {Dice} dice */
export async function shipLegByLeg(traffic, path, dice) {
  const basket = traffic.basket(dice);
  const legs = basket.legs.map((leg) => (dice.chance(20) ? { ...leg, payable_on_release: true } : leg));
  const body = { ...basket, legs, capture: "manual" };
  if (!(await traffic.create({ type: "checkout", path, body, byLeg: true }, dice))) return;
  const refunded = dice.chance(30) && dice.pick(legs);
  /** @param {Leg} leg */
  const ship = async (leg) => {
    const { seller, amount } = leg;
    const [delayMs, reduced] = [dice.chance(25) ? 0 : dice.below(SHIPPING_MS), { amount: 1 + dice.below(amount) }];
    const capture = (/** @type {Body} */ terms = {}) => traffic.insist("leg-capture", path, terms, seller);
    const [whole, part] = [() => capture(), () => capture(reduced)];
    const cancel = () => traffic.insist("leg-cancel", path, undefined, seller);
    const acts = dice.pick([[whole], [whole], [part], [cancel], [whole, cancel], [whole, part], [part, part]]);
    await traffic.untilShipping(delayMs);
    await Promise.all(acts.map((act) => act()));
    const ended = await traffic.poll("get", path, (answer) => hasEnded(legIn(answer, seller)), seller);
    if (legIn(ended, seller)?.status !== "captured") return;
    await Promise.all([leg === refunded && refund(traffic, path, leg, dice), deliver(traffic, path, leg, dice)]);
  };
  // A leg that waited for its siblings would hold those up that are shipped in turn.
  if (dice.chance(50)) await Promise.all(legs.map(ship));
  else for (const leg of legs) await ship(leg);
  await traffic.follow(path, dice);
}

/** @param {Traffic} traffic @param {string} path @param {Dice} dice */
export async function deferFunds(traffic, path, dice) {
  const basket = traffic.basket(dice);
  const time = () => new Date(now() + dice.below(DEFERRAL_MS)).toISOString();
  /** @type {Leg[]} */
  const legs = basket.legs.map((leg) => ({
    ...leg,
    ...dice.pick([{ payable_on_release: true }, { payable_at: time() }, {}]),
  }));
  if (!(await traffic.create({ type: "checkout", path, body: { ...basket, legs, capture: "automatic" } }, dice)))
    return;
  if ((await traffic.poll("get", path, isFinal))?.status !== "completed") return;
  const later = () => traffic.untilShipping(dice.below(DEFERRAL_MS / 2));
  await Promise.all([
    dice.chance(40) && later().then(() => refund(traffic, path, dice.pick(legs), dice)),
    ...legs.map((leg) => deliver(traffic, path, leg, dice)),
  ]);
}

/** @param {Traffic} traffic @param {string} path @param {Leg} leg @param {Dice} dice */
async function refund(traffic, path, { seller, amount }, dice) {
  const body = { seller, amount: dice.chance(30) ? amount : 1 + dice.below(amount) };
  await traffic.see({ type: "refund", path: `${path}/refunds/r0`, body, seller, of: path });
  await traffic.call("get", path);
}

/** Releases a sold leg's funds, or waits for their time. @param {Traffic} traffic @param {string} path @param {Leg} leg @param {Dice} dice */
export async function deliver(traffic, path, { seller, payable_at, payable_on_release }, dice) {
  if (!payable_at && !payable_on_release) return;
  const funds = `${path}/legs/${seller}/funds`;
  await traffic.call("funds", funds);
  await traffic.untilShipping(dice.below(DEFERRAL_MS));
  if (payable_at && dice.chance(70)) await sleep(Math.max(0, Date.parse(payable_at) - now()));
  else await Promise.all(Array.from({ length: 1 + dice.below(2) }, () => traffic.insist("release", funds)));
  await traffic.poll("funds", funds, ({ status }) => status === "released");
}

/** A shopper passes, fails or leaves a challenge, also as it expires or is canceled. @param {Traffic} traffic @param {string} path @param {Dice} dice */
export async function meetChallenge(traffic, path, dice) {
  const isHurried = dice.chance(30);
  const three_d_secure = { return_url: "https://shop.example/back", timeout_s: isHurried ? 2 + dice.below(8) : 600 };
  const terms = { payment_method: "tok_3ds", capture: "automatic", timeout_s: 900, three_d_secure };
  /** @type {Intent} */
  const intent = { type: "checkout", path, body: { ...traffic.basket(dice), ...terms } };
  if (!(await traffic.create(intent, dice))) return;
  const action = (await traffic.poll("challenge", path, ({ status }) => status !== "pending"))?.action;
  if (action && !(isHurried && dice.chance(30))) {
    await traffic.untilShipping(dice.below(10_000));
    const act = dice.chance(80) ? "pass" : "fail";
    const cancel = dice.chance(20) && traffic.insist("cancel", path);
    await sleep(dice.below(150));
    await answerChallenge(traffic, intent, action.url, act);
    if (dice.chance(70) || traffic.alwaysResumes) await traffic.insist("resume", path);
    await cancel;
  }
  await traffic.follow(path, dice);
}

/** @param {Traffic} traffic @param {Intent} intent @param {string} page @param {string} act */
export async function answerChallenge({ rig }, intent, page, act) {
  const { sent, status } = await request("POST", `${rig.gatewayUrl}${new URL(page).pathname}/${act}`, "");
  intent.challenge = { act, sent, status };
}

/** One of a crowd, who asks once and leaves if refused. @param {Traffic} traffic @param {string} path @param {Dice} dice */
export async function rush(traffic, path, dice) {
  const body = { ...traffic.basket(dice), capture: "automatic" };
  traffic.intents.push({ type: "checkout", path, body });
  const first = await traffic.call("put", path, body);
  if (isRefusal(first)) return;
  if (isOk(first) || isOk(await traffic.insist("put", path, body))) await traffic.poll("get", path, isFinal);
}
