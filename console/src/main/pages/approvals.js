// Requests that went beyond their keys' limits, and do nothing until another key approves them.

/** @import { Approval } from "../types.js" */
import { approve, terms } from "../approve.js";
import { call, get, session, url } from "../api.js";
import { ask } from "../dialog.js";
import { h } from "../dom.js";
import { time } from "../format.js";
import { button, empty, heading, name, quiet, sum, table } from "../parts.js";
import { subjectOf } from "../requests.js";

const CAUSES = {
  approval_above: "It is above the key's threshold",
  daily_amount: "The key's daily amount doesn't cover it",
  unbounded: "It can let any amount be paid",
};

/** @type {(approval: Approval, verb: "Reject" | "Withdraw") => void} */
const reject = (approval, verb) =>
  ask(
    {
      title: `${verb} the request of ${approval.key}`,
      lead: "It won't be made, unless it is asked for and approved again.",
      fields: h("div", {}, terms(approval)),
      verb: `${verb} it`,
    },
    async () => {
      await call("POST", url`/v1/approvals/${approval.id}/reject`);
      return `The request is ${verb === "Reject" ? "rejected" : "withdrawn"}.`;
    },
  );

/** @param {Approval} approval */
function total(approval) {
  const { amount, currency } = subjectOf(approval);
  return amount ? sum(amount, currency) : quiet("Any");
}

/** @param {Approval} approval */
function decisions(approval) {
  const isOwn = approval.key === session.key;
  const refusal = isOwn ? "Withdraw" : "Reject";
  const isApproved = approval.status === "approved";
  return (
    approval.may_decide &&
    h(
      "div.actions",
      {},
      button(refusal, () => reject(approval, refusal)),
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
        ["Amount", total, "number"],
        ["Request", terms, "wide"],
        [
          "Asked by",
          (each) => [
            name(each.key),
            each.actor && h("div.quiet", {}, name(each.actor)),
            h("div.quiet", {}, `${time(each.created_at)} UTC`),
          ],
        ],
        [
          "Why it waits",
          (each) => name(each.status === "approved" ? "It is approved, but may not be made yet" : CAUSES[each.cause]),
        ],
        ["", decisions],
      ],
      empty(
        "Nothing awaits approval",
        "A request appears here when it goes beyond its key's daily amount or threshold.",
      ),
    ),
  ];
}
