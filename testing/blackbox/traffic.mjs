import { setMaxListeners } from "node:events";
import { deferFunds, meetChallenge, rush, shipLegByLeg } from "./marketplace.mjs";
import { Dice, isFinal, isOk, isRefusal, isUnknown, now, sleep } from "./tools.mjs";

/** @import { Answer, Body, Call, Intent, Verb } from "./types.js" */

const CHECKOUTS_PER_S = 110;
/** Arrivals past either limit are left out and counted, or on a starved machine the check would choke itself. */
const MAX_OPEN_CLIENTS = 2500;
const MAX_LATE_MS = 150;
/** Shoppers beside those, whose orders are shipped or cancelled within this time, so that faults meet open holds. */
const CHECKOUTS_PER_HOLD = 8;
const SHIPPING_MS = 60_000;
/** Beside those again, one of each kind that opts into a feature. */
const CHECKOUTS_PER_OPT_IN = 12;
const BUSY_SELLERS = 12;
const QUIET_SELLERS = 3000;
export const CURRENCIES = ["USD", "EUR"];
export const PLATFORM = ["gateway:clearing", "platform:fees", "platform:tax", "platform:refunds_due"];
/** @param {string} account @param {string} currency */
export const accountPath = (account, currency) => `/v1/accounts/${account}?currency=${currency}`;

/** Shoppers, sellers and readers. Every attempt goes to a random node, and into `calls` with its answer. */
export class Traffic {
  /** @type {Intent[]} */
  intents = [];
  /** @type {Call[]} */
  calls = [];
  /** @type {Set<Promise<unknown>>} */
  clients = new Set();
  arriving = true;
  giveUpAt = Infinity;
  arrivals = 0;
  leftOut = 0;
  optsIn = false;
  /** At a gateway's limit, a pass that nobody reports is not promised to be found in time. */
  alwaysResumes = false;
  /** After a restore, a shop goes on with what it still wants once it is told of the resume. */
  resumed = new AbortController();
  #rushed = 0;
  #inCrowd = 0;
  #shipping = new AbortController();

  /** @param {import("./rig.mjs").Rig} rig @param {string} seed */
  constructor(rig, seed) {
    this.rig = rig;
    this.seed = seed;
  }

