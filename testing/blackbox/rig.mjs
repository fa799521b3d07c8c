import { execFileSync, spawn } from "node:child_process";
import { randomBytes, randomInt } from "node:crypto";
import { once } from "node:events";
import { appendFileSync, closeSync, openSync } from "node:fs";
import { fileURLToPath } from "node:url";
import { Relays } from "./relays.mjs";
import { isOk, request, sleep, until } from "./tools.mjs";

/** @typedef {import("node:child_process").ChildProcess} Child */
/** @typedef {{id: number, splitting_from?: number, kind: string, replicas: string[], replica_states: string[], leader?: string, move?: {from: string, to: string}}} Shard */

export const TPAY = fileURLToPath(new URL("../../tpay", import.meta.url));
const PORTS = { gateway: 9400, http: 9410, listen: 9420, relay: 9430, webhook: 9440 };
const javaOptions = (/** @type {number} */ cores) =>
  `-XX:ActiveProcessorCount=${cores} -Xmx600m -Xmn200m -XX:-AlwaysPreTouch -XX:TieredStopAtLevel=1`;
const secret = () => randomBytes(24).toString("base64");

/** One cluster and its gateway, as real processes. Nodes are named n1, n2 and so on. */
export class Rig {
  /** A loopback address of its own, so that no other program takes a killed node's ports. */
  host = `127.${64 + (process.pid >> 16)}.${(process.pid >> 8) & 255}.${process.pid & 255}`;
  gatewayUrl = `http://${this.host}:${PORTS.gateway}`;
  webhookPort = PORTS.webhook;
  env = {
    ...process.env,
    TPAY_JAVA_OPTS: javaOptions(2),
    TPAY_KEY: "",
    TPAY_ADMIN_KEY: secret(),
    TPAY_CLUSTER_SECRET: secret(),
    TPAY_GATEWAY_KEY: secret(),
    TPAY_WEBHOOK_SECRET: `whsec_${secret()}`,
  };
  /** @type {Set<Child>} */
  children = new Set();
  /** The nodes that clients call, alive or not. @type {Map<string, Child>} */
  nodes = new Map();
  /** Processes that ended without being told to. @type {string[]} */
  deaths = [];
  /** @type {Relays | undefined} */
  relays;
  replicas = 3;

  /** @param {string} folder @param {string} oldBuild the jars that it is founded on, if not this build's @param {number} roundTripMs */
  constructor(folder, oldBuild, roundTripMs) {
    this.folder = folder;
    this.oldBuild = oldBuild;
    this.roundTripMs = roundTripMs;
    this.dataFolder = `${folder}/data`;
    process.on("exit", () => this.children.forEach((child) => child.kill("SIGKILL")));
  }

  /** @param {string} line */
  log(line) {
    appendFileSync(`${this.folder}/steps.log`, `${new Date().toISOString()} ${line}\n`);
  }

  /** @param {string} release such as 0.2 */
  isFoundedOn(release) {
    const env = { ...process.env, TPAY_LIB: this.oldBuild };
    return this.oldBuild !== "" && execFileSync(TPAY, ["--version"], { env }).includes(` ${release}.`);
  }

  names = () => [...this.nodes.keys()];
  /** @param {string} name @param {keyof typeof PORTS} use */
  port = (name, use) => PORTS[use] + Number(name.slice(1));
  /** @param {string} name */
  url = (name) => `http://${this.host}:${this.port(name, "http")}`;
  /** @param {string} name */
  advertised = (name) => `${this.host}:${this.port(name, this.relays ? "relay" : "listen")}`;

