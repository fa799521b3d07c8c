// Moves money exactly as often as the user means to, whatever becomes of an answer, a tab or a node.
//
// Requests about one thing are numbered 1, 2, 3, and the cluster says which number is next. So a request that is still
// on its way has the id that the next try gets, in any browser. One that has arrived is shown before another is made.
// One that awaits approval keeps its number, which stays unused if it is rejected, so the numbers may have short gaps.

/** @import { Transfer } from "./types.js" */
import { Problem, call, get, lookUp, session, signIn } from "./api.js";
import { h } from "./dom.js";
import { time } from "./format.js";
import { notice } from "./parts.js";
import { awaitedIn } from "./requests.js";
import { forget, remember, unsettledIn } from "./unsettled.js";

/** Of the earlier requests that failed, and again of the others. */
const MAX_SHOWN = 3;
/** So many requests about one thing can await approval in a row, which bounds the gaps in the numbers. */
const MAX_GAP = 16;
const NUMBERED = /^console-([0-9a-f]{8})-([0-9]+)$/;

/** @param {{status: string}} saved */
const mayHavePaid = ({ status }) => !["failed", "canceled"].includes(status);

/** @param {string} prefix */
export function newId(prefix) {
  const bytes = crypto.getRandomValues(new Uint8Array(6));
  return `${prefix}-${Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0")).join("")}`;
}

/**
 * One dialog's request of one kind about one thing, such as a refund of a checkout.
 *
 * @template {{id: string, status: string, created_at: string}} [T=Transfer]
 */
export class Once {
  /** What became of earlier requests. It belongs in the dialog. */
  element = h("div.stack");

  /** @type {HTMLInputElement | undefined} There if the user must say that they mean one more. */
  #another;
  /** @type {string | undefined} The one that the number is of. */
  #history;
  #last = 0;
  #number = 0;
  #answered = 0;
  #wasSent = false;
  /** @type {string[]} */
  #oldItems = [];
  /** @type {Map<string, number>} The last number shown of each history before a restore. */
  #restored = new Map();
  /** @type {string[]} The ids of those that were shown. */
  #restoredIds = [];
  /** @type {T[]} */
  #lost = [];

  /**
   * @param {string} noun
   * @param {string} list the path that an id is added to
   * @param {(saved: T) => string} describe its terms, as in "of $5.00"
   * @param {object} [rules]
   * @param {(saved: T) => string | undefined} [rules.fateOf] where its status doesn't tell it all
   * @param {(saved: T) => boolean} [rules.isAlike] false for one that this request can't be a repeat of
   * @param {boolean} [rules.isListed] false only if a second request can't repeat the first one's money
   * @param {(entry: any) => T} [rules.ofEntry] for one that is only an entry in the books, and has no list or gateway
   */
  constructor(noun, list, describe, { fateOf = () => undefined, isAlike = () => true, isListed = true, ofEntry } = {}) {
    this.ofEntry = ofEntry;
    this.isAlike = isAlike;
    this.isListed = isListed;
    this.fateOf = fateOf;
    this.noun = noun;
    this.list = list;
    this.describe = describe;
    this.#follow();
    this.ready = this.#catchUp().catch(() => {});
  }

  /** What is answered while this dialog is open, in another, is news to this one. */
  #follow() {
    [this.#history, this.#answered, this.#number] = [session.history, this.#answeredIn(session.history), 0];
  }

