// One payout run: how far it has got, why it waits, and whom it paid and didn't.

/** @import { Paged, Place, Run, Tally, Tone } from "../types.js" */
import { may } from "../actions.js";
import { call, get, search, url } from "../api.js";
import { ask } from "../dialog.js";
import { h } from "../dom.js";
import { count, money, plural, time } from "../format.js";
import { holdNotices, readHolds } from "../holds.js";
import { badge, button, figure, heading, notice, pager, quiet, section, sellerLink, sum, table } from "../parts.js";

/** @type {Record<string, string>} */
const REASONS = {
  declined: "The gateway declined the payout. The amount is payable again.",
  held: "The seller's payouts were held.",
  in_debt: "The seller owes in another currency, which blocks their payouts.",
  canceled: "The run was canceled before it paid this.",
  insufficient_funds: "The balance fell before this part was paid, as after a refund.",
  left_group: "The seller moved to another payout group before this part was paid.",
  later_run: "A later run took this part over.",
  too_large: "The balance was above the largest payout. A new run pays this.",
  id_taken: "The seller already had a payout with this run's id.",
};

/** @returns {Promise<boolean>} */
export const readPaused = async () => /** @type {{payouts: string}} */ (await get("/v1/intake")).payouts === "paused";

/** Nothing, for a run that is over. @type {(run: Run, paused: boolean) => string[]} */
export function whyWaiting(run, paused) {
  const { status, finished_at, on_hold, pending, currency, accounts = 0, examined = 0 } = run;
  const hasMore = status === "running" && examined < accounts;
  // What is pending may be a later part of a divided payout, which has yet to start.
  const mayStartMore = hasMore || (status === "running" && Boolean(pending?.count));
  const waits = hasMore ? "Waits because" : "Starts no later part while";
  const reasons = [
    mayStartMore && paused && `${waits} new payouts are paused`,
    mayStartMore && on_hold && `${waits} all payouts are held`,
    hasMore && run.gateway_retired && "Waits because its gateway is retired",
    pending?.count &&
      `${money(pending.amount, currency)} for ${plural(pending.count, "seller")} is at the gateway or waits for its turn`,
  ].filter((reason) => typeof reason === "string");
  const progress =
    run.sellers === undefined
      ? "Is examining the accounts"
      : `Has examined ${count(run.sellers_examined ?? 0)} of ${plural(run.sellers, "seller")}`;
  const working = hasMore ? progress : "Is adding up";
  return finished_at ? [] : reasons.length ? reasons : [working];
}

/** Empty unless a cancel kept the run from some sellers. @param {Run} run */
export function unreached({ status, currency, accounts = 0, examined = 0, sellers, sellers_examined = 0 }) {
  if (!status.startsWith("cancel") || examined === accounts || sellers === sellers_examined) {
    return "";
  }
  return sellers === undefined
    ? "Was canceled before it had examined every account"
    : `Never reached ${count(sellers - sellers_examined)} of ${plural(sellers, "seller")} with an account in ${currency}`;
}

/** Empty if nothing did. @param {Run} run */
export function cameBack({ returned, currency }) {
  if (!returned) {
    return "What came back can't be read now";
  }
  return returned.count ? `${money(returned.amount, currency)} of ${plural(returned.count, "payout")} came back` : "";
}

/** The sum also has the parts of sellers who didn't get all. @param {Run} run */
export const paidWhom = ({ paid }) => `${plural(paid?.count ?? 0, "seller")} paid in full`;

/** @param {{status: string, currency: string, returned_amount?: number}} payout */
export const payoutStatus = ({ status, currency, returned_amount }) => [
  badge(status),
  returned_amount !== undefined && h("div.quiet", {}, `${money(returned_amount, currency)} came back`),
];

/** Empty if nobody was. @param {Run} run */
export const blocked = ({ in_debt, currency }) =>
  in_debt?.count
    ? `${money(in_debt.amount, currency)} for ${plural(in_debt.count, "seller")} was blocked by a debt`
    : "";

