// A dialog's review names those who really get the money, and passes nothing that the cluster would refuse.

import assert from "node:assert/strict";
import { test } from "node:test";
import { agree, api, closed, page, press, see, sell, simulate, until, visit } from "./browser.js";
import { firstCaptureOf, review } from "./remainders.js";

const currency = "MXN";

/** @param {number} amount */
const gifts = (amount) => [{ source: "gifts", amount }];

/** The text of a refund's review. @type {(checkout: string, seller: string, amount: string) => Promise<string>} */
async function reviewRefund(checkout, seller, amount) {
  await visit(`checkouts/${checkout}`);
  await page.locator(".heading").getByText(checkout, { exact: true }).waitFor();
  await press("Refund");
  await page.getByRole("combobox", { name: "Seller" }).selectOption(seller);
  await page.getByLabel(`Amount in ${currency}`).fill(amount);
  await press("Review");
  const text = await page.locator(".effect p").innerText();
  await press("Close");
  return text;
}

/** @type {(id: string, amount: number) => Promise<void>} */
async function chargeBack(id, amount) {
  await simulate("chargebacks", { operation: await firstCaptureOf(id), amount });
  await until(`/v1/checkouts/${id}`, ({ charged_back }) => charged_back === amount);
}

export function reviewTests() {
  test("review: a refund names only those who get money, with its own amounts", async () => {
    await sell("peso-cover", { currency, legs: [{ seller: "cover", amount: 50_000 }] });
    const legs = [
      { seller: "mixed", amount: 1000, funding: gifts(400) },
      { seller: "carded", amount: 1000 },
      { seller: "gifted", amount: 1000, funding: gifts(1000) },
    ];
    await sell("tenders", { currency, legs });
    assert.equal(await reviewRefund("tenders", "mixed", "5"), "is divided: the card MX$3.00, gifts MX$2.00.");
    assert.match(await reviewRefund("tenders", "carded", "5"), /^goes back to the shopper/);
    assert.equal(await reviewRefund("tenders", "gifted", "5"), "goes back to gifts, and nothing to the card.");

    for (const seller of ["mixed", "gifted"]) {
      await api("PUT", `/v1/checkouts/tenders/refunds/${seller}?wait=60`, { seller, amount: 1000 });
    }
    await press("Give back all");
    assert.equal(await page.locator(".effect p").innerText(), "goes back to the shopper.");
    await page.getByRole("button", { name: "Give back MX$10.00" }).waitFor();
    await press("Close");
  });

  test("review: a leg that was captured by itself promises its charged-back card nothing", async () => {
    const legs = [{ seller: "alone", amount: 1000, funding: gifts(400) }];
    await sell("alone", { currency, legs, capture: "manual" }, 0);
    await api("POST", "/v1/checkouts/alone/legs/alone/capture?wait=60");
    await chargeBack("alone", 600);
    assert.equal(await reviewRefund("alone", "alone", "3"), "goes back to gifts, and nothing to the card.");
  });

  test("review: a payout, a returned fee or a take-over beyond its limit isn't offered", async () => {
    await sell("limits", { currency, legs: [{ seller: "limits", amount: 1000, fee: 100, tax: 50 }] });
    await visit("sellers/limits");
    await review(`Pay out ${currency}`, `Amount in ${currency}`, "8.51", /only MX\$8\.50 is left/);

    await visit("checkouts/limits");
    for (const [label, amount, error] of /** @type {const} */ ([
      ["Fee to give back", "1.01", "The fee is too large: only MX$1.00 is left"],
      ["Tax to give back", "0.51", "The tax is too large: only MX$0.50 is left"],
      ["Borne by the platform", "5.01", "come to more than MX$5.00"],
    ])) {
      await press("Refund");
      await page.getByLabel(`Amount in ${currency}`).fill("5");
      await page.getByLabel(label).fill(amount);
      await press("Review");
      await see(error);
      await press("Close");
    }

    await chargeBack("limits", 1000);
    await visit("chargebacks?seller=limits");
    await review("Take over", "Fee to give back", "1.01", /only MX\$1\.00 is left/);
    await review("Take over", "Fee to give back", "", /at least one amount/);
  });

  test("review: a take-over whose answer is lost is made once, and says so", async () => {
    await sell("twice", { currency });
    await chargeBack("twice", 1000);
    await visit("chargebacks?seller=twice");
    await page.getByRole("row", { name: /twice/ }).getByRole("button", { name: "Take over" }).click();
    await page.getByLabel("Borne by the platform").fill("4");
    await page.route(/allocation$/, (route) =>
      route.request().method() === "PUT" ? route.fetch().then(() => route.abort()) : route.continue(),
    );
    await agree();
    await see("This take-over may have gone through");
    await page.unrouteAll({ behavior: "wait" });
    await agree();
    await see("The platform bears that in place of twice");
    await closed();
    await until(`/v1/accounts/seller:twice:payable?currency=${currency}`, ({ balance }) => balance === 400);
  });

  test("review: in a low window, a refund's error is in view", async () => {
    await sell("low", { currency, legs: [{ seller: "low", amount: 1000 }] });
    const usual = page.viewportSize() ?? { width: 1280, height: 720 };
    await page.setViewportSize({ width: 1366, height: 657 });
    await visit("checkouts/low");
    await press("Refund");
    await page.getByLabel(`Amount in ${currency}`).fill("11");
    await page.keyboard.press("Enter");
    await see("The amount is too large");
    const isInView = await page.locator("dialog .error").evaluate((error) => {
      const { left, bottom } = error.getBoundingClientRect();
      return document.elementFromPoint(left + 2, bottom - 2) === error;
    });
    assert.ok(isInView);
    await press("Close");
    await page.setViewportSize(usual);
  });
}
