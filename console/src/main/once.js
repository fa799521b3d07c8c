// Sends a request that moves money under one id until its outcome is known, across dialogs, tabs and reloads.

import { Problem, call, session } from "./api.js";

/** @param {string} prefix */
export function newId(prefix) {
  const bytes = crypto.getRandomValues(new Uint8Array(6));
  return `${prefix}-${Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0")).join("")}`;
}

/** @typedef {{id: string, typed: Record<string, string>}} Doubt A request that was sent, and got no definite answer. */

/** One kind of request about one thing, such as the refunds of a checkout. */
export class Once {
  /**
   * @param {string} noun
   * @param {string} subject
   * @param {(id: string) => string} pathOf
   */
  constructor(noun, subject, pathOf) {
    this.noun = noun;
    this.item = `tpay-doubt/${session.cluster}/${noun}/${subject}`;
    this.pathOf = pathOf;
  }

  /** @returns {Doubt | null} */
  doubt() {
    return JSON.parse(localStorage.getItem(this.item) ?? "null");
  }

  /** @type {<T>(typed: Record<string, string>, body: object) => Promise<T>} */
  async send(typed, body) {
    const earlier = this.doubt();
    const id = earlier?.id ?? newId(this.noun);
    localStorage.setItem(this.item, JSON.stringify(earlier ?? { id, typed }));
    try {
      /** @type {any} */
      const answer = await call("PUT", this.pathOf(id), body);
      localStorage.removeItem(this.item);
      return answer;
    } catch (failure) {
      const status = failure instanceof Problem ? failure.status : 0;
      const refused = (status >= 400 && status < 500) || status === 503;
      if (earlier && failure instanceof Problem && failure.code === "id_reused") {
        localStorage.removeItem(this.item);
        throw new Error(`the earlier ${this.noun}, ${id}, did go through, so this one wasn't made`);
      }
      // A refusal speaks only for its own request, and not for an earlier one under the same id.
      if (refused && !earlier) {
        localStorage.removeItem(this.item);
        throw failure;
      }
      throw new Error(
        `${failure instanceof Error ? failure.message : failure}. This ${this.noun} may have gone through; sending it again is safe`,
      );
    }
  }
}
