// The frame around the pages, and the loop that keeps the open one fresh.

/** @import { Child } from "./dom.js" */
/** @import { IconName } from "./icons.js" */
/** @import { Place } from "./types.js" */
import { Problem, moveTo, session, signOut } from "./api.js";
import { form, h, patch } from "./dom.js";
import { sentence, words } from "./format.js";
import { icon } from "./icons.js";
import { approvalsPage } from "./pages/approvals.js";
import { auditPage } from "./pages/audit.js";
import { chargebacksPage } from "./pages/chargebacks.js";
import { checkoutPage } from "./pages/checkout.js";
import { checkoutsPage } from "./pages/checkouts.js";
import { clusterPage } from "./pages/cluster.js";
import { gatewaysPage } from "./pages/gateways.js";
import { ledgerPage } from "./pages/ledger.js";
import { overviewPage } from "./pages/overview.js";
import { payoutsPage } from "./pages/payouts.js";
import { reconciliationPage } from "./pages/reconciliation.js";
import { runPage } from "./pages/run.js";
import { sandboxPage } from "./pages/sandbox.js";
import { placeOf } from "./pages/search.js";
import { sellerPage, sellersPage } from "./pages/sellers.js";
import { button, empty, notice } from "./parts.js";
import { consoles, findConsoles, takePulse } from "./pulse.js";
import { requireSession } from "./sign-in.js";
import { CHANGED, toasts } from "./toasts.js";

/** @typedef {{name: IconName, everyMs: number, show: (place: Place) => Promise<Child[]>}} Page */

const PULSE_MS = 2000;
const STALE_MS = 5000;
const SLOW_NODE = "the node that serves this page is slow to answer";
const MAX_HOVER_DELAYS = 4;

await requireSession();

/** @type {Page[]} */
const allPages = [
  { name: "overview", everyMs: 1000, show: overviewPage },
  { name: "checkouts", everyMs: 2000, show: (place) => (place.id ? checkoutPage(place) : checkoutsPage(place)) },
  { name: "sellers", everyMs: 5000, show: (place) => (place.id ? sellerPage(place) : sellersPage(place)) },
  { name: "payouts", everyMs: 3000, show: (place) => (place.id ? runPage(place) : payoutsPage(place)) },
  { name: "approvals", everyMs: 3000, show: approvalsPage },
  { name: "chargebacks", everyMs: 5000, show: chargebacksPage },
  { name: "ledger", everyMs: 3000, show: ledgerPage },
  { name: "reconciliation", everyMs: 5000, show: reconciliationPage },
  { name: "audit", everyMs: 10_000, show: auditPage },
  { name: "cluster", everyMs: 2000, show: clusterPage },
];
if (session.scope === "admin") {
  allPages.push({ name: "gateways", everyMs: 2000, show: gatewaysPage });
}
if (session.sandbox) {
  allPages.push({ name: "sandbox", everyMs: 1000, show: sandboxPage });
}
const isSupport = session.scope === "support";
const pages = allPages.filter(({ name }) => !isSupport || ["checkouts", "approvals"].includes(name));

const menu = h("nav.menu", { "aria-label": "Pages" });
const trouble = h("div", { role: "alert" });
const content = h("div.page");
const finder = /** @type {HTMLInputElement} */ (
  h("input", {
    name: "id",
    placeholder: "Checkout, shopper or gateway id",
    "aria-label": "Checkout id",
    required: true,
    autocomplete: "off",
  })
);

/** Rises with each read of the page, so that a slow answer can't replace a newer one. */
let turn = 0;
let timer = 0;

function locate() {
  const [path = "", query] = location.hash.slice(1).split("?");
  const [, name, id = ""] = path.split("/");
  return { page: pages.find((each) => each.name === (name || pages[0]?.name)), id, query: new URLSearchParams(query) };
}

/** @param {unknown} failure */
function showTrouble(failure) {
  const title = content.hasChildNodes() ? "This page is out of date" : "This page can't be shown";
  const isSilent = failure === SLOW_NODE || (failure instanceof Problem && failure.status === 0);
  const others = consoles.filter(({ node }) => isSilent && node !== session.node).slice(0, 2);
  const moves = others.map(({ node, url }) => button(`Go on at ${node}`, () => moveTo(url)));
  patch(trouble, h("div", {}, h("div.stale", {}, notice("bad", title, sentence(failure), moves))));
}

async function refresh() {
  const mine = ++turn;
  const { page, id, query } = locate();
  clearTimeout(timer);
  if (document.hidden) {
    return;
  }
  // A node that hangs would otherwise leave the page looking fresh until the request times out.
  const watch = setTimeout(() => mine === turn && content.hasChildNodes() && showTrouble(SLOW_NODE), STALE_MS);
  try {
    const shown = await page?.show({ id: decodeURIComponent(id), query });
    if (mine === turn) {
      patch(content, h("div", {}, ...(shown ?? [empty("There is no such page", "Choose one from the menu.")])));
      trouble.replaceChildren();
    }
  } catch (failure) {
    if (failure instanceof Problem && failure.status === 401) {
      // Signing in again with the same key fails, and says why.
      location.reload();
    } else if (mine === turn) {
      showTrouble(failure);
    }
  }
  clearTimeout(watch);
  if (mine === turn) {
    content.toggleAttribute("data-loading", false);
    timer = setTimeout(() => tick(), page?.everyMs ?? PULSE_MS);
  }
}

/** Rows mustn't change places under a pointer that is about to click on one. */
function tick(delaysLeft = MAX_HOVER_DELAYS) {
  if (delaysLeft > 0 && content.querySelector("tbody :is(a, button):hover")) {
    timer = setTimeout(() => tick(delaysLeft - 1), PULSE_MS);
  } else {
    refresh();
  }
}

function navigate() {
  const { page } = locate();
  document.title = `${words(page?.name ?? "not_found")} · Tessaly Pay`;
  const links = pages.map(({ name }) =>
    h("a", { href: `#/${name}`, "aria-current": name === page?.name && "page" }, icon(name), words(name)),
  );
  patch(menu, h("nav", {}, links));
  trouble.replaceChildren();
  content.replaceChildren();
  content.toggleAttribute("data-loading", true);
  refresh();
}

/** @param {(name: string) => string} field */
async function find(field) {
  finder.value = "";
  const from = location.hash;
  const place = await placeOf(field("id"));
  if (location.hash === from) {
    location.hash = place;
  }
}

document.body.replaceChildren(
  h(
    "aside.side",
    {},
    h("a.brand", { href: "#/" }, h("img", { src: "/console/icon.svg", alt: "" }), "Tessaly Pay"),
    menu,
    h(
      "footer",
      {},
      h("strong", {}, session.key),
      h("span.quiet", {}, `${words(session.scope)} key, on ${session.node}`),
      button("Sign out", signOut, "link"),
    ),
  ),
  h(
    "main.main",
    {},
    h(
      "header.top",
      {},
      form("finder", find, icon("search"), finder),
      session.sandbox && h("a.badge.warn", { href: isSupport ? "#/" : "#/sandbox" }, "Sandbox: no real money moves"),
    ),
    trouble,
    content,
  ),
  toasts,
);

addEventListener("hashchange", navigate);
addEventListener(CHANGED, refresh);
document.addEventListener("visibilitychange", refresh);
// This keeps the charts whole while other pages are open. A failure shows on the page that needs the answer.
setInterval(() => document.hidden || isSupport || takePulse().catch(() => {}), PULSE_MS);
if (isSupport) {
  findConsoles();
}
navigate();
