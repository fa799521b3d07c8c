import { createHash } from "node:crypto";
import { Dice, isOk, isRefusal, isUnknown, sleep, until } from "./tools.mjs";

/** @import { Balances, Entry, Line, Page, Reading } from "./types.js" */

const PAGE_WITHIN_S = 90;

/** Of entries as the journal shows them, without a statement's extra fields. @param {(Entry & Partial<Line>)[]} entries */
export const digestOf = (entries) =>
  createHash("md5")
    .update(JSON.stringify(entries.map(({ balance, payable_change, ...entry }) => entry)))
    .digest("base64");

/** As a node of 0.4 or earlier shows it. @param {Entry} entry @returns {Entry} */
export const asOldNodesShow = ({ gateway, ...entry }) => entry;

/** Release 0.2 has no pending funds, and none before 0.7 has a reserve. @param {Balances} balances */
const withPending = (balances) => ({ pending: 0, reserve: 0, ...balances });

/** Readers of the whole journal, of statements and of checkouts' entries. Every page comes from a random node. */
export class Accountants {
  /** @type {Reading[]} */
  readings = [];
  /** @type {Promise<void>[]} */
  loops = [];
  working = true;

  /** @param {import("./rig.mjs").Rig} rig @param {import("./witnesses.mjs").Follower<Entry>} journal @param {string} seed */
  constructor(rig, journal, seed) {
    this.rig = rig;
    this.journal = journal;
    this.seed = seed;
  }

  start() {
    /** @type {[count: number, pauseMs: number, read: (dice: Dice, known: Entry) => Promise<void>][]} */
    const desks = [
      [2, 6000, (dice) => this.#read("journal", "/v1/journal", { limit: dice.pick(["777", "3000", "10000"]) })],
      [6, 500, (dice, known) => this.#readStatement(dice, known)],
      [6, 200, (_, known) => this.#readCheckout(known)],
    ];
    this.loops = desks.flatMap(([count, pauseMs, read], desk) =>
      Array.from({ length: count }, async (_, reader) => {
        for (const dice = new Dice(`${this.seed}/${desk}/${reader}`); this.working; await sleep(pauseMs)) {
          const { items } = this.journal.tail;
          const known = dice.pick(dice.chance(50) ? items : items.slice(-100));
          if (known?.seller) await read(dice, known);
        }
      }),
    );
  }

  async stop() {
    this.working = false;
    await Promise.all(this.loops);
  }

  /** Its ends fall on an entry's very millisecond, where an error of one would show. @param {Dice} dice @param {Entry} known */
  #readStatement(dice, { seller, currency, posted_at }) {
    const later = new Date(Date.parse(posted_at) + 1 + dice.below(20_000)).toISOString();
    /** @type {Record<string, string>[]} */
    const periods = [{}, { from: posted_at }, { to: posted_at }, { from: posted_at, to: later }];
    const [order, limit] = [dice.pick(["oldest", "newest"]), dice.pick(["64", "100", "1000"])];
    const query = { currency, order, limit, ...dice.pick(periods) };
    return this.#read("statement", `/v1/sellers/${seller}/statement`, query, seller);
  }

  /** @param {Entry} known */
  async #readCheckout({ checkout }) {
    if (checkout) await this.#read("checkout", `/v1/checkouts/${checkout}/entries`, {}, checkout);
  }

  /** @param {Reading["kind"]} kind @param {string} path @param {Reading["query"]} query @param {string} [subject] */
  async #read(kind, path, query, subject) {
    /** @type {Reading} */
    const reading = { kind, subject, query, pages: [] };
    try {
      for (let cursor = {}, more = true; more;) {
        const { page, next } = await this.#page(`${path}?${new URLSearchParams({ ...query, ...cursor })}`);
        reading.pages.push(page);
        [cursor, more] = [{ after: next }, page.more ?? false];
      }
    } catch (error) {
      reading.problem = String(error);
    }
    this.readings.push(reading);
  }

  /** @param {string} target @returns {Promise<{page: Page, next: string}>} */
  #page(target) {
    return until(target, PAGE_WITHIN_S, async () => {
      const followed = this.journal.tail.items.length;
      const reply = await this.rig.attempt("GET", target, undefined, 4000);
      if (isRefusal(reply) || isUnknown(reply)) return undefined;
      if (!isOk(reply)) throw new Error(`${target}: ${reply.status} ${JSON.stringify(reply.answer)}`);
      /** @type {Page & {entries: (Entry & Line)[], next: string}} */
      const { entries, next, more, final, total_entries } = reply.answer;
      const [opening, closing] = [reply.answer.opening, reply.answer.closing].map((each) => each && withPending(each));
      const lines =
        opening && entries.map(({ payable_change, balance }) => ({ payable_change, balance: withPending(balance) }));
      const shown = { ids: entries.map(({ id }) => id), digest: digestOf(entries), lines };
      const { sent, done } = reply;
      return { page: { sent, done, followed, ...shown, more, final, opening, closing, total_entries }, next };
    });
  }
}
