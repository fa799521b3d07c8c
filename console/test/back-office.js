// What a finance user and an operator do. Whatever takes seconds to show is started early, and looked at later.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { MARKUP, agree, api, open, page, press, see, sell, until, visit } from "./browser.js";

const LONG = "3f2b8c1e-7a45-4d09-b6e3-91c0aa52d7f4".padEnd(64, "w");
const SLOW = Array.from({ length: 55 }, (_, number) => `slow-${number}`);

/** @param {string | RegExp} name */
const row = (name) => page.getByRole("row", { name }).first();

/** The texts of the open list, page by page. @param {string} selector */
async function readPages(selector) {
  const pages = [];
  for (;;) {
    await page.locator(selector).first().or(page.locator(".empty").first()).first().waitFor();
    pages.push(await page.locator(selector).allInnerTexts());
    const next = page.getByRole("link", { name: "Next page" });
    if ((await next.count()) === 0) {
      return pages;
    }
    const shown = await page.locator(".pager").first().elementHandle();
    await next.click();
    await shown?.waitForElementState("hidden");
  }
}

/** Call it before any outage, which holds the feed's reader up. The breaks go into the rows of these sales. */
export async function plantBreaks() {
  for (let round = 0; round < 10; round++) {
    await api("POST", "/v1/sandbox/surprises", { kind: "breaks" });
  }
  await Promise.all(Array.from({ length: 40 }, (_, number) => sell(`crowd-${number}`)));
}

