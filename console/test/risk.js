// A seller's reserve, and the ends of a debt.

import assert from "node:assert/strict";
import { test } from "node:test";
import { agree, api, closed, page, press, see, sell, until, visit } from "./browser.js";

export function riskTests() {
  test("risk: a reserve holds a share of each sale, and a debt is repaid and written off", async () => {
    await sell("before-reserve", { legs: [{ seller: "risky", amount: 1000 }] });
    await visit("sellers/risky");
    await press("Settings");
    await page.getByLabel("Percent held in reserve").fill("12.5");
    await page.getByLabel("Days held").fill("30");
    await page.getByLabel("Balance to keep in USD").fill("3");
    await page.getByLabel("Payout group").fill("new-sellers");
    await page.getByLabel("While in debt in another currency").selectOption("block");
    await press("Save the settings");
    await closed();
    await see("12.5% for 30");
    await see("Payouts are blocked");
    const { reserve, keep, payout_group } = await api("GET", "/v1/sellers/risky/settings");
    assert.deepEqual([reserve, keep, payout_group], [{ bps: 1250, hold_s: 30 * 86_400 }, { USD: 300 }, "new-sellers"]);
    await sell("after-reserve", { legs: [{ seller: "risky", amount: 1600 }] });
    await see("$2.00 in reserve");

    await api("PUT", "/v1/sellers/risky/adjustments/fine", {
      currency: "USD",
      amount: 3000,
      debit: "seller:risky:payable",
      credit: "platform:adjustments",
      reason: "a fine",
    });
    await see("This seller owes $6.00");
    for (const [verb, amount] of Object.entries({ "Record a repayment": "4", "Write off": "2" })) {
      await press(verb);
      await page.getByLabel("Amount in USD").fill(amount);
      await page.getByLabel("Reason").fill("as agreed");
      await agree();
      await closed();
    }
    await until("/v1/sellers/risky/balances", ({ balances }) => balances[0].payable === 0);
    await see("Debt written off");

    const schedule = { currency: "USD", group: "new-sellers", cron: "0 6 1 1 *", time_zone: "Europe/Paris" };
    await api("PUT", "/v1/payout-schedules/yearly", schedule);
    await visit("payouts");
    await page.getByRole("row", { name: /yearly for the group new-sellers.*0 6 1 1 \* Europe\/Paris/ }).waitFor();
  });
}
