import { Accountants } from "./accountants.mjs";
import { asTheySucceeded } from "./late-facts.mjs";
import { SCENARIOS } from "./scenarios.mjs";
import { Dice, SETTLE_MS, group, isFinal, isOk, isRefusal, now, request, sleep, until } from "./tools.mjs";
import { CURRENCIES, PLATFORM, Traffic, accountPath } from "./traffic.mjs";
import { HEALTHY, faulty } from "./weather.mjs";
import { Follower, followsWebhook, gatewayOperations, listAll, receiveWebhooks, settlementFeed } from "./witnesses.mjs";

/** @import { Answer, Break, Call, Entry, Event, Evidence, Script, Verb } from "./types.js" */

const READERS = 48;
const PROBES = 40;
/** A webhook that an earlier release added doesn't get these. */
const TYPES_SINCE_0_5 = ["checkout.authorized", "adjustment.posted", "run.finished"];
const TYPES_SINCE_0_7 = ["hold.placed", "hold.released", "audit.recorded"];
/** A run that leaves more of its shoppers out was too light to prove anything. */
const MAX_LEFT_OUT_SHARE = 0.05;

/** Plays one scenario from the founding of its cluster to the last read, and gathers the evidence. */
export class Stage {
  /** @type {Script} */
  script = { steps: [], runs: [], planted: [], failed: [], oldUntil: 0, unsentTypes: [] };
  /** @type {Evidence["deliveries"]} */
  deliveries = [];
  #probes = 0;

  /** @param {import("./rig.mjs").Rig} rig @param {string} name @param {number} seed */
  constructor(rig, name, seed) {
    this.rig = rig;
    this.name = name;
    this.seed = seed;
    this.dice = new Dice(`${seed}/${name}`);
    this.traffic = new Traffic(rig, `${seed}/${name}`);
    /** @type {Follower<Entry>} */
    this.journal = new Follower(rig, "/v1/journal", "entries");
    /** @type {Follower<Event>} */
    this.events = new Follower(rig, "/v1/events", "events");
  }

  /** A step that fails is a broken promise, and the scenario goes on. @param {string} name @param {() => Promise<unknown>} act */
  step = async (name, act) => {
    this.rig.log(`== ${name}`);
    const problem = await act().then(() => undefined, String);
    if (problem) this.rig.log(`FAILED: ${problem}`);
    this.script.steps.push({ name, problem });
  };

  follow = () => [this.journal, this.events].forEach((follower) => follower.start());
  stopFollowing = () => Promise.all([this.journal.stop(), this.events.stop()]);

  /** Waits until a checkout or transfer is accepted that was sent from now on. @param {number} seconds */
  takesWritesWithin(seconds) {
    const from = now();
    const isTaken = (/** @type {Call} */ call) => call.verb === "put" && call.sent > from && isOk(call);
    return until("a write is accepted", seconds, async () => this.traffic.calls.findLast(isTaken), 50);
  }

  /**
   * Has so many new checkouts saved that every shard gets some, each at a node that is up.
   * @param {number} seconds @param {string[]} down
   */
  async savesEverywhereWithin(seconds, down) {
    const { rig, traffic } = this;
    const [from, up] = [now(), rig.names().filter((name) => !down.includes(name))];
    const save = async (/** @type {string} */ id) => {
      const [path, dice] = [`/v1/checkouts/${id}`, new Dice(`${this.seed}/${id}`)];
      const body = { ...traffic.basket(dice), capture: "automatic" };
      traffic.intents.push({ type: "checkout", path, body });
      const attempt = async () => {
        const reply = await request("PUT", rig.url(dice.pick(up)) + path, rig.env.TPAY_ADMIN_KEY, body, 2000);
        traffic.calls.push({ verb: "put", path, ...reply });
        return isOk(reply);
      };
      await until("a checkout is saved", 30, attempt, 100);
      traffic.spawn(traffic.follow(path, dice));
    };
    await Promise.all(Array.from({ length: PROBES }, () => save(`probe${this.#probes++}`)));
    const tookS = (now() - from) / 1000;
    rig.log(`every shard saved within ${tookS.toFixed(1)} s`);
    if (tookS > seconds) throw new Error(`it took ${tookS.toFixed(1)} s, not ${seconds}`);
  }

  /** What may have been saved, and wasn't known to be final at that time. @param {number} time */
  unsettledAt(time) {
    const callsOn = group(this.traffic.calls, ({ path }) => path);
    return this.traffic.intents.filter(({ path }) => {
      const calls = callsOn(path);
      return !calls.every(isRefusal) && !calls.some((call) => call.done < time && isOk(call) && isFinal(call.answer));
    });
  }