/** @param {Run} run */
const cancel = ({ id }) =>
  ask(
    {
      title: `Cancel the run ${id}`,
      lead: "It starts no more payouts. Those that are pending finish.",
      verb: "Cancel the run",
    },
    async () => `The run is ${/** @type {Run} */ (await call("POST", url`/v1/payout-runs/${id}/cancel`)).status}.`,
  );

/** @param {Place} place */
export async function runPage({ id, query }) {
  /** @type {[Promise<Run>, Promise<Paged & {unpaid: {seller: string, reason: string, amount: number}[]}>, Promise<Paged & {payouts: {id: string, seller: string, amount: number, status: string, gateway: string, returned_amount?: number}[]}>]} */
  const reads = [
    get(url`/v1/payout-runs/${id}`),
    get(url`/v1/payout-runs/${id}/unpaid` + search({ limit: "25", after: query.get("after") })),
    get(url`/v1/payout-runs/${id}/payouts` + search({ limit: "25", after: query.get("payouts_after") })),
  ];
  const [run, page, made, paused, holds] = await Promise.all([...reads, readPaused(), readHolds()]);
  const { currency } = run;
  /** @type {(label: string, tally: Tally | undefined, tone: Tone) => Element} */
  const total = (label, { count = 0, amount = 0 } = { count: 0, amount: 0 }, tone) =>
    figure(label, money(amount, currency), plural(count, "seller"), count ? tone : "plain");
  const ended = run.finished_at ? `, and ended ${time(run.finished_at)}` : "";
  return [
    h("a.crumb", { href: "#/payouts" }, "Payouts"),
    heading(
      [id, badge(run.status)],
      `Pays ${currency} balances above ${money(run.minimum, currency)}${run.group ? ` in the group ${run.group}` : ""}. Started ${time(run.created_at)}${ended} UTC.`,
      may("payouts") && run.status === "running" && button("Cancel the run", () => cancel(run), "danger"),
    ),
    h(
      "div",
      {},
      whyWaiting(run, paused).map((reason) => notice("busy", reason)),
      unreached(run) &&
        notice(
          "warn",
          unreached(run),
          "Those that are still owed more than the minimum are listed below. A new run pays those who aren't held.",
        ),
      run.on_hold && holdNotices(holds),
    ),
    h(
      "div.figures",
      {},
      figure(
        "Paid, before returns",
        money(run.paid?.amount ?? 0, currency),
        paidWhom(run),
        run.paid?.amount ? "good" : "plain",
      ),
      run.returned
        ? run.returned.count > 0 &&
            figure("Came back", money(run.returned.amount, currency), plural(run.returned.count, "payout"), "warn")
        : figure("Came back", "Unknown", "It can't be read now", "warn"),
      total("Pending", run.pending, "busy"),
      total("Declined", run.declined, "bad"),
      total("Held", run.held, "warn"),
      Boolean(run.in_debt?.count) && total("Blocked by a debt", run.in_debt, "warn"),
    ),
    section(
      "Not paid",
      null,
      table(
        page.unpaid,
        [
          ["Amount", (each) => sum(each.amount, currency), "number"],
          ["Status", (each) => badge(each.reason)],
          ["Seller", (each) => sellerLink(each.seller, currency)],
          ["Why", (each) => REASONS[each.reason], "wide"],
        ],
        h(
          "p",
          {},
          quiet(
            page.more
              ? "None among these. The next page goes on."
              : query.has("after")
                ? "There are no more."
                : "No seller is listed.",
          ),
        ),
      ),
      pager(page, query),
    ),
    section(
      "Payouts",
      null,
      table(
        made.payouts,
        [
          ["Amount", (each) => sum(each.amount, currency), "number"],
          ["Status", (each) => payoutStatus({ ...each, currency })],
          ["Seller", (each) => sellerLink(each.seller, currency)],
          ["Gateway", (each) => quiet(each.gateway), "wide"],
        ],
        h("p", {}, quiet(made.more ? "None among these. The next page goes on." : "No payout is listed.")),
      ),
      pager(made, query, undefined, "payouts_after"),
    ),
  ];
}
