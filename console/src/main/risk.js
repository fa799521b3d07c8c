// A seller's reserve and payout settings, and the ends of a debt.

/** @import { Field } from "./dialog.js" */
/** @import { Balance, Entry, Settings, Transfer } from "./types.js" */
import { may } from "./actions.js";
import { atMost, minorUnits, spelledOut } from "./amounts.js";
import { call, getIfUpgraded, url } from "./api.js";
import { ask, choice, input } from "./dialog.js";
import { digitsOf, duration, money } from "./format.js";
import { Once } from "./once.js";
import { button, facts, notice, section } from "./parts.js";

const DAY_S = 86_400;

/** There are none before the cluster's upgrade. @type {(seller: string) => Promise<Settings | undefined>} */
export const readSettings = (seller) => getIfUpgraded(url`/v1/sellers/${seller}/settings`);

/** @type {(field: Field, name: string, factor: number) => number} */
function scaled(field, name, factor) {
  if (!/^[0-9]*(\.[0-9]+)?$/.test(field(name))) {
    throw new Error(`the ${name} must be a number such as 10 or 2.5`);
  }
  return Math.round(Number(field(name)) * factor);
}

/** @type {(settings: Settings, currency: string) => void} */
function change({ seller, version, reserve, keep, payout_group, block_if_in_debt }, currency) {
  const digits = digitsOf(currency);
  ask(
    {
      title: `Settings of ${seller}`,
      lead: "A new number of days also holds for what is in the reserve now. With none, all of it is released.",
      verb: "Save the settings",
      fields: [
        input("Percent held in reserve", "percent", reserve && String(reserve.bps / 100), false),
        input("Days held", "days", reserve && String(reserve.hold_s / DAY_S), false),
        input(`Balance to keep in ${currency}`, "keep", ((keep[currency] ?? 0) / 10 ** digits).toFixed(digits)),
        input("Payout group", "group", payout_group, false),
        choice(
          "While in debt in another currency",
          "debt",
          [
            ["pay", "Pay out as usual"],
            ["block", "Block payouts"],
          ],
          block_if_in_debt ? "block" : "pay",
        ),
      ],
    },
    async (field) => {
      const [bps, hold_s] = [scaled(field, "percent", 100), scaled(field, "days", DAY_S)];
      if (bps > 10_000 || (bps > 0 && hold_s === 0)) {
        throw new Error("a reserve holds at most 100 percent, and needs a number of days");
      }
      const kept = { ...keep, [currency]: minorUnits(field("keep"), currency, 0) };
      await call("PUT", url`/v1/sellers/${seller}/settings`, {
        reserve: bps > 0 || hold_s > 0 ? { bps, hold_s } : undefined,
        keep: Object.fromEntries(Object.entries(kept).filter(([, amount]) => amount > 0)),
        payout_group: field("group") || undefined,
        block_if_in_debt: field("debt") === "block",
        if_version: version,
      });
      return "The settings are saved.";
    },
  );
}

/** @type {(settings: Settings | undefined, currency: string) => Element | false} */
export const settingsButton = (settings, currency) =>
  settings !== undefined && may("payouts") && button("Settings", () => change(settings, currency));

/** @param {Partial<Settings>} settings */
export const settingsFacts = ({ reserve, keep = {}, payout_group, block_if_in_debt }) =>
  facts({
    Reserve: reserve ? `${reserve.bps / 100}% for ${duration(reserve.hold_s * 1000)}` : "None",
    "Payouts leave": Object.entries(keep)
      .map(([currency, amount]) => money(amount, currency))
      .join(", "),
    "Payout group": payout_group,
    "While in debt": block_if_in_debt && "Payouts are blocked",
  });

/** @param {Settings} [settings] */
export const settingsSection = (settings) =>
  settings !== undefined && settings.version > 0 && section("Risk settings", null, settingsFacts(settings));

const ENDS = [
  { noun: "repayment", verb: "Record a repayment", text: "has reached the platform's bank from the seller." },
  { noun: "write-off", verb: "Write off", text: "becomes the platform's loss." },
];

/** @type {(entry: Entry) => Transfer} */
const settlementIn = ({ repayment, write_off, currency, postings, posted_at }) => ({
  id: repayment ?? write_off ?? "",
  status: "posted",
  currency,
  amount: postings.reduce((all, { debit }) => all + debit, 0),
  created_at: posted_at,
});

/** @type {(seller: string, currency: string, owed: bigint, end: (typeof ENDS)[number]) => void} */
function settle(seller, currency, owed, { noun, verb, text }) {
  const list = url`/v1/sellers/${seller}/${noun}s`;
  const once = new Once(noun, list, (saved) => `of ${money(saved.amount, saved.currency)}`, { ofEntry: settlementIn });
  /** @param {Field} field */
  const amountIn = (field) => atMost(minorUnits(field("amount"), currency), owed, currency);
  ask(
    {
      title: `The debt of ${seller}`,
      lead: `${money(owed, currency)} is owed.`,
      fields: [once.element, input(`Amount in ${currency}`, "amount"), input("Reason", "reason")],
      effect: (field) => ({
        sum: spelledOut(amountIn(field), currency),
        text,
        verb: `${verb}: ${money(amountIn(field), currency)}`,
      }),
    },
    async (field) => {
      const saved = await once.send({ currency, amount: amountIn(field), reason: field("reason") });
      return `The debt is lower by ${money(saved.amount, saved.currency)}.`;
    },
  );
}

/** @type {(seller: string, balances: (Balance & {currency: string})[]) => Element[]} */
export const debtNotices = (seller, balances) =>
  balances
    .filter(({ payable }) => payable < 0 && may("adjustments"))
    .map(({ currency, payable }) =>
      notice(
        "warn",
        `This seller owes ${money(-BigInt(payable), currency)}`,
        "Later sales repay it first.",
        ENDS.map((end) => button(end.verb, () => settle(seller, currency, -BigInt(payable), end))),
      ),
    );
