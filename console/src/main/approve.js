// Approving another key's request: what it would do now, and then what it did.

/** @import { Child } from "./dom.js" */
/** @import { Approval, Hold, Run, Transfer } from "./types.js" */
import { payoutOutcome, refundOutcome } from "./actions.js";
import { call, get, lookUp, url } from "./api.js";
import { readApprovalEffect } from "./approval-effect.js";
import { ask, askOnceRead } from "./dialog.js";
import { h } from "./dom.js";
import { readHolds } from "./holds.js";
import { code, facts, notice } from "./parts.js";
import { subjectOf } from "./requests.js";
import { readSettings, settingsFacts } from "./risk.js";

/** These are made under an id, and do nothing if that is in use. */
const CREATIONS = ["Refund", "Payout", "Repayment", "Write-off", "Adjustment", "Payout run", "Tax remittance"];

/** All of it, since the approver answers for every field. @param {Approval} approval */
export function terms(approval) {
  const { method, path, body = {} } = approval.request;
  const { kind, seller, checkout } = subjectOf(approval);
  return [
    h("strong", {}, [kind, checkout && `of ${checkout}`, seller && `for ${seller}`].filter(Boolean).join(" ")),
    h("div", {}, code(`${method} ${path}`)),
    ...Object.entries(body).map(([field, value]) => h("div.quiet", {}, `${field}: ${JSON.stringify(value)}`)),
  ];
}

/** What it would replace, or what stands in its way. @type {(approval: Approval) => Promise<Child>} */
async function present(approval) {
  const { kind, path, seller } = subjectOf(approval);
  if (kind === "Change of settings") {
    const [now, asked] = [await readSettings(seller ?? ""), approval.request.body];
    return [h("h3", {}, "Now"), settingsFacts(now ?? {}), h("h3", {}, "Afterwards"), settingsFacts(asked ?? {})];
  }
  if (kind === "Change of destination") {
    const now = await lookUp(path);
    return facts({ Now: now ? code(JSON.stringify(now)) : "None" });
  }
  if (kind === "Release of a hold") {
    const hold = (await readHolds(seller)).find(({ id }) => path.endsWith(`/${id}`));
    return facts({ "The hold's reason": hold?.reason });
  }
  /** @type {Hold[]} */
  const holds = kind === "Payout" ? [...(await readHolds(seller)), ...(await readHolds())] : [];
  return holds.length > 0 && notice("warn", "This seller's payouts are held", "The payout would fail.");
}

/** An approval is completed once its request is saved, and a payment can still fail then. @type {(approval: Approval) => Promise<string>} */
async function outcomeOf(approval) {
  const { kind, path, checkout = "", seller = "", currency } = subjectOf(approval);
  if (kind === "Payout run") {
    const { id, status } = /** @type {Run} */ (await get(path));
    return `The request is approved, and the run ${id} is ${status}. It is under Payouts.`;
  }
  if (kind !== "Payout" && kind !== "Refund") {
    return "The request is approved and made.";
  }
  /** @type {Transfer} */
  const made = await get(`${path}?wait=5`);
  return kind === "Payout"
    ? payoutOutcome(seller, made)
    : refundOutcome(checkout, seller || approval.request.body?.platform, { ...made, currency });
}

/** Undefined if approving it can move nothing more. @param {Approval} approval */
async function reread(approval) {
  const { kind, path } = subjectOf(approval);
  const isTaken = CREATIONS.includes(kind) && (await lookUp(path));
  /** @type {Approval} */
  const { status } = await get(url`/v1/approvals/${approval.id}`);
  // It would read as made, though what has the id is another's.
  if (isTaken && status === "awaiting_approval") {
    throw new Error("nothing was approved, since another request has taken this one's id; reject it");
  }
  return !isTaken && ["awaiting_approval", "approved"].includes(status) ? readApprovalEffect(approval) : undefined;
}

/** @param {Approval} approval */
export function approve(approval) {
  const title = `Approve the request of ${approval.key}`;
  const read = Promise.all([readApprovalEffect(approval), present(approval)]);
  askOnceRead(title, read, ([effect, now]) =>
    ask(
      {
        title,
        lead: "It is made at once, and the books name both keys.",
        fields: h("div.stack", {}, h("div", {}, terms(approval)), now),
        effect: { ...effect, reread: () => reread(approval) },
      },
      async () => {
        /** @type {Approval} */
        const decided = await call("POST", url`/v1/approvals/${approval.id}/approve`);
        if (decided.error_detail) {
          throw new Error(`it was approved, and then failed: ${decided.error_detail}`);
        }
        return outcomeOf(approval).catch((failure) => {
          throw new Error(`it was approved, but ${failure instanceof Error ? failure.message : failure}`);
        });
      },
    ),
  );
}
