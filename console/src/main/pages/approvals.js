// Requests that went beyond their keys' limits, and do nothing until another key approves them.

import { spelledOut } from "../amounts.js";
import { call, get, session, url } from "../api.js";
import { ask } from "../dialog.js";
import { h } from "../dom.js";
import { money, time } from "../format.js";
import { button, code, empty, heading, name, quiet, sum, table } from "../parts.js";

/**
 * @typedef {object} Approval
 * @property {string} id
 * @property {string} status
 * @property {"approval_above" | "daily_amount" | "unbounded"} cause
 * @property {string} [currency]
 * @property {number} [amount]
 * @property {{method: string, path: string, body?: object}} request
 * @property {string} key
 * @property {string} [actor]
 * @property {string} created_at
 * @property {boolean} [may_decide]
 * @property {string} [error_detail]
 */

const CAUSES = {
  approval_above: "It is above the key's threshold",
  daily_amount: "The key's daily amount doesn't cover it",
  unbounded: "It can let any amount be paid",
};

/** All of it, since the approver answers for every field. @param {Approval} approval */
const terms = ({ request: { method, path, body = {} } }) => [
  h("div", {}, code(`${method} ${path}`)),
  ...Object.entries(body).map(([field, value]) => h("div.quiet", {}, `${field}: ${JSON.stringify(value)}`)),
];

/** @param {Approval} approval */
function approve(approval) {
  const { id, key, amount, currency = "" } = approval;
  ask(
    {
      title: `Approve the request of ${key}`,
      lead: "It is made at once, and the books name both keys.",
      fields: h("div", {}, terms(approval)),
      effect: amount
        ? { sum: spelledOut(amount, currency), text: "is moved.", verb: `Approve ${money(amount, currency)}` }
        : { text: `${CAUSES.unbounded}.`, verb: "Approve it" },
    },
    async () => {
      /** @type {Approval} */
      const decided = await call("POST", url`/v1/approvals/${id}/approve`);
      if (decided.error_detail) {
        throw new Error(`it was approved, and then failed: ${decided.error_detail}`);
      }
      return "The request is approved and made.";
    },
  );
}

/** @param {Approval} approval */
const reject = (approval) =>
  ask(
    {
      title: `Reject the request of ${approval.key}`,
      lead: "It won't be made, unless it is asked for and approved again.",
      fields: h("div", {}, terms(approval)),
      verb: "Reject it",
    },
    async () => {
      await call("POST", url`/v1/approvals/${approval.id}/reject`);
      return "The request is rejected.";
    },
  );

/** @param {Approval} approval */
function decisions(approval) {
  const isOwn = approval.key === session.key;
  const isApproved = approval.status === "approved";
  return (
    approval.may_decide &&
    h(
      "div.actions",
      {},
      button(isOwn ? "Withdraw" : "Reject", () => reject(approval)),
      !isOwn && button(isApproved ? "Finish" : "Approve", () => approve(approval), "primary"),
    )
  );
}

export async function approvalsPage() {
  /** @type {{approvals: Approval[]}} */
  const { approvals } = await get("/v1/approvals");
  return [
    heading("Approvals", "Requests beyond their keys' limits, oldest first. Each lapses after seven days."),
    table(
      approvals,
      [
        ["Amount", ({ amount, currency = "" }) => (amount ? sum(amount, currency) : quiet("Any")), "number"],
        ["Request", terms, "wide"],
        ["Asked by", (each) => [name(each.key), each.actor && h("div.quiet", {}, each.actor)]],
        [
          "Why it waits",
          (each) => (each.status === "approved" ? "It is approved, but may not be made yet" : CAUSES[each.cause]),
        ],
        ["Asked (UTC)", (each) => quiet(time(each.created_at)), "number"],
        ["", decisions],
      ],
      empty(
        "Nothing awaits approval",
        "A request appears here when it goes beyond its key's daily amount or threshold.",
      ),
    ),
  ];
}
