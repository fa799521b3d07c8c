// No failure is hidden, and nothing is done to a row or by a choice that the user didn't pick.

import assert from "node:assert/strict";
import { test } from "node:test";
import { agree, api, closed, holdUp, open, page, press, see, sell, simulate, visit } from "./browser.js";

/** @param {string | RegExp} text */
async function dismiss(text) {
  await page.locator(".toast.failed").filter({ hasText: text }).getByRole("button", { name: "Dismiss" }).click();
}

/** Shows once the page has read itself again. @type {(amount: number) => Promise<void>} */
async function addUnknownRow(amount) {
  await simulate("unknown-rows", { currency: "SGD", amount: amount * 100 });
  await page
    .getByRole("row", { name: new RegExp(`SGD\\s${amount}\\.00`) })
    .first()
    .waitFor();
}

export function failureTests() {
  test("a declined capture is told as a failure, of a checkout or of one leg", async () => {
    for (const opener of ["Capture", "Capture leg"]) {
      const id = `declined-${opener.length}`;
      await sell(id, { capture: "manual", payment_method: "tok_decline_capture" }, 0);
      await visit(`checkouts/${id}`);
      await press(opener);
      if (opener === "Capture leg") {
        await page.getByLabel("Amount in USD").fill("10");
      }
      await agree();
      await page
        .getByRole("dialog")
        .getByText(/The capture failed \(capture declined|The leg wasn't captured: it is declined/)
        .waitFor();
      await press("Close");
    }
  });

  test("a hold, a payout and a refund that fail behind a closed dialog say so on any page, until dismissed", async () => {
    await sell("unseen");
    for (const [place, opener, label] of /** @type {const} */ ([
      ["sellers", "Hold payouts", "Reason"],
      ["sellers", "Pay out USD", "Amount in USD"],
      ["checkouts", "Refund", "Amount in USD"],
    ])) {
      await visit(`${place}/unseen`);
      await press(opener);
      await page.getByLabel(label).fill("10");
      const heldUp = holdUp(/payout-holds\/hold-|console-.*wait/);
      await agree();
      const write = await heldUp;
      await press("Close");
      await open("Ledger");
      if (opener === "Refund") {
        await api("PUT", "/v1/checkouts/unseen/refunds/meanwhile?wait=60", { seller: "unseen", amount: 1 });
      } else if (opener === "Pay out USD") {
        await api("PUT", "/v1/sellers/unseen/payouts/meanwhile?wait=60", { currency: "USD", amount: 1 });
      }
      await (label === "Reason" ? write.abort() : write.continue());
    }
    await page.locator(".toast.failed").nth(2).waitFor();
    await dismiss(/Hold the payouts of unseen.*didn't answer/);
    await dismiss(/Pay out to unseen.*Nothing was paid: only \$9\.99 is left/);
    await dismiss(/Refund checkout unseen.*Nothing was paid/);
  });

  test("a refund that waited for the gateway, and is then declined, says so", async () => {
    await sell("waited", { payment_method: "tok_decline_refund" });
    await visit("checkouts/waited");
    await press("Refund");
    await page.getByLabel("Amount in USD").fill("3");
    const heldUp = holdUp(/console-.*wait/);
    await agree();
    const write = await heldUp;
    await write.continue({ url: write.request().url().replace("wait=5", "wait=0") });
    await see("saved, and waiting for the gateway");
    await open("Ledger");
    await dismiss(/Refund of \$3\.00 for waited.*Nothing was paid: declined/);
  });

  test("a run's preview that was closed doesn't come back", async () => {
    await visit("payouts");
    await press("Start a run");
    const heldUp = holdUp(/payout-run-preview/);
    await press("See the total");
    const preview = await heldUp;
    await press("Close");
    await open("Ledger");
    await Promise.all([page.waitForResponse(/payout-holds/), preview.continue()]);
    await page.waitForResponse(/trial-balance/);
    assert.equal(await page.getByRole("dialog").count(), 0);
  });

  test("the focus stays with its row as a list refreshes, and an unknown row's dialog starts on no choice", async () => {
    await visit("reconciliation");
    await addUnknownRow(71);
    await page
      .getByRole("row", { name: /SGD\s71\.00/ })
      .getByRole("button")
      .focus();
    await addUnknownRow(72);
    await page.keyboard.press("Enter");
    await page
      .getByRole("dialog")
      .getByText(/SGD\s71\.00/)
      .waitFor();

    const direction = page.getByLabel("What did it do at the gateway?");
    assert.equal(await direction.inputValue(), "");
    await page.getByLabel("Reason").fill("a reserve");
    await page.keyboard.press("Enter");
    assert.equal(await page.locator(".effect p").count(), 0);
    await direction.selectOption("in");
    await press("Review");
    await see(/The platform keeps SGD\s71\.00/);
    await press("Resolve");
    await closed();
  });

  test("the focus doesn't pass to the row or the button that takes another's place", async () => {
    await api("PUT", "/v1/sellers/unseen/payout-holds/a", { reason: "the first" });
    await api("PUT", "/v1/sellers/unseen/payout-holds/b", { reason: "the second" });
    await visit("sellers/unseen");
    const first = page.locator(".notice").first();
    const [, gone] = /the (first|second)/.exec(await first.innerText()) ?? [];
    await first.getByRole("button").focus();
    await api("DELETE", `/v1/sellers/unseen/payout-holds/${gone === "first" ? "a" : "b"}`);
    await page.getByText(`the ${gone}`).waitFor({ state: "detached" });
    await page.keyboard.press("Enter");
    assert.equal(await page.getByRole("dialog").count(), 0);
  });
}
