// Numbers, money, times and the API's words, as people read them.

/** @import { Amount } from "./types.js" */
import { session } from "./api.js";

const LOCALE = "en-US";

/** @param {string} currency */
export const digitsOf = (currency) => session.minor_digits[currency.toUpperCase()] ?? 2;

/** Exact at any size, since it never divides. @type {(amount: Amount, currency: string, signed?: boolean) => string} */
export function money(amount, currency, signed = false) {
  const digits = digitsOf(currency);
  return new Intl.NumberFormat(LOCALE, {
    style: "currency",
    currency,
    minimumFractionDigits: digits,
    maximumFractionDigits: digits,
    signDisplay: signed ? "exceptZero" : "auto",
  }).format(/** @type {`${number}`} */ (`${amount}E-${digits}`));
}

/** The code to show beside an amount, unless `money` already spells it out. @param {string} currency */
export const codeOf = (currency) => (money(0, currency).includes(currency) ? "" : currency);

/** @param {number} value */
export const count = (value) => value.toLocaleString(LOCALE);

/** @param {number} value */
export const rate = (value) => value.toLocaleString(LOCALE, { maximumFractionDigits: value < 10 ? 1 : 0 });

/** @type {(value: number, noun: string) => string} */
export const plural = (value, noun) => `${count(value)} ${noun}${value === 1 ? "" : "s"}`;

/** @param {number} ms */
export function duration(ms) {
  const seconds = Math.floor(ms / 1000);
  /** @type {(value: number, per: number, large: string, small: string) => string} */
  const pair = (value, per, large, small) =>
    `${Math.floor(value / per)} ${large}${value % per ? ` ${value % per} ${small}` : ""}`;
  if (ms < 1000) {
    return `${rate(ms)} ms`;
  }
  if (seconds < 60) {
    return `${rate(ms / 1000)} s`;
  }
  if (seconds < 3600) {
    return pair(seconds, 60, "min", "s");
  }
  return seconds < 86_400
    ? pair(Math.floor(seconds / 60), 60, "h", "min")
    : pair(Math.floor(seconds / 3600), 24, "d", "h");
}

/** In UTC, as the ledger's days and the nodes' logs are. @param {string} instant */
export const time = (instant) =>
  new Date(instant).toLocaleString(LOCALE, {
    timeZone: "UTC",
    dateStyle: "medium",
    timeStyle: "medium",
    hourCycle: "h23",
  });

/** @param {string} instant */
export const clock = (instant) => instant.slice(11, 19);

/** @param {string} text */
export const capital = (text) => text.charAt(0).toUpperCase() + text.slice(1);

/** @param {string} code such as `timed_out` */
export const words = (code) => capital(code.replaceAll("_", " "));

/** The node names a key's limits by their fields, and gives them in minor units. @param {string} text */
const withLimit = (text) =>
  text
    .replace(
      /max_amount in ([A-Z]{3}) is (\d+)/,
      (_, currency, amount) => `limit is ${money(BigInt(amount), currency)}`,
    )
    .replace("key's approval_above", "key's threshold")
    .replace("key's daily_amount", "key's daily amount");

/** The node names a wrong field as the API does, and a time in seconds. @param {string} text */
const withField = (text) =>
  text
    .replace(/^reserve\.hold_s .* to (\d+)$/, (_, most) => `a reserve can be held for up to ${most / 86_400} days`)
    .replace(/^if_version isn't the settings' version.*/, "the settings have been changed; close this and look again")
    .replace(/^[a-z]+(_[a-z]+)+(?= (must|looks|is) )/, (field) => `the ${field.replaceAll("_", " ")}`);

/** @param {unknown} error */
export const sentence = (error) =>
  `${capital(withField(withLimit(error instanceof Error ? error.message : String(error))))}.`;
