// What a request that awaits approval would do with money now.

/** @import { Effect } from "./dialog.js" */
/** @import { Amount, Approval, Break, Party } from "./types.js" */
import { COVER_UNREAD, SHORT_OF_FUNDS, readCover, readFree } from "./actions.js";
import { spelledOut } from "./amounts.js";
import { get } from "./api.js";
import { money } from "./format.js";
import { resolutionText } from "./pages/breaks.js";
import { findLateFact } from "./pages/chargebacks.js";
import { readLegPreview, recipients } from "./preview.js";
import { subjectOf } from "./requests.js";
import { readRunEffect } from "./runs.js";
import { listed, nameOf, sharesText } from "./shares.js";

/** @typedef {ReturnType<typeof subjectOf> & {amount: number, body: Record<string, any>}} Asked */

/** @type {(left: Amount, currency: string) => string} */
const wouldFail = (left, currency) => `is asked for, but only ${money(left, currency)} is left, so it would fail.`;

/** @param {Asked} asked */
async function payoutText({ seller = "", amount, currency }) {
  const free = await readFree(seller, currency);
  return free < amount ? wouldFail(free, currency) : `goes to the bank of ${seller}.`;
}

/** They name no balance, which would differ after every sale. @type {(asked: Asked) => Promise<Effect["warnings"]>} */
const payoutWarnings = ({ amount, currency }) =>
  readCover(currency).then(
    (held) => (held < amount ? [["This payout overdraws the gateway", SHORT_OF_FUNDS]] : []),
    () => [[COVER_UNREAD, ""]],
  );

/** @param {Asked} asked */
async function refundText({ checkout = "", seller, amount, currency, body: { platform_share, ...body } }) {
  const leg = await readLegPreview(checkout, seller ?? body.platform, amount);
  const whom =
    leg && leg.amount < amount
      ? wouldFail(leg.amount, currency)
      : recipients(leg && [leg], currency) || "goes back to the shopper.";
  return `${whom}${sharesText(body, currency)} The platform bears ${money(platform_share, currency)} of it.`;
}

/** @param {Asked} asked */
async function takeOverText({ path, seller, currency, body }) {
  const fact = await findLateFact(path.split("/")[3] ?? "");
  const whom = seller ?? (fact ? nameOf(fact) : "its seller");
  const of = fact?.checkout ? `of ${money(fact.amount, currency)} on ${fact.checkout}` : "that the request names";
  return `is credited to ${whom}, for the chargeback ${of}.${sharesText(body, currency)}`;
}

/** @param {Asked} asked */
async function divisionText({ path, currency, body }) {
  /** @param {(Party & {amount: number})[]} legs */
  const shares = (legs) =>
    listed(
      legs.map((leg) => ({ source: nameOf(leg), amount: leg.amount })),
      currency,
    );
  return `of a chargeback is divided anew: ${shares(body.legs)}. It is now: ${shares((await get(path)).legs)}.`;
}

/** @param {Asked} asked */
async function breakText({ path, body }) {
  /** @type {Break} */
  const open = await get(path.replace(/\/resolve$/, ""));
  const gateway = body.amount ? { currency: body.currency, amount: body.amount } : open.gateway;
  return resolutionText({ ...open, gateway }, body.direction, body.resolution);
}

/** The end of a sentence that starts with the amount. @type {Record<string, (asked: Asked) => string | Promise<string>>} */
const TEXTS = {
  Refund: refundText,
  Payout: payoutText,
  Repayment: ({ seller }) => `is booked as repaid by ${seller}.`,
  "Write-off": ({ seller }) => `of the debt of ${seller} becomes the platform's loss.`,
  Adjustment: ({ body }) => `is debited to ${body.debit}, and credited to ${body.credit}.`,
  "Tax remittance": () => "of the collected tax is booked as paid to the authority.",
  "Take-over of a chargeback": takeOverText,
  "Division of a chargeback": divisionText,
};

/** @type {(approval: Approval) => Promise<Effect>} */
export async function readApprovalEffect(approval) {
  const { body = {} } = approval.request;
  const asked = { ...subjectOf(approval), body, amount: subjectOf(approval).amount ?? 0 };
  const { kind, amount, currency } = asked;
  if (kind === "Payout run") {
    const terms = { currency: body.currency, minimum: body.minimum ?? 0, group: body.group };
    return { ...(await readRunEffect(terms)), title: undefined, verb: "Approve it" };
  }
  const verb = amount ? `Approve ${money(amount, currency)}` : "Approve it";
  if (kind === "Resolution of a break") {
    return { text: await breakText(asked), verb };
  }
  if (!amount) {
    return { text: "It can let any amount be paid.", verb };
  }
  const warnings = kind === "Payout" ? await payoutWarnings(asked) : [];
  return { sum: spelledOut(amount, currency), text: (await TEXTS[kind]?.(asked)) ?? "is moved.", verb, warnings };
}
