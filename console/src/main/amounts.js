// Reads an amount as people type and paste it. One that can be read in two ways is refused.

import { digitsOf, money } from "./format.js";

const MAX_AMOUNT = 999_999_999_999;

/** Their signs are taken for any currency, as are those of its own country. */
const LOCALES = ["en-US", "en-CA", "fr-FR"];

/** @type {Record<string, string[]>} Signs in daily use that browsers don't know. */
const OTHER_SIGNS = { JPY: ["円"], CNY: ["元"], KRW: ["원"], KWD: ["KD"], BHD: ["BD"], JOD: ["JD"] };

/** Thousands under one mark, or lakhs and crores. */
const GROUPED = /^[1-9]\d{0,2}([.,' ])\d{3}(?:\1\d{3})*$|^[1-9]\d?(?:,\d\d)+,\d{3}$/;

/** Not all of NFKC, which would turn the raised cents of a price tag into more digits. @param {string} text */
const plain = (text) =>
  text
    .replace(/\p{Cf}/gu, "")
    .replace(/[\uff00-\uffef]/g, (wide) => wide.normalize("NFKC"))
    .replace(/[\u0660-\u0669\u06f0-\u06f9]/g, (arabic) => String(arabic.charCodeAt(0) % 16))
    .replace(/\u066b/g, ".")
    .replace(/[\u066c’]/g, "'")
    .replace(/\s+/g, " ")
    .trim()
    .toUpperCase();

/** Its code and its symbols, the longest first. @param {string} currency */
function signsOf(currency) {
  const home = new Intl.Locale("und", { region: currency.slice(0, 2) }).maximize();
  const symbols = [...LOCALES, home].flatMap((locale) =>
    /** @type {const} */ (["symbol", "narrowSymbol"]).flatMap((currencyDisplay) =>
      new Intl.NumberFormat(locale, { style: "currency", currency, currencyDisplay })
        .formatToParts(0)
        .filter(({ type }) => type === "currency"),
    ),
  );
  return [currency, ...(OTHER_SIGNS[currency] ?? []), ...symbols.map(({ value }) => plain(value))].sort(
    (one, other) => other.length - one.length,
  );
}

/** A point after letters may end them or begin the number, so those stay. @type {(text: string, currency: string) => string} */
function withoutSigns(text, currency) {
  let rest = text;
  for (const sign of signsOf(currency)) {
    if (rest.startsWith(sign) && !/^\p{L}[.,]/u.test(rest.slice(sign.length - 1))) {
      rest = rest.slice(sign.length).trim();
    }
    if (rest.endsWith(sign)) {
      rest = rest.slice(0, -sign.length).trim();
    }
  }
  return rest;
}

/** The number, if this mark sets off its decimals. @type {(number: string, mark: string) => {whole: string, fraction: string} | undefined} */
function reading(number, mark) {
  const [whole = "", fraction = "", ...more] = number.split(mark);
  const isSound = more.length === 0 && /^\d*$/.test(fraction) && (/^\d*$/.test(whole) || GROUPED.test(whole));
  return isSound && whole + fraction ? { whole: whole.replace(/\D/g, ""), fraction } : undefined;
}

/** @type {(typed: string, number: string, currency: string) => {whole: string, fraction: string}} */
function onlyReading(typed, number, currency) {
  const digits = digitsOf(currency);
  const [atPoint, atComma] = [reading(number, "."), reading(number, ",")];
  const found = atPoint ?? atComma;
  if (!found) {
    throw new Error(`“${typed}” isn't an amount in ${currency}`);
  }
  if (!atPoint || !atComma || atPoint.whole === atComma.whole) {
    return found;
  }
  // One mark stands before three digits. A currency with no decimals settles that, and so does a point before its own three.
  if (digits === 0) {
    return atPoint.fraction ? atComma : atPoint;
  }
  if (digits >= 3 && atPoint.fraction) {
    return atPoint;
  }
  throw new Error(
    `“${typed}” is unclear, since its ${atPoint.fraction ? "point" : "comma"} may set off thousands or decimals. ` +
      `Leave thousands unmarked, and write at most ${digits} decimals, after a point`,
  );
}

/** Turns `12.50`, `12,50 €` or `$1,250.00` into minor units. @type {(typed: string, currency: string, least?: number) => number} */
export function minorUnits(typed, currency, least = 1) {
  if (!/^[A-Z]{3}$/.test(currency)) {
    throw new Error("a currency is three letters, such as USD");
  }
  const digits = digitsOf(currency);
  const text = plain(typed);
  if (/^\D*[-−–(]|\d ?[-−–]$/.test(text)) {
    throw new Error("write the amount without a minus sign");
  }
  const { whole, fraction } = onlyReading(typed, withoutSigns(text, currency).replace(/([.,])[-–—]+$/, "$1"), currency);
  if (/[^0]/.test(fraction.slice(digits))) {
    throw new Error(`an amount in ${currency} has ${digits ? `at most ${digits}` : "no"} decimals`);
  }
  const amount = Number(whole + fraction.slice(0, digits).padEnd(digits, "0"));
  if (amount < least || amount > MAX_AMOUNT) {
    const bound = amount < least ? `least ${money(least, currency)}` : `most ${money(MAX_AMOUNT, currency)}`;
    throw new Error(`the amount must be at ${bound}`);
  }
  return amount;
}

/** @type {(amount: number, most: number | bigint, currency: string, what?: string) => number} */
export function atMost(amount, most, currency, what = "amount") {
  if (amount > most) {
    throw new Error(`the ${what} is too large: only ${money(most, currency)} is left`);
  }
  return amount;
}

/** A sum to agree to. Three decimals look like thousands to many, so they are spelled out. @type {(amount: number, currency: string) => string} */
export const spelledOut = (amount, currency) =>
  money(amount, currency) +
  (digitsOf(currency) === 3 ? ` (${Math.floor(amount / 1000)} and ${amount % 1000}/1000)` : "");