export function backOfficeTests() {
  test("breaks come newest first and in pages, and a resolution says who pays, before and after", async () => {
    const status = await until("/v1/reconciliation", (now) => now.open_breaks >= 30);
    await open("Reconciliation");
    await see("Not reconciled");
    const pages = await readPages("tbody td:first-child div.quiet");
    const times = pages.flat().map((text) => Date.parse(text.split(" · ")[1] ?? ""));
    assert.equal(pages[0]?.length, 25);
    assert.equal(new Set(pages.flat()).size, status.open_breaks);
    assert.deepEqual(
      times,
      times.toSorted((one, other) => other - one),
    );

    await open("Reconciliation");
    await row(/Duplicate.*crowd-/)
      .getByRole("button")
      .click();
    await page.getByLabel("Reason").fill(MARKUP);
    await page.getByLabel("Whose difference is it?").selectOption("write_off");
    await press("Review");
    await see("The platform keeps $10.00.");
    await page.getByLabel("Whose difference is it?").selectOption("seller");
    await press("Review");
    await see(/The seller crowd-\d+ is credited \$10\.00\./);
    await press("Resolve");
    await see("is resolved");
    await page.getByRole("link", { name: "All breaks" }).click();
    await row(/is credited \$10\.00\. Resolved by the key admin/)
      .getByText(MARKUP)
      .waitFor();
  });

  test("a chargeback and a returned payout are listed, newest first", async () => {
    await api("POST", "/v1/sandbox/surprises", { kind: "chargeback" });
    const [fact] = (await until("/v1/late-facts", (list) => list.late_facts.length === 1)).late_facts;
    await api("POST", "/v1/sandbox/surprises", { kind: "payout_return" });
    await until("/v1/late-facts", (list) => list.late_facts.length === 2);
    await open("Chargebacks");
    await row(/Payout returned/).waitFor();
    const [returned, charged] = await page.locator("tbody tr").allInnerTexts();
    assert.match(returned ?? "", /Payout returned/);
    assert.match(
      charged ?? "",
      new RegExp(`\\d\\.\\d\\d.*Chargeback.*${fact.seller}.*${fact.checkout}.*\\d:\\d\\d:`, "s"),
    );
    await row(/Chargeback/)
      .locator("a[href*=checkouts]")
      .click();
    await see(/\d charged back/);
  });

  test("the stuck and the sellers come in pages", async () => {
    // These stay pending for 30 s, and count as stuck after 10.
    await Promise.all(SLOW.map((id) => sell(id, { payment_method: "tok_slow_capture" }, 0)));
    await until(
      "/v1/stuck-checkouts?for_s=0&limit=100",
      ({ checkouts }) => JSON.stringify(checkouts).match(/gateway_pending/g)?.length === SLOW.length,
    );
    await visit("checkouts?show=stuck&for_s=0");
    const stuck = await readPages("tbody a[href*=slow-]");
    assert.equal(stuck.length, 2);
    assert.deepEqual(stuck.flat().sort(), SLOW.toSorted());
    await open("Sellers");
    await page.getByRole("heading", { name: "Sellers", level: 1 }).waitFor();
    const sellers = (await readPages("tbody a")).flat();
    assert.equal(sellers.filter((seller) => seller.startsWith("crowd-")).length, 40);
  });

  // No test may come between this and the last, whose checkouts are stuck for only 20 s.
  test("the overview counts the stuck", async () => {
    await open("Overview");
    await see(/55 checkouts.* are stuck/);
  });

  test("a download has the days in the fields, in dollars, and a backwards range keeps the page", async () => {
    await sell("books");
    await visit("sellers/books");
    await page.getByLabel("From").fill("2020-01-01");
    await page.getByLabel("To", { exact: true }).fill("2020-01-31");
    const [empty] = await Promise.all([page.waitForEvent("download"), press("Download CSV")]);
    assert.equal(empty.suggestedFilename(), "books-USD-2020-01-01-to-2020-01-31.csv");
    assert.doesNotMatch(readFileSync(await empty.path(), "utf8"), /sale/);
    await see("Nothing was posted");
    await page.getByLabel("To", { exact: true }).fill("2999-01-01");
    const [whole] = await Promise.all([page.waitForEvent("download"), press("Download CSV")]);
    assert.match(readFileSync(await whole.path(), "utf8"), /sale,.*,USD,10\.00,0\.00,0\.00,10\.00,10\.00,/);

    assert.match(readFileSync(await whole.path(), "utf8"), /^\ufeff[^\ufeff]+$/);

    await see("Closing: $10.00");
    await page.getByLabel("To", { exact: true }).fill("2019-01-01");
    await press("Apply");
    await page.locator("form").getByText("From is later than To").waitFor();
    await see("Payable in USD");
  });

  test("place holds on a seller and on all, see them on the seller's page, and release one", async () => {
    await sell("held", { currency: "CHF" });
    await open("Payouts");
    await press("Hold all payouts");
    await page.getByLabel("Reason").fill("an audit");
    await press("Place the hold");
    await see("All payouts are held");
    await visit("sellers/held");
    await see("an audit");
    await press("Release the hold");
    await press("Release the hold");
    await page.getByText("All payouts are held").waitFor({ state: "detached" });
    await press("Hold payouts");
    await page.getByLabel("Reason").fill(MARKUP);
    await press("Place the hold");
    await see(MARKUP);
    await press("Pay out CHF");
    await page.getByLabel("Amount in CHF").fill("0");
    await press("Review");
    await see(/The amount must be at least CHF\s0\.01/);
    await page.getByLabel("Amount in CHF").fill("1");
    await agree();
    await see("Nothing was paid: this seller's payouts are held");
    await press("Close");
  });

  test("a run shows its total first, then why it waits and whom it left out, and can be canceled", async () => {
    await sell("swiss", { currency: "CHF" });
    /** @param {RegExp} total */
    const start = async (total) => {
      await open("Payouts");
      await press("Start a run");
      await page.getByLabel("Currency").fill("chf");
      await page.getByLabel("Minimum").fill("0");
      await press("See the total");
      await see(total);
      await see(/CHF\s10\.00 stays unpaid/);
      await agree();
    };
    await api("POST", "/v1/intake/payouts/pause");
    await start(/Pay CHF\s10\.00 to 1 seller/);
    await see("Waits because new payouts are paused");
    await press("Cancel the run");
    await press("Cancel the run");
    await until("/v1/payout-runs", ({ runs }) => runs[0].status === "canceled");
    await api("POST", "/v1/intake/payouts/resume");

    await api("PUT", "/v1/sandbox", { weather: "outage" });
    await start(/Pay CHF\s10\.00 to 1 seller/);
    await see(/CHF\s10\.00 for 1 seller is at the gateway or waits for its turn/);
    const [{ id }] = (await api("GET", "/v1/payout-runs")).runs;
    await until(`/v1/payout-runs/${id}`, (run) => run.accounts > 0 && run.examined === run.accounts);
    await api("POST", "/v1/intake/payouts/pause");
    // A shard may yet have begun its part of the run just before the pause.
    await see(/(Starts no later part while|Waits because) new payouts are paused/);
    await api("POST", "/v1/intake/payouts/resume");
    await api("PUT", "/v1/sandbox", { weather: "healthy" });
    await row(/CHF\s10\.00 Held held/).waitFor();
  });

  test("long ids leave the amounts in view, on a laptop and on a phone, and a currency is named once", async () => {
    const legs = [{ seller: LONG, amount: 3604 }];
    await sell(LONG, { shopper: LONG, currency: "KWD", legs });
    await api("PUT", `/v1/checkouts/${LONG}/refunds/${LONG}?wait=60`, { seller: LONG, amount: 4 });
    for (const place of [`checkouts/${LONG}`, `sellers/${LONG}`, `checkouts?find=${LONG}`]) {
      await visit(place);
      await page
        .locator("td.number")
        .getByText(/KWD\s3\.604/)
        .first()
        .waitFor();
      assert.doesNotMatch(await page.locator("main").innerText(), /3\.604\s+KWD\s*(\n|Completed)/);
      for (const width of [375, 1280]) {
        await page.setViewportSize({ width, height: 720 });
        const overflow = await page
          .locator("html, .table")
          .evaluateAll((all) => all.map((each) => each.scrollWidth - each.clientWidth));
        assert.equal(Math.max(...overflow), 0, `${place} at ${width} px`);
      }
    }
  });
}
