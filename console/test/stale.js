// What changes while a dialog is open, and what an approver must be told.

import assert from "node:assert/strict";
import { test } from "node:test";
import { askFor, currency, enter, limitedKey, openApproval, payable } from "./approvers.js";
import { agree, api, base, closed, page, press, review, see, sell, simulate, until, visit } from "./browser.js";
import { chargeBack } from "./whole-truth.js";

/** A sale of $1,000, of which a gift card pays half. @param {string} id */
const sellFunded = (id) =>
  sell(id, { currency, legs: [{ seller: id, amount: 100_000, funding: [{ source: "gift", amount: 50_000 }] }] });

/** @param {string} id */
const refundsOf = async (id) => (await api("GET", `/v1/checkouts/${id}/refunds`)).refunds;

/** @param {RegExp} calls */
const lose = (calls) => page.route(calls, (route) => route.abort(), { times: 1 });

/** @type {(seller: string, amount: number) => Promise<string>} */
async function disputed(seller, amount) {
  await sell(seller, { currency, legs: [{ seller, amount: 1000, fee: 100 }] });
  await chargeBack(seller, amount);
  return (await until(`/v1/late-facts?order=newest&seller=${seller}`, (list) => list.late_facts.length)).late_facts[0]
    .id;
}

export function staleTests() {
  test("stale: a run's approver is warned as its starter is, also of what comes while the dialog is open", async () => {
    const legs = [{ seller: "uncovered", amount: 9000, funding: [{ source: "gift", amount: 8000 }] }];
    await sell("uncovered", { currency: "ZAR", legs });
    const runner = await limitedKey("runner", "payouts");
    const approval = await askFor(runner, "/v1/payout-runs/short", { currency: "ZAR", minimum: 0 });
    await openApproval(/payout-runs\/short/);
    await see(/ZAR\s80\.00 must be paid in first/);
    await sell("uncovered-too", { currency: "ZAR" });
    await agree();
    await see(/Nothing was sent, since by now ZAR\s100\.00 is what the balances/);
    await api("PUT", "/v1/payout-holds/stale", { reason: "an audit" });
    await agree();
    await see("All payouts are held");
    await press("Close");
    assert.equal((await api("POST", `/v1/approvals/${approval}/reject`)).status, "rejected");
    await api("DELETE", "/v1/payout-holds/stale");
  });

  test("stale: a payout's approver is told that it would overdraw the gateway, or fail", async () => {
    const legs = [{ seller: "couponed", amount: 9000, funding: [{ source: "gift", amount: 8000 }] }];
    await sell("couponed", { currency: "ZAR", legs });
    const clerk = await limitedKey("overdrawer", "payouts");
    const approval = await askFor(clerk, "/v1/sellers/couponed/payouts/all", { currency: "ZAR", amount: 9000 });
    await openApproval(/Payout for couponed/);
    await see("This payout overdraws the gateway");
    await api("PUT", "/v1/checkouts/couponed/refunds/r?wait=60", { seller: "couponed", amount: 900 });
    await until("/v1/sellers/couponed/balances", ({ balances }) => balances[0].payable === 8100);
    await agree();
    await see(/Nothing was sent, since by now it is asked for, but only ZAR\s81\.00 is left/);
    await press("Close");
    assert.equal((await api("POST", `/v1/approvals/${approval}/reject`)).status, "rejected");
  });

  test("stale: an approved refund is divided as its approver last read", async () => {
    await sellFunded("halved");
    const body = { seller: "halved", amount: 40_000, platform_share: 200 };
    await askFor(await limitedKey("halver", "support"), "/v1/checkouts/halved/refunds/r", body);
    await openApproval(/Refund of halved/);
    await see("the card NZ$200.00, gift NZ$200.00");
    await chargeBack("halved", 50_000);
    await agree();
    await see("Nothing was sent, since by now it goes back to gift, and nothing to the card");
    assert.deepEqual(await refundsOf("halved"), []);
    await agree();
    await see("Refund of NZ$400.00 for halved (gift NZ$400.00): succeeded");
    assert.equal((await refundsOf("halved"))[0].card_amount, 0);
  });

  test("stale: a refund that was lost on its way isn't sent again with other shares", async () => {
    await sellFunded("relost");
    await visit("checkouts/relost");
    await enter("Refund", "400");
    await lose(/refunds\/console-.*wait/);
    await agree();
    await see("This refund may have gone through");
    await chargeBack("relost", 50_000);
    await agree();
    await see("Nothing was sent, since by now it goes back to gift");
    assert.deepEqual(await refundsOf("relost"), []);
    await press("Close");
  });

  test("stale: a release isn't sent at its old amount after a dispute is won", async () => {
    await sell("rewon", { currency, legs: [{ seller: "rewon", amount: 100_000, payable_on_release: true }] });
    const funds = "/v1/checkouts/rewon/legs/rewon/funds";
    const operation = await chargeBack("rewon", 90_000);
    await until(funds, ({ amount }) => amount === 10_000);
    await visit("checkouts/rewon");
    await press("Release");
    await see("Release NZ$100.00 to rewon");
    await simulate("chargeback-reversals", { operation });
    await until(funds, ({ amount }) => amount === 100_000);
    await press("Release NZ$100.00");
    await see("Nothing was sent, since by now NZ$1,000.00 leaves the pending funds");
    await see("Release NZ$1,000.00 to rewon");
    assert.equal(await payable("rewon"), 0);
    await press("Release NZ$1,000.00");
    await see("NZ$1,000.00 is released");
    assert.equal(await payable("rewon"), 100_000);
  });

  test("stale: a lost payout isn't sent again under an id that awaits approval", async () => {
    await sell("crossed", { currency, legs: [{ seller: "crossed", amount: 100_000 }] });
    const path = `/v1/sellers/crossed/payouts/console-${(await api("GET", "/v1/session")).history}-1`;
    await visit("sellers/crossed");
    await enter("Pay out NZD", "5");
    await lose(/payouts\/console-.*wait/);
    await agree();
    await see("This payout may have gone through");
    const approval = await askFor(await limitedKey("crosser", "payouts"), path, { currency, amount: 80_000 });
    await agree();
    await see("one of the key crosser now awaits approval under its id");
    assert.equal(await payable("crossed"), 100_000);

    await press("Close");
    await enter("Pay out NZD", "5");
    await review();
    await see("An earlier payout of NZ$5.00 got no answer, and may still arrive");
    await press("Close");
    assert.equal((await api("POST", `/v1/approvals/${approval}/approve`)).status, "completed");
    assert.equal(await payable("crossed"), 20_000);
  });

  test("stale: the approver of a take-over reads who is credited, and for what", async () => {
    const path = `/v1/late-facts/${await disputed("relieved", 600)}/allocation`;
    await askFor(await limitedKey("reliever", "adjustments"), path, { fee: 50, platform_share: 150 });
    await openApproval(/Take-over of a chargeback/);
    await see("is credited to relieved, for the chargeback of NZ$6.00 on relieved. NZ$0.50 of the fee goes back");
    await press("Approve NZ$2.00");
    await closed();
    assert.equal(await payable("relieved"), 500);
  });

  test("stale: the approvers of a remittance and of a break's resolution read what is booked", async () => {
    const booker = await limitedKey("booker", "adjustments");
    await sell("taxed", { currency, legs: [{ seller: "taxed", amount: 1000, tax: 300 }] });
    await askFor(booker, "/v1/tax-remittances/approved", { currency, amount: 300 });
    await openApproval(/Tax remittance/);
    await see("of the collected tax is booked as paid to the authority");
    await press("Approve NZ$3.00");
    await closed();

    await simulate("unknown-rows", { currency, amount: 250 });
    /** @param {{breaks: {id: string, gateway?: {currency: string}}[]}} list */
    const own = ({ breaks }) => breaks.find(({ gateway }) => gateway?.currency === currency);
    const path = `/v1/reconciliation/breaks/${own(await until("/v1/reconciliation/breaks", (list) => !!own(list)))?.id}`;
    const body = { resolution: "write_off", note: "a gift", direction: "out" };
    await api("POST", `${path}/resolve`, body, { authorization: `Bearer ${booker}` });
    await openApproval(/Resolution of a break/);
    await see("The platform writes off NZ$2.50");
    await press("Approve NZ$2.50");
    await closed();
    assert.deepEqual((await api("GET", path)).surplus, [{ currency, amount: -250 }]);
  });

  test("stale: a refusal of settings names none of the API's fields", async () => {
    await visit(`sellers/worded?currency=${currency}`);
    await press("Settings");
    await page.getByLabel("Payout group").fill("a b");
    await press("Save the settings");
    await see("The payout group must be 1 to 64 characters");
    await page.getByLabel("Payout group").fill("");
    await page.getByLabel("Days held").fill("733");
    await press("Save the settings");
    await see("A reserve can be held for up to 732 days");
    await page.getByLabel("Days held").fill("7");
    await api("PUT", "/v1/sellers/worded/settings", { payout_group: "late", if_version: 0 });
    await press("Save the settings");
    await see("The settings have been changed; close this and look again");
    await press("Close");
  });

  test("stale: an attempt whose challenge was given up is abandoned, in the API too", async () => {
    const retry_until = new Date(Date.now() + 3_600_000);
    await sell("left", { payment_method: "tok_3ds", three_d_secure: { return_url: base }, retry_until });
    const { attempts } = await api("POST", "/v1/checkouts/left/cancel?wait=60");
    assert.equal(attempts[0].status, "abandoned");
    await visit("checkouts/left");
    await page.getByRole("row", { name: /^1 Abandoned tok_3ds/ }).waitFor();
  });
}
