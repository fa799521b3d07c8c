// Lost answers, second tabs and other nodes: money moves as often as the user meant.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import {
  agree,
  api,
  base,
  closed,
  holdUp,
  inAnotherTab,
  otherNode,
  page,
  press,
  review,
  see,
  sell,
  simulate,
  until,
  visit,
} from "./browser.js";

/** @param {string} seller */
const payable = async (seller) => (await api("GET", `/v1/accounts/seller:${seller}:payable?currency=USD`)).balance;

/** @param {string} checkout */
const refundsOf = async (checkout) => (await api("GET", `/v1/checkouts/${checkout}/refunds`)).refunds.length;

/** The next write reaches the node, and its answer doesn't come back. @param {RegExp} calls */
const loseAnswer = (calls) => page.route(calls, (route) => route.fetch().then(() => route.abort()), { times: 1 });

/** @type {(opener: string, amount: string, tab?: typeof page) => Promise<void>} */
async function send(opener, amount, tab = page) {
  await press(opener, tab);
  await tab.getByLabel("Amount in USD").fill(amount);
  await agree(tab);
}

export function exactlyOnceTests() {
  for (const { noun, place, opener } of [
    { noun: "refund", place: "checkouts", opener: "Refund" },
    { noun: "payout", place: "sellers", opener: "Pay out USD" },
  ]) {
    const writes = new RegExp(`/${noun}s/console-.*wait`);

    test(`a ${noun} whose answer is lost is made once, and one that is too large says what is left`, async () => {
      await sell(noun);
      await visit(`${place}/${noun}`);
      await loseAnswer(writes);
      await send(opener, "3");
      await see(`This ${noun} may have gone through`);
      await agree();
      await closed();
      assert.equal(await payable(noun), 700);

      await press(opener);
      await page.getByLabel("Amount in USD").fill("7");
      await review();
      const terms = noun === "refund" ? { seller: noun } : { currency: "USD" };
      await api("PUT", `/v1/${place}/${noun}/${noun}s/meanwhile?wait=60`, { ...terms, amount: 100 });
      await agree();
      await page.getByRole("dialog").getByText("Nothing was paid: only $6.00 is left").waitFor();
      await press("Close");
    });

    test(`a ${noun} from before a restore is shown once, also after a gap in the numbers`, async () => {
      const id = `${noun}-restored`;
      await sell(id);
      const terms = noun === "refund" ? { seller: id } : { currency: "USD" };
      await api("PUT", `/v1/${place}/${id}/${noun}s/console-0a1b2c3d-2?wait=60`, { ...terms, amount: 300 });
      await visit(`${place}/${id}`);
      await send(opener, "3");
      await see(`An earlier ${noun} of $3.00 was made`);
      await see("Nothing was sent");
      assert.equal(await payable(id), 700);

      await page.getByLabel(`This is another ${noun}`).check();
      await agree();
      await closed();
      await send(opener, "1");
      await closed();
      assert.equal(await payable(id), 300);
    });

    test(`a ${noun} that a recovery books while the dialog is open is shown before another is made`, async () => {
      const id = `${noun}-recovered`;
      await sell(id);
      await visit(`${place}/${id}`);
      await page.route(writes, (route) => route.fulfill({ status: 503, json: { detail: "it waits for promote" } }), {
        times: 1,
      });
      await send(opener, "3");
      await see("It waits for promote");
      const terms = noun === "refund" ? { seller: id } : { currency: "USD" };
      await api("PUT", `/v1/${place}/${id}/${noun}s/console-0a1b2c3d-1?wait=60`, { ...terms, amount: 300 });
      await agree();
      await see(`An earlier ${noun} of $3.00 was made`);
      await see("Nothing was sent");
      await press("Close");
      assert.equal(await payable(id), 700);
    });

    test(`a ${noun} that a restore has lost is shown before another is made`, async () => {
      const id = `${noun}-lost`;
      await sell(id);
      await visit(`${place}/${id}`);
      const session = await api("GET", "/v1/session");
      await page.route("**/v1/session", (route) => route.fulfill({ json: { ...session, history: "0a1b2c3d" } }));
      await page.route(writes, (route) => route.abort(), { times: 1 });
      await send(opener, "3");
      await see(`This ${noun} may have gone through`);
      await page.unroute("**/v1/session");
      await page.reload();
      await send(opener, "3");
      await see(`An earlier ${noun} of $3.00 isn't in the restored books`);
      await see("Nothing was sent");
      await press("Close");
      assert.equal(await payable(id), 1000);
    });

    test(`after a reload, a lost ${noun} is shown, and another is made only if the user says so`, async () => {
      const id = `${noun}-again`;
      await sell(id);
      await visit(`${place}/${id}`);
      await loseAnswer(writes);
      await send(opener, "3");
      await see(`This ${noun} may have gone through`);
      await page.reload();
      await send(opener, "3");
      await see(`An earlier ${noun} of $3.00 was made`);
      await see("Nothing was sent");
      assert.equal(await payable(id), 700);

      await page.getByLabel(`This is another ${noun}`).check();
      await agree();
      await closed();
      assert.equal(await payable(id), 400);
    });

    for (const [history, others, amount] of /** @type {const} */ ([
      ["same", "fail", 9000],
      ["0a1b2c3d", "fail", 9000],
      ["same", "are-made", 1],
    ])) {
      test(`a lost ${noun} of the ${history} history isn't hidden by later ones that ${others}`, async () => {
        const id = `${noun}-${history}-${others}`;
        await sell(id);
        const own = history === "same" ? (await api("GET", "/v1/session")).history : history;
        const terms = noun === "refund" ? { seller: id } : { currency: "USD" };
        for (let number = 1; number <= 6; number++) {
          const path = `/v1/${place}/${id}/${noun}s/console-${own}-${number}?wait=60`;
          await api("PUT", path, { ...terms, amount: number === 1 ? 300 : amount });
        }
        const left = await payable(id);
        await visit(`${place}/${id}`);
        await send(opener, "3");
        await see(others === "fail" ? `An earlier ${noun} of $3.00 was made` : `There are more earlier ${noun}s`);
        await see("Nothing was sent");
        assert.equal(await payable(id), left);
        await press("Close");
      });
    }

    test(`a ${noun} that is held up at one node and sent again at another is made once`, async () => {
      const id = `${noun}-elsewhere`;
      await sell(id);
      await visit(`${place}/${id}`);
      const heldUp = holdUp(writes);
      await send(opener, "3");
      const first = await heldUp;
      await inAnotherTab(otherNode(), `${place}/${id}`, async (tab) => {
        await send(opener, "3", tab);
        await tab.getByRole("dialog").waitFor({ state: "detached" });
      });
      await first.continue();
      await closed();
      assert.equal(await payable(id), 700);
    });

    test(`a ${noun} whose answer is lost in one tab is shown in another, at any node`, async () => {
      const id = `${noun}-tabs`;
      await sell(id);
      await visit(`${place}/${id}`);
      await loseAnswer(writes);
      await send(opener, "3");
      await see(`This ${noun} may have gone through`);
      for (const node of [base, otherNode()]) {
        await inAnotherTab(node, `${place}/${id}`, async (tab) => {
          await send(opener, "3", tab);
          await tab.getByText("Nothing was sent").waitFor();
        });
      }
      await agree();
      await closed();
      assert.equal(await payable(id), 700);
    });
  }

  test("a dialog that is closed and opened again in an outage makes no second refund", async () => {
    await sell("reopened");
    await visit("checkouts/reopened");
    await api("PUT", "/v1/sandbox", { weather: "outage" });
    const heldUp = holdUp(/refunds\/console-.*wait/);
    await send("Refund", "2");
    const first = await heldUp;
    const answer = first.fetch();
    await until("/v1/checkouts/reopened", ({ refunded }) => refunded === 200);
    await press("Close");
    await press("Refund");
    await first.fulfill({ response: await answer });
    await see("Refund of $2.00 for reopened: saved, and waiting for the gateway");
    await page.getByLabel("Amount in USD").fill("2");
    await agree();
    await see("An earlier refund of $2.00 is saved, and waits for the gateway");
    await see("Nothing was sent");
    await press("Close");
    await api("PUT", "/v1/sandbox", { weather: "healthy" });
    assert.equal(await refundsOf("reopened"), 1);
  });

  for (const closes of [true, false]) {
    test(`a dialog whose first read stalls pays nothing after another has paid, ${closes ? "closed" : "open"}`, async () => {
      const id = `stalled-${closes}`;
      await sell(id);
      await visit(`sellers/${id}`);
      const heldUp = holdUp(/payouts\/console-/);
      await send("Pay out USD", "3");
      const read = await heldUp;
      if (closes) {
        await press("Close");
      }
      await inAnotherTab(base, `sellers/${id}`, async (tab) => {
        await send("Pay out USD", "3", tab);
        await tab.getByRole("dialog").waitFor({ state: "detached" });
      });
      await read.abort();
      if (closes) {
        await sleep(2000);
      } else {
        await see("Nothing was sent");
        await press("Close");
      }
      assert.equal(await payable(id), 700);
    });
  }

  test("a payout whose answer release 0.3 lost is shown, and nothing is sent during the upgrade", async () => {
    await sell("upgraded");
    await api("PUT", "/v1/sellers/upgraded/payouts/payout-0a1b?wait=60", { currency: "USD", amount: 300 });
    const session = await api("GET", "/v1/session");
    const item = `tpay-doubt/${session.cluster}/payout/upgraded/USD`;
    await page.evaluate((name) => localStorage.setItem(name, '{"id": "payout-0a1b"}'), item);
    await visit("sellers/upgraded");
    await page.route("**/v1/session", (route) => route.fulfill({ json: { ...session, history: undefined } }));
    await page.reload();
    await send("Pay out USD", "3");
    await see("until every node runs 0.4");
    await page.unroute("**/v1/session");
    await page.reload();
    await send("Pay out USD", "3");
    await see("An earlier payout of $3.00 was made");
    await see("Nothing was sent");
    await press("Close");
    assert.equal(await payable("upgraded"), 700);
  });

  test("a tab or a dialog that stays open across a restore shows the lost history's payouts", async () => {
    await sell("outlasted");
    const session = await api("GET", "/v1/session");
    await api("PUT", `/v1/sellers/outlasted/payouts/console-${session.history}-2?wait=60`, {
      currency: "USD",
      amount: 300,
    });
    await visit("sellers/outlasted");
    await press("Pay out USD");
    await page.getByLabel("Amount in USD").fill("3");
    await sleep(1000);
    await page.route("**/v1/session", (route) => route.fulfill({ json: { ...session, history: "0a1b2c3d" } }));
    await page.route(/console-0a1b2c3d-1$/, (route) => route.abort(), { times: 1 });
    await agree();
    await see("didn't answer");
    await agree();
    await see("An earlier payout of $3.00 was made");
    await see("Nothing was sent");
    await press("Close");
    await page.unroute("**/v1/session");
    assert.equal(await payable("outlasted"), 700);
  });

  test("an answer that arrives in a hidden tab doesn't count as seen", async () => {
    await sell("hidden");
    await visit("sellers/hidden");
    await page.evaluate(() => Object.defineProperty(document, "hidden", { value: true, configurable: true }));
    await send("Pay out USD", "3");
    await closed();
    await page.reload();
    await send("Pay out USD", "3");
    await see("An earlier payout of $3.00 was made");
    await press("Close");
    assert.equal(await payable("hidden"), 700);
  });

  test("an earlier refund that failed later is said to have", async () => {
    await sell("returned");
    await visit("checkouts/returned");
    await loseAnswer(/refunds\/console-.*wait/);
    await send("Refund", "3");
    await see("This refund may have gone through");
    await press("Close");
    const { entries } = await until("/v1/checkouts/returned/entries", (all) => all.entries.length === 3);
    await simulate("failures", { operation: entries[2].gateway_operation });
    await see("Failed later");
    await press("Refund");
    await see("An earlier refund of $3.00 failed later");
    await press("Close");
  });

  test("so is a full refund, and a payout that came back", async () => {
    await sell("all-returned");
    await visit("checkouts/all-returned");
    await loseAnswer(/full-refunds\/console-.*wait/);
    await press("Give back all");
    await agree();
    await see("This refund may have gone through");
    await press("Close");
    const { entries } = await until("/v1/checkouts/all-returned/entries", (all) => all.entries.length === 3);
    await simulate("failures", { operation: entries[2].gateway_operation });
    await see("Failed later");
    await press("Give back all");
    await see("failed later in whole or in part");
    await press("Close");

    await visit("sellers/all-returned?show=payouts");
    await loseAnswer(/payouts\/console-.*wait/);
    await send("Pay out USD", "3");
    await see("This payout may have gone through");
    await press("Close");
    const paid = await until("/v1/sellers/all-returned/statement?currency=USD", (all) =>
      all.entries.some((/** @type {{kind: string}} */ each) => each.kind === "payout_paid"),
    );
    await simulate("payout-returns", { operation: paid.entries.at(-1).gateway_operation });
    await see("$3.00 came back");
    await press("Pay out USD");
    await see("An earlier payout of $3.00 was made, but $3.00 came back");
    await press("Close");
  });

  test("a lost refund that failed is said to have failed, and the corrected one is made", async () => {
    await sell("too-much", { legs: [{ seller: "too-much", amount: 5000 }] });
    await visit("checkouts/too-much");
    await loseAnswer(/refunds\/console-.*wait/);
    await press("Refund");
    await page.getByLabel("Amount in USD").fill("50");
    await review();
    await api("PUT", "/v1/checkouts/too-much/refunds/meanwhile?wait=60", { seller: "too-much", amount: 4000 });
    await agree();
    await see("This refund may have gone through");
    await page.getByLabel("Amount in USD").fill("5");
    await agree();
    await see("An earlier refund of $50.00 failed");
    await agree();
    await closed();
    assert.equal(await payable("too-much"), 500);
  });

  test("a run whose answer is lost is shown, and the next one pays", async () => {
    const start = async () => {
      await visit("payouts");
      await press("Start a run");
      await page.getByLabel("Currency").fill("NOK");
      await page.getByLabel("Minimum").fill("0");
      await press("See the total");
      await agree();
    };
    /** @param {string} seller */
    const paid = (seller) => until(`/v1/sellers/${seller}/payouts`, ({ payouts }) => payouts[0]?.status === "paid");
    await sell("north-1", { currency: "NOK" });
    await page.route(/payout-runs\/console-/, async (route) =>
      route.request().method() === "PUT" ? route.fetch().then(() => route.abort()) : route.continue(),
    );
    await start();
    await see("This run may have gone through");
    await page.unrouteAll();
    await paid("north-1");
    await until("/v1/payout-runs", ({ runs }) => runs[0].status === "completed");
    await sell("north-2", { currency: "NOK" });
    await page.reload();
    await start();
    await see(/An earlier run for NOK above NOK\s0\.00 paid NOK\s10\.00 to 1 seller/);
    await page.getByLabel("This is another run").check();
    await agree();
    await paid("north-2");
  });

  test("a break that changes while its dialog is open isn't resolved", async () => {
    await sell("disputed");
    await api("PUT", "/v1/checkouts/disputed/refunds/r?wait=60", { seller: "disputed", amount: 600 });
    const { operations } = await api("GET", "/v1/checkouts/disputed/timeline");
    const charged = await simulate("chargebacks", { operation: operations[1].gateway_operation });
    await visit("reconciliation");
    await page
      .getByRole("row", { name: /Over refunded.*disputed/ })
      .getByRole("button")
      .click();
    await page.getByLabel("Whose difference is it?").selectOption("seller");
    await page.getByLabel("Reason").fill("theirs");
    await press("Review");
    await see("The seller disputed is charged $6.00.");
    await simulate("chargeback-reversals", { operation: charged.operations[0].id, amount: 200 });
    await until("/v1/checkouts/disputed", (checkout) => checkout.charged_back === 800);
    await press("Resolve");
    await see("The break has changed");
    await press("Close");
    assert.equal(await payable("disputed"), 0);
  });
}
