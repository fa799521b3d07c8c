// The requests that await approval, and what each is about.

/** @import { Approval } from "./types.js" */
import { getIfUpgraded } from "./api.js";

const KINDS = /** @type {const} */ ([
  ["Refund", /^\/v1\/checkouts\/(?<checkout>[^/]+)\/refunds\//],
  ["Payout", /^\/v1\/sellers\/(?<seller>[^/]+)\/payouts\//],
  ["Repayment", /^\/v1\/sellers\/(?<seller>[^/]+)\/repayments\//],
  ["Write-off", /^\/v1\/sellers\/(?<seller>[^/]+)\/write-offs\//],
  ["Adjustment", /^\/v1\/sellers\/(?<seller>[^/]+)\/adjustments\//],
  ["Change of settings", /^\/v1\/sellers\/(?<seller>[^/]+)\/settings$/],
  ["Change of destination", /^\/v1\/sellers\/(?<seller>[^/]+)\/destination$/],
  ["Release of a hold", /^\/v1\/(sellers\/(?<seller>[^/]+)\/)?payout-holds\//],
  ["Payout run", /^\/v1\/payout-runs\//],
  ["Payout schedule", /^\/v1\/payout-schedules\//],
  ["Tax remittance", /^\/v1\/tax-remittances\//],
  ["Take-over of a chargeback", /^\/v1\/late-facts\/[^/]+\/allocation$/],
  ["Division of a chargeback", /^\/v1\/late-facts\/[^/]+\/shares$/],
  ["Resolution of a break", /^\/v1\/reconciliation\/breaks\//],
]);

/** An approval's own amount is what counts against the key's limits, which of a refund is only the platform's share. @param {Approval} approval */
export function subjectOf({ request: { path: target, body = {} }, amount, currency = "" }) {
  const [path = "", query] = target.split("?");
  const [kind, pattern] = KINDS.find(([, each]) => each.test(path)) ?? [];
  const { checkout, seller = body.seller ?? new URLSearchParams(query).get("seller") } =
    pattern?.exec(path)?.groups ?? {};
  return {
    kind: kind ?? "Request",
    path,
    checkout,
    /** @type {string | undefined} */
    seller: seller ?? undefined,
    /** @type {number | undefined} */
    amount: kind === "Refund" ? body.amount : amount,
    currency,
  };
}

/** Those for an id of this list, each as its body with that id. @type {(list: string) => Promise<{id: string, status: string, key: string, created_at: string}[]>} */
export async function awaitedIn(list) {
  /** @type {{approvals: Approval[]} | undefined} */
  const open = await getIfUpgraded("/v1/approvals");
  return (open?.approvals ?? []).flatMap(({ request: { path, body }, key, created_at }) =>
    path.startsWith(`${list}/`)
      ? [{ ...body, id: path.slice(list.length + 1), status: "awaiting_approval", key, created_at }]
      : [],
  );
}