  /** Arrivals keep to the clock, and do not wait for answers. */
  async play() {
    this.arriving = true;
    this.#shipping = new AbortController();
    setMaxListeners(0, this.#shipping.signal);
    for (const start = now(), before = this.arrivals; this.arriving; await sleep(10)) {
      while (this.arriving && this.arrivals - before < ((now() - start) / 1000) * CHECKOUTS_PER_S) {
        const number = this.arrivals++;
        const lateMs = now() - start - ((number - before) * 1000) / CHECKOUTS_PER_S;
        if (lateMs > MAX_LATE_MS || this.clients.size - this.#inCrowd >= MAX_OPEN_CLIENTS) {
          this.leftOut++;
          continue;
        }
        const dice = (/** @type {string} */ role) => new Dice(`${this.seed}/${role}/${number}`);
        this.spawn(this.#shop(`c${number}`, dice("shop")));
        if (number % CHECKOUTS_PER_HOLD === 0) this.spawn(this.#order(`h${number}`, dice("order")));
        if (this.optsIn && number % CHECKOUTS_PER_OPT_IN === 0) {
          for (const [role, shop] of Object.entries({ l: shipLegByLeg, d: deferFunds, t: meetChallenge })) {
            this.spawn(shop(this, `/v1/checkouts/${role}${number}`, dice(role)));
          }
        }
        if (number % 2 === 0) this.spawn(this.#readBalance(dice("read")));
        if (number % 20 === 0) this.spawn(this.call("trial", "/v1/trial-balance"));
        if (number % 25 === 0) this.spawn(this.#racePayouts(`p${number}`, dice("pay")));
      }
    }
  }

  /** More shoppers, none of whom is left out or keeps another out. @param {number} perSecond @param {number} seconds */
  async crowd(perSecond, seconds) {
    for (let start = now(), count = 0; count < perSecond * seconds; count++) {
      while (count > ((now() - start) / 1000) * perSecond) await sleep(10);
      const id = `x${this.#rushed++}`;
      this.#inCrowd++;
      this.spawn(rush(this, `/v1/checkouts/${id}`, new Dice(`${this.seed}/${id}`)).then(() => this.#inCrowd--));
    }
  }

  /** Waits this long, or until everything is shipped. @param {number} ms */
  untilShipping(ms) {
    return sleep(ms, 0, { signal: this.#shipping.signal }).catch(() => {});
  }

  shipEverything() {
    this.#shipping.abort();
  }

  /** Waits until every client has its final answer, or the time has come. @param {number} giveUpAt */
  async finish(giveUpAt) {
    this.arriving = false;
    this.giveUpAt = giveUpAt;
    this.shipEverything();
    while (this.clients.size > 0) await Promise.all(this.clients);
    this.giveUpAt = Infinity;
  }

  /** @param {Verb} verb @param {string} path @param {Body} [body] @param {string} [seller] of the leg @returns {Promise<Call>} */
  async call(verb, path, body, waitS = 0, seller) {
    /** @type {Partial<Record<Verb, string>>} */
    const posts = {
      cancel: `${path}/cancel`,
      capture: `${path}/capture`,
      resume: `${path}/resume`,
      "leg-cancel": `${path}/legs/${seller}/cancel`,
      "leg-capture": `${path}/legs/${seller}/capture`,
      release: path.replace(/funds$/, "release"),
    };
    const until = verb === "challenge" ? "&until=action" : seller ? `&leg=${seller}` : "";
    const target = (posts[verb] ?? path) + (waitS ? `?wait=${waitS}${until}` : "");
    const send = () => this.rig.attempt(posts[verb] ? "POST" : body ? "PUT" : "GET", target, body, (waitS + 5) * 1000);
    let reply = await send();
    if (this.rig.wasRestored && reply.answer.code === "hold_in_doubt") {
      // Its cancels were sent again before the resume.
      await this.rig.api("POST", `${path}/confirm`);
      reply = await send();
    }
    const call = { verb, path, ...(seller && { seller, terms: body }), ...reply };
    this.calls.push(call);
    return call;
  }

  /** @param {Promise<unknown>} client */
  spawn(client) {
    this.clients.add(client);
    client.then(() => this.clients.delete(client));
  }

  /** @param {string} id @param {Dice} dice */
  async #order(id, dice) {
    const [path, body] = [`/v1/checkouts/${id}`, { ...this.basket(dice), capture: "manual" }];
    if (!(await this.create({ type: "checkout", path, body }, dice))) return;
    const wait = () => this.untilShipping(dice.below(SHIPPING_MS / 2));
    await wait();
    await this.call("get", path);
    await wait();
    await sleep(dice.below(1500));
    /** @type {Verb[]} */
    const verbs = dice.pick([["capture"], ["capture"], ["cancel"], ["capture", "cancel"]]);
    await Promise.all(verbs.map((verb) => this.insist(verb, path)));
    await this.follow(path, dice);
  }

  /** @param {Dice} dice */
  basket(dice) {
    const seller = () => (dice.chance(50) ? `busy${dice.below(BUSY_SELLERS)}` : `quiet${dice.below(QUIET_SELLERS)}`);
    const legs = [...new Set(Array.from({ length: 1 + dice.below(4) }, seller))].map((seller) => {
      const amount = 1 + dice.below(dice.chance(5) ? 10 : 9000);
      return { seller, amount, fee: dice.below(1 + (amount >> 2)), tax: dice.below(1 + (amount >> 2)) };
    });
    return {
      shopper: `u${dice.below(1e6)}`,
      currency: dice.chance(75) ? "USD" : "EUR",
      payment_method: dice.chance(3) ? "tok_decline_second_capture" : "tok_visa",
      capture: dice.chance(12) ? "manual" : "automatic",
      timeout_s: dice.chance(8) ? 1 + dice.below(3) : 900,
      legs,
    };
  }

  /** @param {string} id @param {Dice} dice */
  async #shop(id, dice) {
    const [path, body] = [`/v1/checkouts/${id}`, this.basket(dice)];
    if (!(await this.create({ type: "checkout", path, body }, dice))) return;
    if (dice.chance(3)) await this.call("clash", path, { ...body, shopper: "someone-else" });
    /** @param {Verb} verb @param {number} withinMs */
    const later = (verb, withinMs) => sleep(dice.below(withinMs)).then(() => this.insist(verb, path));
    await Promise.all([dice.chance(12) && later("cancel", 300), body.capture === "manual" && later("capture", 600)]);
    const refunds = dice.chance(8);
    if (!refunds || dice.chance(90)) await this.follow(path, dice);
    if (!refunds) return;
    // Two parts that make the whole leg race a third, which is too much.
    const { seller: refunded, amount } = dice.pick(body.legs);
    const part = 1 + dice.below(amount);
    const amounts = [part, amount - part, dice.chance(50) ? 1 + dice.below(amount) : 0].filter((each) => each > 0);
    const racers = amounts.map((amount, index) => {
      const body = { seller: refunded, amount };
      return this.see({ type: "refund", path: `${path}/refunds/r${index}`, body, seller: refunded, of: path });
    });
    await Promise.all([...racers, this.follow(path, dice)]);
  }

  /** Three payouts at once, each for over half of the balance. @param {string} id @param {Dice} dice */
  async #racePayouts(id, dice) {
    const [seller, currency] = [`busy${dice.below(BUSY_SELLERS)}`, dice.pick(CURRENCIES)];
    const { credits = 0, debits = 0 } = (await this.call("balance", accountPath(`seller:${seller}:payable`, currency)))
      .answer;
    const racers = ["a", "b", "c"].map((letter) => {
      const amount = Math.max(1, Math.floor(((credits - debits) * (51 + dice.below(50))) / 100));
      const path = `/v1/sellers/${seller}/payouts/${id}${letter}`;
      return this.see({ type: "payout", path, body: { currency, amount }, seller });
    });
    await Promise.all(racers);
  }

  /** @param {Dice} dice */
  #readBalance(dice) {
    const seller = `seller:busy${dice.below(BUSY_SELLERS)}:${dice.chance(80) ? "payable" : "in_transit"}`;
    return this.call("balance", accountPath(dice.chance(30) ? dice.pick(PLATFORM) : seller, dice.pick(CURRENCIES)));
  }

  /** @param {Intent} intent */
  async see(intent) {
    const dice = new Dice(this.seed + intent.path);
    if (await this.create(intent, dice)) await this.follow(intent.path, dice);
  }

  /**
   * Some clients send two copies at once. Half walk away from a refusal, which must then have saved nothing.
   * @param {Intent} intent @param {Dice} dice
   */
  async create(intent, dice) {
    this.intents.push(intent);
    const { path, body } = intent;
    const [copies, walksAway, waitS] = [dice.chance(10) ? 2 : 1, dice.chance(50), dice.chance(15) ? 1 : 0];
    const first = await Promise.all(Array.from({ length: copies }, () => this.call("put", path, body, waitS)));
    if (first.some(isOk)) return true;
    return !(walksAway && first.every(isRefusal)) && isOk(await this.insist("put", path, body));
  }

  /** @param {Verb} verb @param {string} path @param {Body} [body] @param {string} [seller] */
  async insist(verb, path, body, seller) {
    for (let pauseMs = 200; ; pauseMs = Math.min(2 * pauseMs, 3000)) {
      const call = await this.call(verb, path, body, 0, seller);
      if (!(isRefusal(call) || isUnknown(call)) || now() > this.giveUpAt) return call;
      await sleep(pauseMs * (0.5 + Math.random()));
    }
  }

  /** Reads until an answer passes the test. @param {Verb} verb @param {string} path @param {(answer: Answer) => boolean} test @param {string} [seller] */
  async poll(verb, path, test, seller) {
    while (now() < this.giveUpAt) {
      const call = await this.call(verb, path, undefined, verb === "funds" ? 0 : 4, seller);
      if (isOk(call) && test(call.answer)) return call.answer;
      if (!isOk(call) || verb === "funds") await sleep(500 + 1500 * Math.random());
    }
    return undefined;
  }

  /** Reads until the resource is final, and sometimes once more at once. @param {string} path @param {Dice} dice */
  async follow(path, dice) {
    const polls = new Dice(`${dice.name}/polls`);
    for (let waitS = polls.below(2); now() < this.giveUpAt; waitS = polls.chance(25) ? 0 : 4) {
      const call = await this.call("get", path, undefined, waitS);
      if (call.status === 404 || (isOk(call) && isFinal(call.answer))) break;
      if (!isOk(call)) await sleep(500 + polls.below(3000));
    }
    if (polls.chance(40)) await this.call("get", path);
  }
}
