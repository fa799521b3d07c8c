// Uses the console in Chromium, as a newcomer would. The tests run in order, on one cluster.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { approvalTests } from "./approvals.js";
import { approverTests } from "./approvers.js";
import { wholeTruthTests } from "./whole-truth.js";
import { riskTests } from "./risk.js";
import { backOfficeTests, plantBreaks } from "./back-office.js";
import { MARKUP, agree, api, base, key, open, page, press, see, sell, signIn, startWith, visit } from "./browser.js";
import { exactlyOnceTests } from "./exactly-once.js";
import { failureTests } from "./failures.js";
import { assertCountsAreUnknown, healthTests } from "./health.js";
import { onCallTests } from "./on-call.js";
import { staleTests } from "./stale.js";
import { statementTests } from "./statements.js";
import { remainderTests } from "./remainders.js";
import { reviewTests } from "./reviews.js";
import { sumTests } from "./sums.js";
import { trueWordsTests } from "./true-words.js";
import { waitTests } from "./waits.js";

startWith();

test("signing in takes a valid key, and so do the sandbox's controls", async () => {
  assert.equal((await fetch(`${base}/v1/sandbox`, { method: "PUT", body: '{"kill": "n2"}' })).status, 401);
  assert.match((await api("PUT", "/v1/sandbox", { weather: "hail" })).detail, /weather must be one of/);
  await page.goto(base);
  await signIn("wrong");
  await see("doesn't know that key");
  await signIn(key);
  await see("Debits equal credits");
});

test("one error at a quiet gateway is no alarm", async () => {
  await sell("stray", { payment_method: "tok_error" });
  await see("A stray call failed");
  assert.equal(await page.getByText(/degraded/i).count(), 0);
});

healthTests();

test("take a payment, refund some of it and pay the seller out", async () => {
  await plantBreaks();
  await open("Sandbox");
  await press("Make a checkout");
  await agree();
  await see("2 entries posted to the ledger");
  await press("Refund");
  await page.getByRole("combobox", { name: "Seller" }).selectOption("alder-books");
  await page.getByLabel("Amount in USD").fill("5.005");
  await press("Review");
  await see("is unclear");
  await page.getByLabel("Amount in USD").fill("25.99");
  await agree();
  await see("Refund paid for alder-books");
  await page.getByRole("link", { name: "copperleaf" }).first().click();
  await press("Pay out USD");
  await page.getByLabel("Amount in USD").fill("8");
  await agree();
  await see("Closing: $0.30");
  await open("Ledger");
  await see("Balanced");
});

test("release a seller's pending funds, find a debt and export the journal", async () => {
  const legs = [{ seller: "courier", amount: 1000, payable_on_release: true }];
  await api("PUT", "/v1/checkouts/parcel?wait=60", { shopper: "u", currency: "USD", payment_method: "tok", legs });
  await page.goto(`${base}/#/sellers/courier?show=pending`);
  await see("$10.00 pending");
  await page.getByRole("link", { name: "parcel" }).click();
  await see("Sellers' funds");
  await press("Release");
  await agree();
  await see("$10.00 is released");
  await api("PUT", "/v1/sellers/courier/payouts/all?wait=60", { currency: "USD", amount: 1000 });
  await api("PUT", "/v1/checkouts/parcel/refunds/r?wait=60", { seller: "courier", amount: 250 });
  await open("Sellers");
  await page.getByRole("link", { name: "In debt" }).click();
  await page.getByRole("row", { name: /courier.*\$2\.50/ }).waitFor();

  await open("Ledger");
  await press("Export the journal");
  await page.getByLabel("Last day").fill("2999-01-01");
  const [download] = await Promise.all([page.waitForEvent("download"), press("Download CSV")]);
  assert.match(readFileSync(await download.path(), "utf8"), /funds_released,.*,seller:courier:pending,1000,0/);
});

test("capture part of one leg, and cancel the other", async () => {
  const legs = ["shipper", "dropper"].map((seller) => ({ seller, amount: 1000 }));
  const order = { shopper: "u", currency: "USD", payment_method: "tok", capture: "manual", legs };
  await api("PUT", "/v1/checkouts/apart?wait=60&until=authorized", order);
  await page.goto(`${base}/#/checkouts/apart`);
  await page.getByRole("button", { name: "Capture leg" }).first().click();
  await page.getByLabel("Amount in USD").fill("4");
  await agree();
  await see("reduced from $10.00");
  await press("Cancel leg");
  await agree();
  await see("Release of the hold of $16.00");
});

test("a refund's dialog names its checkout, and leaves with it", async () => {
  await Promise.all([sell("a"), sell("b")]);
  await page.goto(`${base}/#/checkouts/a`);
  await page.goto(`${base}/#/checkouts/b`);
  await page.getByRole("link", { name: "b", exact: true }).first().waitFor();
  await press("Refund");
  await see("Refund checkout b");
  await page.goBack();
  await page.getByRole("dialog").waitFor({ state: "detached" });
});

test("a leg shows what is refunded, what waits for the gateway and what is left", async () => {
  await sell("partly");
  await api("PUT", "/v1/checkouts/partly/refunds/r?wait=60", { seller: "partly", amount: 300 });
  await page.goto(`${base}/#/checkouts/partly`);
  await see("$3.00 refunded");
  await api("PUT", "/v1/sandbox", { weather: "outage" });
  await api("PUT", "/v1/checkouts/partly/refunds/slow", { seller: "partly", amount: 200 });
  await see("$2.00 of refunds for partly is waiting for the gateway");
  await see("$5.00 left");
  await api("PUT", "/v1/sandbox", { weather: "healthy" });
  await see("$5.00 refunded");
});

