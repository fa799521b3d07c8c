// Starting a payout run, and what one would pay.

/** @import { Effect } from "./dialog.js" */
/** @import { Amount, Run, Tally } from "./types.js" */
import { SHORT_OF_FUNDS } from "./actions.js";
import { minorUnits, spelledOut } from "./amounts.js";
import { get, search, url } from "./api.js";
import { ask, input } from "./dialog.js";
import { money, plural } from "./format.js";
import { readHolds } from "./holds.js";
import { Once } from "./once.js";

/** @typedef {{currency: string, minimum: number, group?: string}} RunTerms */

/** @param {Run} run */
function runFate({ status, paid, currency }) {
  const sum = `${money(paid?.amount ?? 0, currency)} to ${plural(paid?.count ?? 0, "seller")}`;
  return { completed: `paid ${sum}`, canceled: `was canceled, having paid ${sum}` }[status] ?? "is still running";
}

/** For its starter and its approver alike. @type {(terms: RunTerms) => Promise<Effect & {title: string}>} */
export async function readRunEffect({ currency, minimum, group }) {
  /** @type {{due: Tally, held: Tally, in_debt?: Tally, pay_in: Amount}} */
  const { due, held, in_debt, pay_in } = await get(
    `/v1/payout-run-preview${search({ currency, minimum: String(minimum), group })}`,
  );
  /** @type {NonNullable<Effect["warnings"]>} */
  const warnings = [];
  if ((await readHolds()).length > 0) {
    warnings.push(["All payouts are held", "The run waits, and pays once that hold is released."]);
  }
  if (Number(pay_in) > 0) {
    warnings.push([`${money(pay_in, currency)} must be paid in first`, SHORT_OF_FUNDS]);
  }
  /** @type {(tally: Tally | undefined, why: string) => unknown} */
  const leaveUnpaid = (tally, why) =>
    tally?.count &&
    warnings.push([
      `${money(tally.amount, currency)} stays unpaid`,
      `The payouts of ${plural(tally.count, "seller")} are ${why}.`,
    ]);
  leaveUnpaid(held, "held");
  leaveUnpaid(in_debt, "blocked by a debt in another currency");
  const [sum, sellers] = [money(due.amount, currency), plural(due.count, "seller")];
  return {
    title: `Pay ${sum} to ${sellers}${group ? ` of the group ${group}` : ""}`,
    sum,
    text: `is what the balances above ${spelledOut(minimum, currency)} come to now, for ${sellers}. The run pays each as it finds it.`,
    verb: `Pay ${sum}`,
    warnings,
    isEstimate: true,
  };
}

/** @type {(terms: RunTerms, effect: Effect & {title: string}) => void} */
function confirmRun(terms, effect) {
  /** @type {Once<Run>} */
  const once = new Once(
    "run",
    "/v1/payout-runs",
    (saved) => `for ${saved.currency} above ${money(saved.minimum, saved.currency)}`,
    { fateOf: runFate, isAlike: (saved) => saved.currency === terms.currency },
  );
  const reread = async () => ((await once.isSaved()) ? undefined : readRunEffect(terms));
  ask(
    { title: effect.title, lead: "A payout can't be undone.", effect: { ...effect, reread }, fields: once.element },
    async (_, isOpen) => {
      const { id } = await once.send(terms);
      if (isOpen()) {
        location.hash = url`#/payouts/${id}`;
      }
      return `The run ${id} has started. It is under Payouts.`;
    },
  );
}

/** Asks for the terms, and then shows what they come to. */
export function startRun() {
  ask(
    {
      title: "Start a payout run",
      lead: "Every seller whose payable balance is above the minimum is paid all that they needn't keep, unless their payouts are held. A seller in a payout group is only paid by a run for it.",
      verb: "See the total",
      fields: [
        input("Currency", "currency", "USD"),
        input("Minimum", "minimum", "10"),
        input("Payout group (optional)", "group", "", false),
      ],
    },
    async (field, isOpen) => {
      const [currency, minimum] = [field("currency").toUpperCase(), field("minimum")];
      const terms = { currency, minimum: minorUnits(minimum, currency, 0), group: field("group") || undefined };
      const effect = await readRunEffect(terms);
      if (isOpen()) {
        confirmRun(terms, effect);
      }
    },
  );
}
