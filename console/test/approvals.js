// A limited key's request waits until another key approves it.

import assert from "node:assert/strict";
import { test } from "node:test";
import { agree, api, become, closed, key, page, press, see, sell, until, visit } from "./browser.js";

async function askForPayout() {
  await visit("sellers/watched");
  await press("Pay out USD");
  await page.getByLabel("Amount in USD").fill("8");
  await agree();
  await closed();
}

export function approvalTests() {
  test("approvals: a large payout waits, can be withdrawn and asked for again, and is paid once approved", async () => {
    await sell("for-approval", { legs: [{ seller: "watched", amount: 1000 }] });
    const limits = { daily_amount: { USD: 5000 }, approval_above: { USD: 500 } };
    await become((await api("POST", "/v1/keys", { name: "treasurer", scope: "payouts", ...limits })).key);
    await askForPayout();
    await see("does nothing until another key approves it");
    await visit("approvals");
    await page.getByRole("row", { name: /\$8\.00.*watched.*treasurer/ }).waitFor();
    assert.equal(await page.getByRole("button", { name: "Approve" }).count(), 0);
    await press("Withdraw");
    await press("Withdraw it");
    await see("Nothing awaits approval");
    await askForPayout();
    await see("now awaits approval again");
    assert.deepEqual((await api("GET", "/v1/sellers/watched/payouts")).payouts, []);

    await become(key);
    await visit("approvals");
    await press("Approve");
    await press("Approve $8.00");
    await see("Nothing awaits approval");
    const { payouts } = await until("/v1/sellers/watched/payouts", (list) => list.payouts?.[0]?.status === "paid");
    assert.deepEqual([payouts.length, payouts[0].key, payouts[0].approved_by], [1, "treasurer", "admin"]);
    await visit("audit?key=treasurer");
    await see("approved by admin");
  });
}
