// Amounts are read as they were meant, and nothing is paid before its sum has been shown.

import assert from "node:assert/strict";
import { test } from "node:test";
import { agree, api, closed, holdUp, page, press, see, sell, visit } from "./browser.js";

/** A currency, what is typed, and its minor units or the refusal. @type {[string, string, number | RegExp][]} */
const TYPED = [
  ["USD", "12.50", 1250],
  ["USD", "12,50", 1250],
  ["USD", "12,5", 1250],
  ["USD", "1250", 125_000],
  ["USD", ".5", 50],
  ["USD", "12.", 1200],
  ["USD", "0.500", 50],
  ["USD", "12.5000", 1250],
  ["USD", "$1,250.00 USD", 125_000],
  ["USD", "us$ 12.50", 1250],
  ["USD", "1,250,000", 125_000_000],
  ["USD", "\u200e１２．５０", 1250],
  ["USD", "9,999,999,999.99", 999_999_999_999],
  ["EUR", "1.250,00\u00a0€", 125_000],
  ["EUR", "1\u202f250,5", 125_050],
  ["EUR", "1 250", 125_000],
  ["EUR", "12,-", 1200],
  ["CHF", "CHF 1’250.–", 125_000],
  ["INR", "₹1,23,456.78", 12_345_678],
  ["PLN", "12,50 zł", 1250],
  ["DKK", "kr. 50", 5000],
  ["EGP", "١٢٫٥٠", 1250],
  ["JPY", "¥1,250", 1250],
  ["CLP", "$12.000", 12_000],
  ["KWD", "KWD\u00a03.604", 3604],
  ["KWD", "3,6", 3600],
  ["USD", "1,250", /unclear/],
  ["EUR", "1.250", /unclear/],
  ["KWD", "3,604", /unclear/],
  ["USD", "1250.005", /at most 2 decimals/],
  ["JPY", "12.50", /no decimals/],
  ["USD", "€12.50", /isn't an amount in USD/],
  ["USD", "12.50 CAD", /isn't an amount in USD/],
  ["USD", "12 50", /isn't an amount/],
  ["USD", "12⁵⁰", /isn't an amount/],
  ["USD", "1,25,0", /isn't an amount/],
  ["USD", "1.250.00", /isn't an amount/],
  ["USD", "1e3", /isn't an amount/],
  ["USD", "$", /isn't an amount/],
  ["SEK", "kr.50", /isn't an amount/],
  ["USD", "-$3.00", /minus/],
  ["USD", "(3.00)", /minus/],
  ["USD", "3.00-", /minus/],
  ["USD", "0,00", /at least \$0\.01/],
  ["USD", "10000000000", /at most \$9,999,999,999\.99/],
  ["US", "1", /three letters/],
];

/** Runs the work, and gives the writes that the page sent meanwhile. @param {() => Promise<unknown>} work */
async function writesDuring(work) {
  /** @type {string[]} */
  const writes = [];
  /** @param {import("playwright-core").Request} request */
  const note = (request) => request.method() !== "GET" && writes.push(request.url());
  page.on("request", note);
  await work();
  // A write would have left by the time that the page has refreshed itself.
  await page.waitForResponse(/\/v1\/checkouts\/.*\/timeline|\/balances/);
  page.off("request", note);
  return writes;
}

export function sumTests() {
  test("an amount is read as it is typed or pasted, and an unclear one is refused", async () => {
    const read = await page.evaluate(
      async ({ file, cases }) => {
        const { minorUnits } = await import(file);
        return cases.map(([currency, typed]) => {
          try {
            return minorUnits(typed, currency);
          } catch (refusal) {
            return String(refusal);
          }
        });
      },
      { file: "/console/amounts.js", cases: TYPED },
    );
    TYPED.forEach(([currency, typed, wanted], index) =>
      wanted instanceof RegExp
        ? assert.match(String(read[index]), wanted, `${typed} in ${currency}`)
        : assert.equal(read[index], wanted, `${typed} in ${currency}`),
    );
  });

  test("a typed sum is shown before it is paid, and again after a change", async () => {
    await sell("comma", { legs: [{ seller: "comma", amount: 200_000 }] });
    await visit("checkouts/comma");
    await press("Refund");
    await page.getByLabel("Amount in USD").fill("1250");
    await press("Review");
    await page.getByRole("button", { name: "Refund $1,250.00" }).waitFor();
    await page.getByLabel("Amount in USD").fill("12,50");
    assert.equal(await page.getByRole("dialog").getByText("$1,250.00").count(), 0);
    await press("Review");
    await press("Refund $12.50");
    await closed();
    assert.equal((await api("GET", "/v1/checkouts/comma")).refunded, 1250);
  });

  test("no number of presses of Enter moves money, nor does a double click", async () => {
    await sell("keys", { legs: [{ seller: "keys", amount: 1000, payable_on_release: true }] });
    await sell("keys-held", { capture: "manual" }, 0);
    for (const [place, opener, sum] of /** @type {const} */ ([
      ["checkouts/keys", "Give back all", "$10.00"],
      ["checkouts/keys", "Refund", "$3.00"],
      ["checkouts/keys", "Release", "$10.00"],
      ["checkouts/keys-held", "Capture", "$10.00"],
      ["checkouts/keys-held", "Cancel", "$10.00"],
      ["checkouts/keys-held", "Capture leg", "$3.00"],
      ["checkouts/keys-held", "Cancel leg", "$10.00"],
      ["sellers/comma", "Pay out USD", "$3.00"],
    ])) {
      await visit(place);
      const writes = await writesDuring(async () => {
        await page.getByRole("button", { name: opener, exact: true }).press("Enter");
        if (sum === "$3.00") {
          await page.getByLabel("Amount in USD").fill("3");
          await page.keyboard.press("Enter");
        }
        await page.getByRole("dialog").getByRole("button", { name: sum }).dispatchEvent("click", { detail: 2 });
        for (let presses = 0; presses < 3; presses++) {
          await page.keyboard.press("Enter");
        }
      });
      assert.deepEqual(writes, [], opener);
      await page.keyboard.press("Escape");
      await closed();
    }
    await api("POST", "/v1/checkouts/keys-held/cancel?wait=60");
  });

  test("a period's summary has a sale's gross amount, its funding and the card's part", async () => {
    const legs = [{ seller: "summed", amount: 7700, funding: [{ source: "coupon", amount: 2300 }] }];
    await sell("summed", { currency: "HKD", legs });
    await visit("ledger");
    await press("Sum up a period");
    await page.getByLabel("First day").fill("2020-01-01");
    await page.getByLabel("Last day").fill("2099-12-31");
    await press("Sum up");
    for (const text of ["The period isn't over", "HK$77.00", "HK$23.00", "HK$54.00"]) {
      await see(text);
    }
    await press("Download CSV");
    await see("summary-2020-01-01-to-2099-12-31.csv is downloaded");
  });

  test("a capture can be repeated, and one that overtakes a full refund stops it", async () => {
    await sell("raced", { capture: "manual", legs: ["early", "late"].map((seller) => ({ seller, amount: 1000 })) }, 0);
    await visit("checkouts/raced");
    await page.getByRole("button", { name: "Capture leg" }).first().click();
    await page.getByLabel("Amount in USD").fill("4");
    await page.route(/capture\?wait/, (route) => route.fetch().then(() => route.abort()), { times: 1 });
    await agree();
    await see("didn't answer");
    await agree();
    await closed();
    await press("Give back all");
    const heldUp = holdUp(/full-refunds\/console-.*wait/);
    await press("Give back $4.00");
    const write = await heldUp;
    await api("POST", "/v1/checkouts/raced/legs/late/capture?wait=60");
    await write.continue();
    await see("Nothing was refunded, since more remains");
    await press("Close");
    assert.deepEqual((await api("GET", "/v1/checkouts/raced/refunds")).refunds, []);
  });

  test("a full refund gives back no more than it showed", async () => {
    const legs = ["early", "late"].map((seller) => ({ seller, amount: 1000 }));
    await sell("grown", { capture: "manual", legs }, 0);
    await visit("checkouts/grown");
    await page.getByRole("button", { name: "Capture leg" }).first().waitFor();
    await api("POST", "/v1/checkouts/grown/legs/early/capture?wait=60");
    await press("Give back all");
    await page.getByRole("button", { name: "Give back $10.00" }).waitFor();
    await api("POST", "/v1/checkouts/grown/legs/late/capture?wait=60");
    await agree();
    await see("Nothing was sent, since $20.00 remains by now");
    await press("Close");
    assert.deepEqual((await api("GET", "/v1/checkouts/grown/refunds")).refunds, []);
  });
}