test("users' text stays text, and amounts keep their currency's digits", async () => {
  const legs = [{ seller: "s", amount: 1250 }];
  await api("PUT", "/v1/checkouts/odd", { shopper: "u", currency: "IQD", payment_method: MARKUP, legs });
  await page.getByLabel("Checkout id").fill("odd");
  await page.keyboard.press("Enter");
  await see(MARKUP);
  await see(/IQD\s1\.250/);
  assert.equal(await page.locator(".page img").count(), 0);
});

test("find why a checkout is stuck, and re-drive it", async () => {
  await open("Sandbox");
  await press("Outage");
  await see("Answers nothing at all");
  await press("Make a checkout");
  await agree();
  await see("Checkout saved");
  await page.goto(`${base}/#/checkouts?show=stuck&for_s=0`);
  await see("Refunds and payouts");
  await page.getByRole("row").filter({ hasText: "The gateway isn't answering" }).getByRole("link").click();
  await see("Outcome unknown");
  await press("Re-drive now");
  await see("under the same keys");
  await api("PUT", "/v1/sandbox", { weather: "healthy" });
  await see("2 entries posted to the ledger");
});

test("pass a 3-D Secure challenge, and come back to the checkout", async () => {
  await open("Sandbox");
  await press("Make a checkout");
  await page.getByLabel("Card").selectOption("tok_3ds");
  await agree();
  await see("Waiting for the shopper");
  await page.getByRole("link", { name: "Open the challenge" }).click();
  await press("Pass");
  await see("2 entries posted to the ledger");
});

backOfficeTests();
exactlyOnceTests();
trueWordsTests();
sumTests();
statementTests();
remainderTests();
failureTests();
onCallTests();
reviewTests();
waitTests();
approvalTests();
riskTests();
approverTests();
wholeTruthTests();
staleTests();

test("kill a node and watch it come back", async () => {
  await open("Sandbox");
  await press("Kill");
  await see("These figures leave out n3");
  await press("Restart");
  await page.locator("[data-node=n3]").getByText("Serving").waitFor();
});

test("an admin key sees the gateways", async () => {
  await open("Gateways");
  await page.getByRole("heading", { name: "Gateways", level: 1 }).waitFor();
  await page.getByText("gateway-1").first().waitFor();
});

test("a read-only key sees every other page and is offered no action", async () => {
  await press("Sign out");
  await signIn((await api("POST", "/v1/keys", { name: "viewer", scope: "read-only" })).key);
  for (const name of ["Overview", "Checkouts", "Sellers", "Chargebacks", "Reconciliation", "Cluster", "Payouts"]) {
    await open(name);
    await page.getByRole("heading", { name, level: 1 }).waitFor();
  }
  assert.equal(await page.getByRole("button", { name: /Start a run|Hold/ }).count(), 0);
  assert.equal(await page.getByRole("link", { name: "Gateways" }).count(), 0);
});

test("a support key finds an order by its shopper, and gives back all of it", async () => {
  const legs = [{ seller: "told", amount: 700 }];
  const order = { shopper: "teller", currency: "USD", payment_method: "tok_hidden", metadata: { cart: MARKUP }, legs };
  await api("PUT", "/v1/checkouts/told?wait=60", order);
  await press("Sign out");
  await signIn((await api("POST", "/v1/keys", { name: "desk", scope: "support" })).key);
  await page.getByLabel("Checkout id").fill("teller");
  await page.keyboard.press("Enter");
  await page.getByRole("link", { name: "told" }).click();
  await see(MARKUP);
  await press("Give back all");
  await page.getByLabel("Reason").fill("never came");
  await agree();
  await see("$7.00 refunded");
  await page.getByRole("row").filter({ hasText: "never came" }).filter({ hasText: "desk" }).waitFor();
  assert.equal(await page.getByText("tok_hidden").count(), 0);
  assert.equal(await page.getByRole("link", { name: "Ledger" }).count(), 0);
  assert.equal(await page.getByRole("link", { name: /^Shard/ }).count(), 0);
  assert.equal(await page.locator('a[href^="#/sellers"]').count(), 0);
});

test("a support key is led to another node, and is told when it was revoked", async () => {
  await page.route("**/timeline", (route) => route.abort());
  await page.getByRole("button", { name: "Go on at n2" }).waitFor();
  await page.unroute("**/timeline");
  const revoked = await api("POST", "/v1/keys", { name: "gone", scope: "support" });
  await api("DELETE", "/v1/keys/gone");
  await press("Sign out");
  await signIn(revoked.key);
  await see("This key was revoked");
  await signIn(key);
});

test("the map stays when two of three nodes are dead, and when the third falls silent", async () => {
  await press("Sign out");
  await signIn(key);
  await api("PUT", "/v1/sandbox", { kill: "n2" });
  await api("PUT", "/v1/sandbox", { kill: "n3" });
  await open("Cluster");
  await see("The directory isn't answering");
  await page.getByRole("link", { name: "n2: down" }).waitFor();
  await assertCountsAreUnknown();
  await page.route("**/v1/cluster", (route) => route.abort());
  await visit("cluster?node=n1");
  await see("This is the map of");
  await page.getByRole("link", { name: "n3: down" }).waitFor();
});
