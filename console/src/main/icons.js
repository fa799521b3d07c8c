import { h } from "./dom.js";

/** Strokes on a grid of 16. */
const PATHS = {
  overview: "M1.5 8.5h3l2-5.5 3 10 2-4.5h3",
  checkouts:
    "M3 3.5h10A1.5 1.5 0 0 1 14.5 5v6a1.5 1.5 0 0 1-1.5 1.5H3A1.5 1.5 0 0 1 1.5 11V5A1.5 1.5 0 0 1 3 3.5zM1.5 6.5h13M4 10h2",
  sellers: "M2 6.5l1.2-4h9.6l1.2 4zM3 6.5v7h10v-7M6.5 13.5v-4h3v4",
  payouts: "M2.5 10v3.5h11V10M8 10.5v-8M5 5.5l3-3 3 3",
  chargebacks: "M6 3 2.5 6.5 6 10M2.5 6.5H10a3.25 3.25 0 0 1 0 6.5H8",
  ledger: "M3 2h10v12H3zM6 2v12M8.5 5.5h2M8.5 8h2",
  reconciliation: "M2.5 5h11L11 2.5M13.5 11h-11L5 13.5",
  audit: "M8 2a2.75 2.75 0 1 0 0 5.5A2.75 2.75 0 0 0 8 2zM2.5 14a5.5 4.2 0 0 1 11 0",
  approvals: "M8 1.5l5.5 2v4.5c0 3-2.3 5.3-5.5 6.5C4.8 13.3 2.5 11 2.5 8V3.5zM5.5 8l2 2 3-4",
  gateways: "M1.5 3.5h13v9h-13zM1.5 6.5h13M4 10h3",
  cluster: "M2 2h5v5H2zM9 2h5v5H9zM2 9h5v5H2zM9 9h5v5H9z",
  sandbox: "M5.5 2h5M6.5 2v4.5L2.5 14h11l-4-7.5V2M4.5 10.5h7",
  search: "M7 2.5a4.5 4.5 0 1 0 0 9 4.5 4.5 0 0 0 0-9zM10.5 10.5 14 14",
  good: "M3.5 8.5l3 3 6-7",
  warn: "M8 3.5V9M8 12v.2",
  bad: "M4.5 4.5l7 7M11.5 4.5l-7 7",
  busy: "M8 2.5a5.5 5.5 0 1 0 0 11 5.5 5.5 0 0 0 0-11zM8 5.5V8l1.8 1.2",
  plain: "M4.5 8h7",
};

/** @typedef {keyof typeof PATHS} IconName */

/** @param {IconName} name */
export const icon = (name) =>
  h("svg.icon", { viewBox: "0 0 16 16", "aria-hidden": "true" }, h("path", { d: PATHS[name] }));