  /** A tab can outlast its cluster, and reach the restored one at the same address. */
  async #isOfLostHistory() {
    await signIn();
    return session.history !== this.#history;
  }

  /** @param {string | undefined} history */
  #answeredItem = (history) => `tpay-answered/${history}${this.list}`;

  /** @param {string | undefined} history */
  #answeredIn = (history) => Number(localStorage.getItem(this.#answeredItem(history)));

  /** A restore forgets some numbers that the gateway has seen, so each history has its own. @param {number} number */
  #pathOf = (number) => `${this.list}/console-${this.#history}-${number}`;

  /** @param {number} number */
  #find = (number) => this.#read(this.#pathOf(number));

  /** @type {(path: string) => Promise<T | undefined>} */
  #read = (path) => lookUp(path).then((found) => (found ? this.#shaped(found) : undefined));

  /** @type {(answer: unknown) => T} */
  #shaped = (answer) => this.ofEntry?.(answer) ?? /** @type {T} */ (answer);

  /** Whether the id of a request whose answer was lost is in use, so that sending it again can move nothing more. */
  isSaved = async () => this.#wasSent && Boolean(await this.#find(this.#number));

  /** @param {{id: string}} request @returns {number} 0 unless it is of the present history */
  #numberOf({ id }) {
    const [, history, number] = NUMBERED.exec(id) ?? [];
    return history === this.#history ? Number(number) : 0;
  }

  /** @returns {Promise<T[]>} */
  async #newest() {
    if (!this.ofEntry) {
      return (await get(`${this.list}?limit=100`))[`${this.noun}s`];
    }
    /** @type {T[]} */
    const sent = unsettledIn(this.list);
    const found = await Promise.all(sent.map(({ id }) => this.#read(`${this.list}/${id}`)));
    return found.filter((saved) => saved !== undefined);
  }

  /** That release kept the random id of each request whose answer was lost. */
  async #leftInDoubtByRelease03() {
    const items = Object.keys(localStorage).filter((item) => item.startsWith(`tpay-doubt/${session.cluster}/`));
    const ids = items.map((item) => JSON.parse(localStorage.getItem(item) ?? "{}").id);
    const found = await Promise.all(ids.map((id) => this.#read(`${this.list}/${id}`)));
    this.#oldItems = items.filter((_, index) => found[index]);
    return found.filter((saved) => saved !== undefined);
  }

  /** Their numbers may have gaps, and the cluster doesn't know every history that it has lost, so the list is read. */
  async #unansweredBeforeRestore() {
    const newest = this.isListed && this.#history ? await this.#newest() : [];
    return newest.flatMap((saved) => {
      const [, history, number] = NUMBERED.exec(saved.id) ?? [];
      const isNews = Number(number) > this.#answeredIn(history) || saved.status === "pending";
      return history && history !== this.#history && isNews ? [{ saved, history, number: Number(number) }] : [];
    });
  }

  /** A recovery books the lost requests while a dialog is open. */
  #hasShownAllRestored = async () =>
    (await this.#unansweredBeforeRestore()).every(({ saved }) => this.#restoredIds.includes(saved.id));

  /** What this browser sent to an earlier history, and the present one lacks. @returns {Promise<T[]>} */
  async #lostInRestore() {
    /** @type {T[]} */
    const sent = this.ofEntry ? [] : unsettledIn(this.list);
    const old = sent.filter(({ id }) => NUMBERED.exec(id)?.[1] !== this.#history);
    const found = await Promise.all(old.map(({ id }) => this.#read(`${this.list}/${id}`)));
    return old.filter((_, index) => !found[index]).map((each) => ({ ...each, status: "lost" }));
  }

  /** @param {number} [known] a number that is used @returns {Promise<number>} */
  async #lastUsed(known = 0) {
    let [used, free] = [known, known + 1];
    while (await this.#find(free)) {
      [used, free] = [free, free * 2 - known];
    }
    while (free - used > 1) {
      const middle = Math.floor((used + free) / 2);
      [used, free] = (await this.#find(middle)) ? [middle, free] : [used, middle];
    }
    const beyond = await Promise.all(Array.from({ length: MAX_GAP }, (_, index) => this.#find(free + 1 + index)));
    return beyond.some(Boolean) ? this.#lastUsed(free + 1 + beyond.findLastIndex(Boolean)) : used;
  }

  /** The first that no approval keeps. A request of this browser's that may be on its way keeps its own. @type {(last: number, awaited: T[]) => number} */
  #freeAfter(last, awaited) {
    const kept = awaited.map((each) => this.#numberOf(each));
    /** @type {T[]} */
    const sent = unsettledIn(this.list);
    let number = Math.max(last + 1, ...sent.map((each) => this.#numberOf(each)));
    while (kept.includes(number)) {
      number++;
    }
    return number;
  }

  #isTaken = async () =>
    Boolean(await this.#find(this.#number)) ||
    (await awaitedIn(this.list)).some((each) => this.#numberOf(each) === this.#number);

  /** A lost request may still arrive, so it can't move to another number. Sent again under its own, it would take that from the approval. */
  async #requireNoOtherAwaits() {
    const awaited = await awaitedIn(this.list).catch((failure) => this.#failInDoubt(failure));
    const other = awaited.find((each) => this.#numberOf(each) === this.#number && each.key !== session.key);
    if (other && !(await this.isSaved())) {
      throw new Error(
        `this ${this.noun} isn't made so far, and one of the key ${other.key} now awaits approval under its id; have that decided, and then send this again`,
      );
    }
  }

  /** @type {(failure: unknown) => never} */
  #failInDoubt(failure) {
    throw new Error(
      `${failure instanceof Error ? failure.message : failure}. This ${this.noun} may have gone through; sending it again is safe, at any node`,
    );
  }

  /** This browser's, whose numbers other keys' approvals keep, so that the next try gets another. @type {(awaited: {id: string, key: string}[]) => T[]} */
  #overtakenBy(awaited) {
    /** @type {T[]} */
    const sent = unsettledIn(this.list);
    return sent
      .filter(({ id }) => awaited.some((each) => each.id === id && each.key !== session.key))
      .map((each) => ({ ...each, status: "unanswered" }));
  }

  /** The newest first, and one more that may have paid than can be shown. @param {number} last */
  async #unansweredUpTo(last) {
    /** @type {T[]} */
    const found = [];
    const oldest = Math.max(0, Math.min(this.#answered, last - MAX_SHOWN)) + 1;
    for (let number = last; number >= oldest && found.filter(mayHavePaid).length <= MAX_SHOWN; number--) {
      const saved = await this.#find(number);
      if (saved && this.isAlike(saved) && (number > this.#answered || saved.status === "pending")) {
        found.push(saved);
      }
    }
    return found;
  }

  /** Takes the next free number, and shows the requests that are pending or whose answers this browser hasn't shown. */
  async #catchUp() {
    if (await this.#isOfLostHistory()) {
      this.#follow();
    }
    // One that is approved between these two reads is found by both.
    const open = /** @type {(T & {key: string})[]} */ (await awaitedIn(this.list));
    const last = await this.#lastUsed();
    const awaited = open.filter(({ id }) => NUMBERED.test(id));
    const inDoubt = await this.#leftInDoubtByRelease03();
    const restored = await this.#unansweredBeforeRestore();
    this.#lost = await this.#lostInRestore();
    const earlier = [
      ...awaited,
      ...this.#overtakenBy(awaited),
      ...this.#lost,
      ...inDoubt,
      ...(await this.#unansweredUpTo(last)),
      ...restored.map(({ saved }) => saved),
    ].filter(this.isAlike);
    for (const { history, number } of restored) {
      this.#restored.set(history, Math.max(number, this.#restored.get(history) ?? this.#answeredIn(history)));
    }
    this.#restoredIds = restored.map(({ saved }) => saved.id);
    const made = earlier.filter(mayHavePaid);
    const failed = earlier.filter((saved) => !mayHavePaid(saved));
    this.#another = made.length > 0 ? /** @type {HTMLInputElement} */ (h("input", { type: "checkbox" })) : undefined;
    this.element.replaceChildren(
      ...[...made.slice(0, MAX_SHOWN), ...failed.slice(0, MAX_SHOWN)].map((saved) => this.#noticeOf(saved)),
      ...(session.recovering && this.isListed && !this.ofEntry
        ? [
            notice(
              "warn",
              "The cluster was restored",
              `A ${this.noun} that was pending at the gateway may be missing here.`,
            ),
          ]
        : []),
      ...(made.length > MAX_SHOWN
        ? [notice("warn", `There are more earlier ${this.noun}s`, "Look at their list before you make another.")]
        : []),
      ...(this.#another ? [h("label.tick", {}, this.#another, `This is another ${this.noun}, on top of that`)] : []),
    );
    [this.#last, this.#number, this.#wasSent] = [last, this.#freeAfter(last, awaited), false];
  }

  /** @param {T} saved */
  #noticeOf(saved) {
    const unmade = {
      awaiting_approval: "awaits approval",
      unanswered: "got no answer, and may still arrive",
      lost: "isn't in the restored books, but the gateway may still pay it; look there first",
    }[saved.status];
    const usual = { failed: "failed", pending: "is saved, and waits for the gateway" }[saved.status] ?? "was made";
    const fate = unmade ?? this.fateOf(saved) ?? usual;
    return notice(
      "warn",
      `An earlier ${this.noun} ${this.describe(saved)} ${fate}`,
      `It is ${saved.id}, of ${time(saved.created_at)} UTC.`,
    );
  }

  /** @type {(body: object, query?: string) => Promise<T>} */
  async send(body, query = "") {
    await this.ready;
    if (
      this.#number === 0 ||
      (!this.#wasSent && (await this.#isOfLostHistory())) ||
      !(await this.#hasShownAllRestored())
    ) {
      await this.#catchUp();
    } else if (!this.#wasSent && (await this.#isTaken())) {
      return this.#refuseAfterOther();
    } else if (this.#wasSent) {
      await this.#requireNoOtherAwaits();
    }
    if (!this.#history) {
      throw new Error(`a ${this.noun} could be made twice from here until every node runs 0.4; use the command tpay`);
    }
    if (!this.element.isConnected) {
      throw new Error("the dialog was closed before anything was sent");
    }
    if (this.#another?.checked === false) {
      throw new Error(`nothing was sent; tick the box if you mean another ${this.noun}`);
    }
    if (this.#number > this.#last + 1 + MAX_GAP) {
      throw new Error(`nothing was sent, since over ${MAX_GAP} such ${this.noun}s await approval; have those decided`);
    }
    const wasInDoubt = this.#wasSent;
    const path = this.#pathOf(this.#number);
    if (this.isListed) {
      remember(path, body);
    }
    this.#wasSent = true;
    /** @type {T} */
    let saved;
    try {
      saved = this.#shaped(await call("PUT", path + query, body, this.#hasShownAllRestored));
    } catch (failure) {
      if (
        failure instanceof Problem &&
        (["id_reused", "other_awaits_approval"].includes(failure.code ?? "") ||
          (failure.code === "old_era" && !(await this.#hasShownAllRestored())))
      ) {
        return this.#refuseAfterOther();
      }
      const status = failure instanceof Problem ? failure.status : 0;
      // A refusal speaks only for its own request, and not for an earlier one under the same id.
      const isRefused = !wasInDoubt && ((status >= 400 && status < 500) || status === 503);
      if (isRefused || (failure instanceof Problem && failure.code === "awaiting_approval")) {
        forget(path);
        this.#wasSent = false;
        throw failure;
      }
      return this.#failInDoubt(failure);
    }
    if (!["pending", "running"].includes(saved.status)) {
      forget(path);
    }
    if (this.element.isConnected && !document.hidden) {
      this.#lost.forEach(({ id }) => forget(`${this.list}/${id}`));
      this.#answered = this.#number;
      localStorage.setItem(this.#answeredItem(this.#history), String(this.#number));
      this.#restored.forEach((number, history) => localStorage.setItem(this.#answeredItem(history), String(number)));
      this.#oldItems.forEach((item) => localStorage.removeItem(item));
    }
    [this.#last, this.#number, this.#wasSent] = [this.#number, this.#number + 1, false];
    return saved;
  }

  /** @returns {Promise<never>} */
  async #refuseAfterOther() {
    await this.#catchUp();
    const next = this.element.hasChildNodes() ? "see above what became of that" : "send it again";
    throw new Error(`this ${this.noun} wasn't made, since another came first; ${next}`);
  }
}