  /** @returns {Promise<Evidence>} */
  async perform() {
    const { rig, traffic, script, step, deliveries } = this;
    const scenario = SCENARIOS[this.name];
    if (!scenario) throw new Error(`no scenario is called ${this.name}`);
    await rig.found(scenario, this.seed);
    if (rig.oldBuild) script.oldUntil = Number.MAX_VALUE;
    traffic.optsIn = (scenario.optsIn ?? false) && !rig.isFoundedOn("0.2");
    traffic.alwaysResumes = scenario.throttles ?? false;
    await receiveWebhooks(rig, deliveries);
    if (["0.5", "0.6"].some((release) => rig.isFoundedOn(release))) script.unsentTypes = TYPES_SINCE_0_7;
    if (["0.2", "0.3", "0.4"].some((release) => rig.isFoundedOn(release))) {
      script.unsentTypes = [...TYPES_SINCE_0_5, ...TYPES_SINCE_0_7];
    }
    await rig.gateway("PUT", "/sim/weather", faulty(0.02));
    this.follow();
    const accountants = new Accountants(rig, this.journal, `${this.seed}/${this.name}`);
    if (!scenario.losesWork) accountants.start();
    traffic.play();
    await sleep(8000);
    await scenario.play(this);
    await rig.gateway("PUT", "/sim/weather", HEALTHY);
    const healed = now();
    traffic.shipEverything();
    await sleep(2000);
    await traffic.finish(healed + SETTLE_MS);
    await accountants.stop();
    await this.#awaitRuns();
    const [finals, breaks] = await Promise.all([
      this.#readEverything(),
      this.#reconcile(),
      step("`tpay verify` finds that the replicas agree", () => rig.tpay("verify")),
    ]);
    const [{ items: journal }, journalTail, eventTail, operations, feed, lateFacts] = await Promise.all([
      new Follower(rig, "/v1/journal", "entries").toEnd(),
      this.journal.toEnd(),
      this.events.toEnd(),
      gatewayOperations(rig).then((all) => asTheySucceeded(all, script.failed)),
      settlementFeed(rig),
      listAll(rig, "/v1/late-facts?limit=100", "late_facts"),
    ]);
    await step("webhooks catch up", () =>
      until("every event is delivered", 65, async () => {
        const delivered = new Set(deliveries.map(({ id }) => id));
        return eventTail.items
          .filter(followsWebhook)
          .every(({ id, type }) => delivered.has(id) || script.unsentTypes.includes(type));
      }),
    );
    script.steps.push({ name: "no process ends by itself", problem: rig.deaths.join() || undefined });
    await step("the load was played", async () => {
      const { arrivals, leftOut } = traffic;
      if (leftOut > MAX_LEFT_OUT_SHARE * arrivals) throw new Error(`${leftOut} of ${arrivals} shoppers were left out`);
    });
    const { intents, calls } = traffic;
    const witnessed = { journal, journalTail, eventTail, deliveries, operations, feed, breaks, lateFacts };
    return { ...script, healed, intents, calls, finals, readings: accountants.readings, ...witnessed };
  }

  async #awaitRuns() {
    const { rig, traffic } = this;
    const sellers = new Set(traffic.intents.flatMap(({ body }) => body?.legs ?? []).map(({ seller }) => seller));
    for (const run of this.script.runs) {
      await this.step("a payout run ends", () =>
        until(run.id, 30, async () => (run.summary = await rig.api("GET", `/v1/payout-runs/${run.id}`)).finished_at),
      );
      for (const seller of sellers) {
        traffic.intents.push({ type: "payout", path: `/v1/sellers/${seller}/payouts/run-${run.id}`, seller });
      }
    }
  }

  /** Returns the breaks as they were found, and writes the open ones off. @returns {Promise<Break[]>} */
  async #reconcile() {
    const { rig } = this;
    const isClean = await rig.tpay("reconcile").then(
      () => true,
      () => false,
    );
    const breaks = await listAll(rig, "/v1/reconciliation/breaks?status=all&limit=100", "breaks");
    const open = breaks.filter(({ status }) => status === "open");
    await this.step("`tpay reconcile` exits 0 exactly when no break is open", async () => {
      if (isClean !== (open.length === 0)) throw new Error(`clean: ${isClean}, with ${open.length} open breaks`);
      /** @param {Break} found */
      const writeOff = ({ id, cause, gateway }) => {
        const direction = cause !== "unknown_row" ? undefined : (gateway?.amount ?? 0) > 0 ? "in" : "out";
        const resolution = { resolution: "write_off", note: "checked", direction };
        return rig.api("POST", `/v1/reconciliation/breaks/${id}/resolve`, resolution);
      };
      await Promise.all(open.map(writeOff));
      if (!isClean) await rig.tpay("reconcile");
    });
    const accounts = [...PLATFORM, "platform:suspense"].flatMap((name) =>
      CURRENCIES.map((each) => accountPath(name, each)),
    );
    await Promise.all(accounts.map((path) => this.#read("balance", path)));
    return breaks;
  }

  async #readEverything() {
    /** @type {Record<string, Answer>} */
    const finals = {};
    const unread = this.traffic.intents.values();
    const reader = async () => {
      for (const { path } of unread) {
        const call = await this.#read("get", path);
        if (isOk(call)) finals[path] = call.answer;
      }
    };
    await Promise.all(Array.from({ length: READERS }, reader));
    this.rig.log("everything is read");
    return finals;
  }

  /** @param {Verb} verb @param {string} path */
  #read(verb, path) {
    return until(`a read of ${path}`, 30, async () => {
      const call = await this.traffic.call(verb, path);
      return isOk(call) || call.status === 404 ? call : undefined;
    });
  }
}
