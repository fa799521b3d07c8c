// The console beside a gateway that allows one capture for an order.

import assert from "node:assert/strict";
import { test } from "node:test";
import { askFor, openApproval } from "./approvers.js";
import { agree, api, base, key, page, press, review, see, sell, simulate, startWith, until, visit } from "./browser.js";

startWith("--stripe");

/** A hold of $20, $30 and $5. @param {string} id */
async function hold(id) {
  const legs = Object.entries({ a: 2000, b: 3000, c: 500 }).map(([seller, amount]) => ({ seller, amount }));
  const order = { shopper: "u", currency: "USD", payment_method: "tok_visa", capture: "manual", legs };
  await api("PUT", `/v1/checkouts/${id}?wait=60&until=authorized`, order);
  await visit(`checkouts/${id}`);
}

/** @type {(seller: string, action: string) => Promise<void>} */
const decide = (seller, action) =>
  page
    .getByRole("row", { name: new RegExp(`^${seller} Pending`) })
    .getByRole("button", { name: action })
    .click();

/** @type {(seller: string, amount: string) => Promise<void>} */
async function reviewCapture(seller, amount) {
  await decide(seller, "Capture leg");
  await page.getByLabel("Amount in USD").fill(amount);
  await review();
}

/** @param {string} id */
const captureOf = async (id) =>
  (await until(`/v1/checkouts/${id}/timeline`, ({ status }) => status === "completed")).operations[1];

test("stripe: sign in", async () => {
  await page.goto(`${base}/#key=${key}`);
  await see("Debits equal credits");
});

test("stripe: captures of legs charge nothing yet, and the cancel of the last says that it charges them", async () => {
  await hold("shipped");
  for (const [seller, amount] of Object.entries({ a: "20", b: "30" })) {
    await reviewCapture(seller, amount);
    await see("is saved for the order's one capture. Nothing is charged until the last leg");
    await agree();
    await see(`The leg of ${seller} is saved for the capture`);
  }
  await see("$50.00 waits for the last leg");
  await decide("c", "Cancel leg");
  await press("Cancel $5.00, and capture $50.00");
  await see("The leg of c is canceled. The order is captured for $50.00");
  assert.equal((await captureOf("shipped")).amount, 5000);
});

test("stripe: the last capture states the whole charge, and none is sent on an outdated one", async () => {
  await hold("raced");
  await api("POST", "/v1/checkouts/raced/legs/a/capture", { amount: 1500 });
  await reviewCapture("b", "30");
  await api("POST", "/v1/checkouts/raced/legs/c/cancel");
  await agree();
  await see("another leg has been decided meanwhile");
  await press("Close");
  await reviewCapture("b", "30");
  await press("Capture $45.00");
  await see("The order is captured for $45.00");
  assert.equal((await captureOf("raced")).amount, 4500);
});

test("stripe: a capture that fails afterwards fails all of its legs", async () => {
  const legs = ["x", "y"].map((seller) => ({ seller, amount: 1000 }));
  await sell("bounced", { shopper: "bouncer", payment_method: "tok_visa", legs });
  await simulate("failures", { operation: (await captureOf("bounced")).gateway_operation });
  await visit("checkouts/bounced");
  await page.getByRole("heading", { name: /\$0\.00.*Failed later/ }).waitFor();
  assert.equal(await page.getByRole("row", { name: /Failed later.*None/ }).count(), 2);
  await visit("checkouts?find=bouncer");
  await page.getByRole("row", { name: /\$0\.00.*Failed later bounced/ }).waitFor();
});

test("stripe: the approver of a chargeback's new shares reads them beside the present ones", async () => {
  await sell("shared", { payment_method: "tok_visa", legs: ["p", "q"].map((seller) => ({ seller, amount: 1000 })) });
  await simulate("chargebacks", { operation: (await captureOf("shared")).gateway_operation, amount: 800 });
  const { late_facts } = await until("/v1/late-facts?order=newest&type=chargeback", (list) => list.late_facts.length);
  const path = `/v1/late-facts/${late_facts[0].id}/shares`;
  const limited = await api("POST", "/v1/keys", { name: "divider", scope: "adjustments", daily_amount: { USD: 1 } });
  const legs = Object.entries({ p: 700, q: 100 }).map(([seller, amount]) => ({ seller, amount }));
  await askFor(limited.key, path, { legs });
  await openApproval(/Division of a chargeback/);
  await see("is divided anew: p $7.00, q $1.00. It is now: p $4.00, q $4.00");
  await press("Approve $8.00");
  await see("The request is approved and made");
  assert.deepEqual((await api("GET", path)).legs, legs);
});

test("stripe: the sandbox offers only cards that do what they say", async () => {
  await visit("sandbox");
  await press("Make a checkout");
  await page.getByLabel("Card").selectOption({ label: "The capture is declined" });
  assert.equal(await page.getByRole("option", { name: /second capture|stay pending/ }).count(), 0);
  await agree();
  await see("Capture declined");
});
