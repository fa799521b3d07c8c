// A cut holds one direction's bytes back, and a heal delivers them late, as TCP does.
import { execFile } from "node:child_process";
import { readdirSync, readlinkSync } from "node:fs";
import net from "node:net";
import { promisify } from "node:util";
import { parentPort, workerData } from "node:worker_threads";

/** @typedef {{from: string, to: string, source: net.Socket, sink: net.Socket}} Flow */

/** @type {{host: string, delayMs: number}} */
const { host, delayMs } = workerData;
/** Timers of one length fire in order. @param {() => void} act */
const delayed = (act) => (delayMs > 0 ? setTimeout(act, delayMs) : act());
/** @type {Map<string, number>} */
const pids = new Map();
/** @type {Set<Flow>} */
const flows = new Set();
/** @type {import("./relays.mjs").Link[]} */
let cut = [];
let held = 0;

parentPort?.on("message", (/** @type {import("./relays.mjs").Order} */ order) => {
  if ("started" in order) pids.set(...order.started);
  else if ("open" in order) open(order.open.to, order.open.port, order.open.targetPort);
  else {
    parentPort?.postMessage(held);
    [cut, held] = [order.cut, 0];
    flows.forEach(steer);
  }
});

/** @param {string} to @param {number} port @param {number} targetPort */
function open(to, port, targetPort) {
  const server = net.createServer({ pauseOnConnect: true, noDelay: true }, async (near) => {
    near.on("error", () => {});
    const from = await dialler(near.remotePort, port);
    if (!from || near.destroyed) return void near.destroy();
    const far = net.connect({ host, port: targetPort, noDelay: true }).on("error", () => {});
    carry({ from, to, source: near, sink: far });
    carry({ from: to, to: from, source: far, sink: near });
  });
  server.listen(port, host);
}

/** @param {Flow} flow */
function carry(flow) {
  flows.add(flow);
  flow.source.on("data", (bytes) => delayed(() => flow.sink.write(bytes)));
  flow.source.on("close", () => {
    flows.delete(flow);
    delayed(() => flow.sink.end());
  });
  steer(flow);
}

/** @param {Flow} flow */
function steer(flow) {
  if (!cut.some(([from, to]) => from === flow.from && to === flow.to)) return void flow.source.resume();
  held++;
  flow.source.pause();
}

/**
 * All nodes dial from one address, so only the kernel can say whose socket it is.
 * @param {number | undefined} fromPort @param {number} port
 */
async function dialler(fromPort, port) {
  if (fromPort === undefined) return undefined;
  const { stdout } = await promisify(execFile)("ss", ["-Htne", `sport = :${fromPort} and dst ${host}:${port}`]);
  const socket = `socket:[${/ino:(\d+)/.exec(stdout)?.[1]}]`;
  return [...pids].find(([, pid]) => owns(pid, socket))?.[0];
}

/** @param {number} pid @param {string} socket */
function owns(pid, socket) {
  /** A node may be dead, and a file closed since it was listed. @param {() => boolean} look */
  const unlessGone = (look) => {
    try {
      return look();
    } catch {
      return false;
    }
  };
  const folder = `/proc/${pid}/fd`;
  return unlessGone(() =>
    readdirSync(folder).some((file) => unlessGone(() => readlinkSync(`${folder}/${file}`) === socket)),
  );
}
