// What an approver is told, and requests that share a list with one that awaits approval.

import assert from "node:assert/strict";
import { test } from "node:test";
import { agree, api, become, closed, key, page, press, review, see, sell, until, visit } from "./browser.js";

export const currency = "NZD";
const limits = { daily_amount: { NZD: 500_000 }, approval_above: { NZD: 100 } };

/** @type {(name: string, scope: string) => Promise<string>} */
export const limitedKey = async (name, scope) => (await api("POST", "/v1/keys", { name, scope, ...limits })).key;

/** @type {(secret: string, path: string, body: object) => Promise<string>} */
export async function askFor(secret, path, body) {
  const { code, approval } = await api("PUT", path, body, { authorization: `Bearer ${secret}` });
  assert.equal(code, "awaiting_approval");
  return approval;
}

/** @param {RegExp} name */
export async function openApproval(name) {
  await visit("approvals");
  await page.getByRole("row", { name }).getByRole("button", { name: "Approve" }).click();
}

/** @type {(opener: string, amount: string, reason?: string) => Promise<void>} */
export async function enter(opener, amount, reason) {
  await press(opener);
  await page.getByLabel(`Amount in ${currency}`).fill(amount);
  if (reason) {
    await page.getByLabel("Reason").fill(reason);
  }
}

/** @param {string} seller */
export const payable = async (seller) => (await api("GET", `/v1/sellers/${seller}/balances`)).balances[0].payable;

/** @param {string} seller */
const fine = (seller) =>
  api("PUT", `/v1/sellers/${seller}/adjustments/fine`, {
    currency,
    amount: 2000,
    debit: `seller:${seller}:payable`,
    credit: "platform:adjustments",
    reason: "a fine",
  });

export function approverTests() {
  test("approver: a refund shows all that goes back, beside the platform's share", async () => {
    await sell("goodwill", { currency, legs: [{ seller: "goodwill", amount: 90_000 }] });
    const body = { seller: "goodwill", amount: 90_000, platform_share: 500 };
    await askFor(await limitedKey("kind", "support"), "/v1/checkouts/goodwill/refunds/r", body);
    await openApproval(/NZ\$900\.00.*Refund of goodwill for goodwill/);
    await see("The platform bears NZ$5.00 of it");
    const table = page.locator(".table");
    assert.ok(await table.evaluate((each) => each.scrollWidth <= each.clientWidth), "the buttons are in view");
    await press("Approve NZ$900.00");
    await see("Refund of NZ$900.00 for goodwill: succeeded");
    assert.equal((await api("GET", "/v1/checkouts/goodwill")).refunded, 90_000);
    await visit("audit?key=kind");
    await page.getByRole("row", { name: /Approval requested Refund.*goodwill.*NZ\$900\.00/ }).waitFor();
  });

  test("approver: a payout that is approved and fails is said to have failed", async () => {
    await sell("held-since", { currency });
    await askFor(await limitedKey("payer", "payouts"), "/v1/sellers/held-since/payouts/p", { currency, amount: 800 });
    await api("PUT", "/v1/sellers/held-since/payout-holds/h", { reason: "a check" });
    await openApproval(/held-since/);
    await press("Approve NZ$8.00");
    await see("It was approved, but nothing was paid: this seller's payouts are held");
    await see("The payout would fail");
    await press("Close");
    assert.equal(await payable("held-since"), 1000);
  });

  test("approver: a request whose id another has taken isn't approved", async () => {
    await sell("taken", { currency });
    const [path, body] = ["/v1/sellers/taken/payouts/p", { currency, amount: 400 }];
    const approval = await askFor(await limitedKey("second", "payouts"), path, body);
    await api("PUT", `${path}?wait=60`, body);
    await openApproval(/taken/);
    await agree();
    await see("another request has taken this one's id");
    await press("Close");
    assert.equal((await api("POST", `/v1/approvals/${approval}/reject`)).status, "rejected");
  });

  for (const { noun, opener } of [
    { noun: "repayment", opener: "Record a repayment" },
    { noun: "write-off", opener: "Write off" },
  ]) {
    test(`approver: a ${noun} whose answer is lost is shown, and isn't booked again`, async () => {
      await sell(noun, { currency });
      await fine(noun);
      await visit(`sellers/${noun}`);
      await page.route(/\/console-/, (route) =>
        route.request().method() === "PUT" ? route.fetch().then(() => route.abort()) : route.continue(),
      );
      await enter(opener, "3", "by wire");
      await agree();
      await see("didn't answer");
      await page.unrouteAll();
      await page.reload();
      await enter(opener, "3", "by wire");
      await agree();
      await see(`tick the box if you mean another ${noun}`);
      await see(`An earlier ${noun} of NZ$3.00 was made`);
      assert.equal(await payable(noun), -700);
      await page.getByLabel(`This is another ${noun}`).check();
      await agree();
      await see("The debt is lower by NZ$3.00");
      assert.equal(await payable(noun), -400);
      await page.getByRole("cell", { name: "by wire" }).first().waitFor();
    });
  }

  test("approver: a repayment that awaits approval is shown, and isn't asked for again", async () => {
    await sell("owing", { currency });
    await fine("owing");
    await become(await limitedKey("clerk", "adjustments"));
    await visit("sellers/owing");
    await enter("Record a repayment", "3", "by wire");
    await agree();
    await see("This is above the key's threshold");
    await enter("Record a repayment", "3", "by wire");
    await agree();
    await see("tick the box if you mean another repayment");
    await see("An earlier repayment of NZ$3.00 awaits approval");
    await press("Close");
    await become(key);
    await openApproval(/owing/);
    await agree();
    await see("Nothing awaits approval");
    assert.equal(await payable("owing"), -700);
  });

  test("approver: payouts beside two that await approval get ids of their own, and are found beyond a gap", async () => {
    await sell("busy", { currency, legs: [{ seller: "busy", amount: 5000 }] });
    /** @type {(amount: string, isAnother: boolean) => Promise<void>} */
    const pay = async (amount, isAnother) => {
      await enter("Pay out NZD", amount);
      await (isAnother ? page.getByLabel("This is another payout").check() : undefined);
      await agree();
    };
    await become(await limitedKey("asker", "payouts"));
    await visit("sellers/busy");
    await pay("8", false);
    await closed();
    await pay("9", true);
    await closed();
    await become(key);
    await visit("sellers/busy");
    await page.route(/payouts\/console-.*wait/, (route) => route.fetch().then(() => route.abort()), { times: 1 });
    await pay("8", true);
    await see("This payout may have gone through");

    const [first, second] = (await api("GET", "/v1/approvals")).approvals;
    await api("POST", `/v1/approvals/${second.id}/reject`);
    await api("POST", `/v1/approvals/${first.id}/approve`);
    await until("/v1/sellers/busy/balances", ({ balances }) => balances[0].payable === 3400);
    await page.evaluate(() => localStorage.clear());
    await page.reload();
    await enter("Pay out NZD", "8");
    await review();
    await see(/It is console-\w+-3,/);
    await see(/It is console-\w+-1,/);
    await press("Close");
  });
}