  /** @param {import("./scenarios.mjs").Scenario} scenario @param {number} seed */
  async found({ nodes: count, relayed, grows }, seed) {
    if (count >= 5) this.replicas = 5;
    // Five nodes of four cores suit twice the shards of three.
    if (grows) this.env.TPAY_JAVA_OPTS = javaOptions(4);
    const names = Array.from({ length: count }, (_, index) => `n${index + 1}`);
    if (relayed || this.roundTripMs > 0) this.relays = new Relays(this.host, this.roundTripMs / 2);
    const listen = `${this.host}:${PORTS.gateway}`;
    this.#serve("gateway", [
      "gateway",
      "--listen",
      listen,
      "--seed",
      `${seed}`,
      "--callback",
      names.map(this.url).join(),
    ]);
    names.forEach((name) => this.start(name, this.oldBuild));
    await Promise.all(names.map((name) => this.answers(name, "/healthz")));
    await this.tpayOf(
      this.oldBuild,
      "init",
      `--nodes=${count}`,
      ...(grows ? [] : ["--checkout-shards=6"]),
      "--ledger-shards=4",
      "--timeout=90",
    );
    await this.whole();
  }

  /** @param {string} name @param {string} [build] a folder of jars, if not this build's */
  start(name, build) {
    this.log(`start ${name} ${build ?? ""}`);
    if (!this.nodes.has(name)) {
      this.relays?.tell({ open: { to: name, port: this.port(name, "relay"), targetPort: this.port(name, "listen") } });
    }
    this.nodes.set(name, this.#serve(name, this.nodeCommand(name), build));
    this.relays?.tell({ started: [name, this.nodes.get(name)?.pid ?? 0] });
  }

  /** @param {string} name */
  nodeCommand(name) {
    const flags = {
      name,
      data: `${this.dataFolder}/${name}`,
      http: `${this.host}:${this.port(name, "http")}`,
      listen: `${this.host}:${this.port(name, "listen")}`,
      advertise: this.advertised(name),
      join: ["n1", "n2", "n3"].map(this.advertised).join(),
      gateway: this.gatewayUrl,
    };
    return ["node", ...Object.entries(flags).map(([flag, is]) => `--${flag}=${is}`)];
  }

  /** Kills a node, and starts it again. @param {string} name @param {() => Promise<unknown>} [meanwhile] */
  async bounce(name, meanwhile = () => sleep(1500)) {
    await this.kill(name);
    await meanwhile();
    this.start(name);
  }

  /** @param {string} name @param {NodeJS.Signals} signal */
  signal(name, signal) {
    this.log(`${signal} ${name}`);
    this.nodes.get(name)?.kill(signal);
  }

  /** @param {string} name @param {NodeJS.Signals} signal */
  async kill(name, signal = "SIGKILL") {
    const child = this.nodes.get(name);
    if (!child || !this.children.delete(child)) return;
    const killAtExit = () => child.kill("SIGKILL");
    process.once("exit", killAtExit);
    this.signal(name, signal);
    await once(child, "exit");
    process.off("exit", killAtExit);
  }

  /** Runs a command to its end, and throws unless it exits 0. @param {string[]} words */
  tpay(...words) {
    return this.tpayOf("", ...words);
  }

  /** @param {string} build @param {string[]} words */
  async tpayOf(build, ...words) {
    this.log(`tpay ${words.join(" ")}`);
    const alive = [...this.nodes].filter(([, child]) => this.children.has(child)).map(([name]) => this.url(name));
    const child = this.#spawn("commands", words, build, { TPAY_URL: alive.join() }, 100_000);
    const [status] = await once(child, "exit");
    this.children.delete(child);
    this.wasRestored ||= words[0] === "restore";
    if (status !== 0) throw new Error(`tpay ${words.join(" ")} exited ${status}; see commands.log`);
  }

  /** Every call claims it, so that no other rule of a restore is hidden behind the era's. */
  era = "";

  /** Until then, a refusal that only a restore brings goes on record like any other. */
  wasRestored = false;

  /** One attempt at any node. @param {string} method @param {string} path @param {unknown} [body] @param {number} [ms] */
  async attempt(method, path, body, ms) {
    const name = this.names()[randomInt(this.nodes.size)] ?? "";
    // Its shops ship one parcel of each leg, and give it no id, which release 0.4 would refuse.
    const parcel = path.includes("/legs/") && { "tpay-request-id": "parcel" };
    const send = (dated = {}) =>
      request(method, this.url(name) + path, this.env.TPAY_ADMIN_KEY, body, ms, {
        "tpay-era": this.era,
        ...parcel,
        ...dated,
      });
    let reply = await send();
    while ([412, 428].includes(reply.status)) {
      reply = await send({ "tpay-settings-version": reply.answer.detail.split(" ").at(-1) });
    }
    if (!this.wasRestored || reply.answer.code !== "old_era") return reply;
    this.era = reply.answer.detail.split(" ").at(-1);
    return send();
  }

  /** Repeats a call until it succeeds. @param {string} method @param {string} path @param {unknown} [body] */
  async api(method, path, body) {
    const reply = await until(`${method} ${path}`, 45, async () => {
      const reply = await this.attempt(method, path, body);
      if ([400, 404, 409, 422, 500].includes(reply.status)) throw new Error(`${path}: ${JSON.stringify(reply.answer)}`);
      return isOk(reply) ? reply : undefined;
    });
    return reply.answer;
  }

  /** @param {string} method @param {string} path @param {unknown} [body] */
  async gateway(method, path, body) {
    if (body) this.log(`gateway ${path} ${JSON.stringify(body)}`);
    const reply = await request(method, this.gatewayUrl + path, this.env.TPAY_GATEWAY_KEY, body, 30_000);
    if (!isOk(reply))
      throw new Error(`the gateway answered ${path} with ${reply.status}: ${JSON.stringify(reply.answer)}`);
    return reply.answer;
  }

  /** @param {string} name @param {string} path */
  answers(name, path) {
    return until(`${name} answers ${path}`, 90, async () => isOk(await request("GET", this.url(name) + path, "")));
  }

  /** @returns {Promise<Shard[]>} */
  async shards() {
    return (await this.api("GET", "/v1/cluster")).shards;
  }

  /** Waits until all replicas of every shard are current, after which some may be damaged again. */
  async whole() {
    await Promise.all(this.names().map((name) => this.answers(name, "/readyz")));
    await until(`every shard has a leader and current replicas on ${this.replicas} nodes`, 60, async () =>
      (await this.shards()).every(
        ({ leader, move, replicas, replica_states }) =>
          leader &&
          !move &&
          new Set(replicas).size === this.replicas &&
          replica_states.every((state) => state === "current"),
      ),
    );
    this.log("whole");
  }

  /** @param {string} name @param {string[]} words @param {string} [build] */
  #serve(name, words, build) {
    const child = this.#spawn(name, words, build);
    return child.on("exit", (status) => this.children.delete(child) && this.deaths.push(`${name} exited ${status}`));
  }

  /** @param {string} logName @param {string[]} words @param {string} [build] @param {Record<string, string>} [env] @param {number} [timeout] */
  #spawn(logName, words, build, env, timeout) {
    if (build) env = { ...env, TPAY_LIB: build };
    const log = openSync(`${this.folder}/${logName}.log`, "a");
    const child = spawn(TPAY, words, { env: { ...this.env, ...env }, stdio: ["ignore", log, log], timeout });
    closeSync(log);
    this.children.add(child);
    return child;
  }
}
