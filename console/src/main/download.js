// Saves a list that the API gives as pages of CSV.

import { request, search } from "./api.js";
import { h } from "./dom.js";

/** Without it Excel reads the file in the local code page. */
const BYTE_ORDER_MARK = "\ufeff";

const PAGE_ROWS = "1000";

/** A tab holds the whole file until it is saved. */
const MAX_BYTES = 500_000_000;

/** @type {(path: string, parameters: Record<string, string | null>, fileName: string) => Promise<void>} */
export async function downloadCsv(path, parameters, fileName) {
  const pages = [];
  let bytes = 0;
  /** @type {string | null} */
  let after = null;
  do {
    const response = await request("GET", path + search({ limit: PAGE_ROWS, ...parameters, format: "csv", after }));
    const page = await response.blob();
    pages.push(page);
    bytes += page.size;
    if (bytes > MAX_BYTES) {
      throw new Error("this is too much for a browser; choose fewer days, or use the command tpay ledger");
    }
    after = response.headers.get("next-cursor");
  } while (after);
  const href = URL.createObjectURL(new Blob([BYTE_ORDER_MARK, ...pages], { type: "text/csv" }));
  /** @type {HTMLElement} */ (h("a", { href, download: fileName })).click();
  URL.revokeObjectURL(href);
}
