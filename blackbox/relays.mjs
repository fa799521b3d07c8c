import { readFile, readdir, readlink } from "node:fs/promises";
import net from "node:net";

/** @typedef {(from: string, to: string) => boolean} Cut */
/** @typedef {{from: string, to: string, source: net.Socket, sink: net.Socket}} Flow */

/** TCP relays in front of the nodes. A cut holds one direction's bytes back, and a heal delivers them late, as TCP does. */
export class Relays {
  /** @type {Cut} */
  isCut = () => false;
  /** @type {Set<Flow>} */
  flows = new Set();
  heldFlows = 0;

  /** @param {() => {name: string, pid: number | undefined}[]} nodes */
  constructor(nodes) {
    this.nodes = nodes;
  }

  /** @param {string} to @param {string} host @param {number} port @param {number} targetPort */
  open(to, host, port, targetPort) {
    const server = net.createServer({ pauseOnConnect: true, noDelay: true }, async (near) => {
      near.on("error", () => {});
      const from = await this.#dialler(near, port);
      if (!from || near.destroyed) return void near.destroy();
      const far = net.connect({ host, port: targetPort, noDelay: true }).on("error", () => {});
      this.#carry({ from, to, source: near, sink: far });
      this.#carry({ from: to, to: from, source: far, sink: near });
    });
    server.listen(port, host);
  }

  /** @param {Cut} isCut */
  cut(isCut) {
    this.isCut = isCut;
    this.flows.forEach((flow) => this.#steer(flow));
  }

  /** @param {Flow} flow */
  #carry(flow) {
    this.flows.add(flow);
    flow.source.on("data", (bytes) => flow.sink.write(bytes));
    flow.source.on("close", () => {
      this.flows.delete(flow);
      flow.sink.end();
    });
    this.#steer(flow);
  }

  /** @param {Flow} flow */
  #steer({ from, to, source }) {
    if (!this.isCut(from, to)) return void source.resume();
    this.heldFlows++;
    source.pause();
  }

  /**
   * All nodes dial from one address, so only the kernel can say whose socket it is.
   * @param {net.Socket} socket @param {number} port
   */
  async #dialler(socket, port) {
    /** @param {number} number */
    const hex = (number) => number.toString(16).toUpperCase().padStart(4, "0");
    const row = new RegExp(`:${hex(socket.remotePort ?? 0)} \\w+:${hex(port)} 01(?: +\\S+){5} +(\\d+)`);
    const tables = await Promise.all(
      ["tcp", "tcp6"].map((name) => readFile(`/proc/net/${name}`, "utf8").catch(String)),
    );
    const wanted = `socket:[${row.exec(tables.join())?.[1]}]`;
    for (const { name, pid } of this.nodes()) {
      const files = await readdir(`/proc/${pid}/fd`).catch(() => []);
      const links = await Promise.all(files.map((file) => readlink(`/proc/${pid}/fd/${file}`).catch(String)));
      if (links.includes(wanted)) return name;
    }
    return undefined;
  }
}
