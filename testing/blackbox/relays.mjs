import { Worker } from "node:worker_threads";
import { once } from "node:events";

/** @typedef {[from: string, to: string]} Link */
/** @typedef {{open: {to: string, port: number, targetPort: number}} | {started: [string, number]} | {cut: Link[]}} Order */

/** TCP relays in front of the nodes. They have a thread of their own, so that busy clients don't slow the links. */
export class Relays {
  /** @param {string} host @param {number} delayMs of each direction */
  constructor(host, delayMs) {
    this.thread = new Worker(new URL("relay-thread.mjs", import.meta.url), { workerData: { host, delayMs } });
  }

  /** @param {Order} order */
  tell(order) {
    this.thread.postMessage(order);
  }

  /** Replaces the last cut, and returns how many streams that one held back. @param {Link[]} links @returns {Promise<number>} */
  async cut(links) {
    this.tell({ cut: links });
    return (await once(this.thread, "message"))[0];
  }
}
