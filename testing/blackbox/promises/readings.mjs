// Promises about exports of the journal, statements and a checkout's entries, read while the faults go on.
import { isDeepStrictEqual } from "node:util";
import { asOldNodesShow, digestOf } from "../accountants.mjs";
import { creditTo, tamper } from "../facts.mjs";
import { group, sum } from "../tools.mjs";

/** @import { Facts } from "../facts.mjs" */
/** @import { Entry, Expect, Page, Pledge, Reading } from "../types.js" */

/**
 * The readings of one kind. Each must have ended, and show entries once and just as the journal has them at the end.
 * @param {Facts} facts @param {Reading["kind"]} kind @param {Expect} expect
 */
function* soundReadings({ evidence: { readings, journal, oldUntil } }, kind, expect) {
  const byId = group(journal, ({ id }) => id);
  for (const reading of readings.filter((each) => each.kind === kind)) {
    const { pages, problem, subject, query } = reading;
    const [first, last, ids] = [pages[0], pages.at(-1), new Set(pages.flatMap((page) => page.ids))];
    /** @param {Page} page */
    const isTrue = (page) => {
      const entries = page.ids.flatMap(byId);
      const forms = page.sent < oldUntil ? [entries, entries.map(asOldNodesShow)] : [entries];
      return forms.some((form) => page.digest === digestOf(form)) && page.ids.length <= Number(query.limit ?? Infinity);
    };
    const isSound = !problem && pages.every(isTrue) && ids.size === sum(pages, (page) => page.ids.length);
    expect(isSound, subject, query, problem, pages);
    if (isSound && first && last) yield { ...reading, first, last, ids, entries: [...ids].flatMap(byId) };
  }
}

/** Whether an entry was acknowledged, or had been read from the journal, before a page was asked for. @param {Facts} facts */
function knownBefore(facts) {
  const { journal, journalTail } = facts.evidence;
  const acknowledged = new Map(journal.map((entry) => [entry.id, facts.postedWithin(entry).latest]));
  const places = new Map(journalTail.items.map(({ id }, index) => [id, index]));
  return (/** @type {Page} */ page, /** @type {Entry} */ { id }) =>
    (acknowledged.get(id) ?? Infinity) < page.sent || (places.get(id) ?? Infinity) < page.followed;
}

/** @param {Entry[]} entries @param {Entry[]} whole */
const isStartOf = (entries, whole) => entries.every(({ id }, index) => id === whole[index]?.id);

/** Changes the last reading of a kind that shows an entry. @param {Reading["kind"]} kind @param {(page: Page) => Partial<Page>} change @returns {Pledge["spoil"]} */
const spoilPages =
  (kind, change) =>
  ({ evidence }) => ({
    readings: tamper(
      evidence.readings,
      (reading) => reading.kind === kind && reading.pages.some(({ ids }) => ids.length > 0),
      ({ pages }) => ({ pages: pages.map((page) => ({ ...page, ...change(page) })) }),
    ),
  });

const nothingShown = () => ({ ids: [], digest: digestOf([]), final: true });

/** @type {Pledge[]} */
export const READING_PROMISES = [
  {
    name: "An export in large pages has each known entry once, in its seller's order",
    check(facts, expect) {
      const { journal } = facts.evidence;
      const [wasKnown, entriesOf] = [knownBefore(facts), group(journal, ({ seller }) => seller)];
      for (const { query, last, ids, entries } of soundReadings(facts, "journal", expect)) {
        const missed = journal.find((entry) => !ids.has(entry.id) && wasKnown(last, entry));
        const bySeller = [...group(entries, ({ seller }) => seller).all];
        const disordered = bySeller.find(([seller, own]) => seller && !isStartOf(own, entriesOf(seller)));
        expect(!missed && !disordered, query, last.sent, missed, disordered);
      }
    },
    spoil: spoilPages("journal", nothingShown),
  },
  {
    name: "A statement has its period's entries as of its first page, with true balances",
    check(facts, expect) {
      const wasKnown = knownBefore(facts);
      const entriesOf = group(facts.evidence.journal, ({ seller, currency }) => `${seller} ${currency}`);
      for (const { subject, query, pages, first, entries } of soundReadings(facts, "statement", expect)) {
        const own = entriesOf(`${subject} ${query.currency}`);
        const [from, to] = [query.from ? Date.parse(query.from) : 0, query.to ? Date.parse(query.to) : Infinity];
        const due = own.filter(({ posted_at }) => from <= Date.parse(posted_at) && Date.parse(posted_at) < to);
        /** @template T @param {T[]} items */
        const oldestFirst = (items) => (query.order === "newest" ? items.toReversed() : items);
        const missed = due.slice(entries.length).find((entry) => wasKnown(first, entry));
        const tooNew = entries.find((entry) => facts.postedWithin(entry).earliest > first.done);
        expect(isStartOf(oldestFirst(entries), due) && !missed && !tooNew, subject, query, missed, tooNew, pages);

        let balance = { payable: 0, in_transit: 0, pending: 0, reserve: 0 };
        /** @param {Entry} entry */
        const post = (entry) => {
          const payable_change = creditTo(entry, `seller:${subject}:payable`);
          const in_transit = balance.in_transit + creditTo(entry, `seller:${subject}:in_transit`);
          const pending = balance.pending + creditTo(entry, `seller:${subject}:pending`);
          const reserve = balance.reserve + creditTo(entry, `seller:${subject}:reserve`);
          balance = { payable: balance.payable + payable_change, in_transit, pending, reserve };
          return { payable_change, balance };
        };
        own.filter(({ posted_at }) => Date.parse(posted_at) < from).forEach(post);
        const [opening, lines] = [balance, oldestFirst(entries).map(post)];
        const head = [opening, balance, entries.length];
        const areTrue =
          pages.every((page) => isDeepStrictEqual([page.opening, page.closing, page.total_entries], head)) &&
          isDeepStrictEqual(oldestFirst(pages.flatMap((page) => page.lines ?? [])), lines);
        expect(areTrue, subject, query, head, pages);
      }
    },
    spoil: spoilPages("statement", ({ closing }) => ({
      closing: closing && { ...closing, payable: closing.payable + 1 },
    })),
  },
  {
    name: "A checkout's entries are its own, and none that was known is missing",
    check(facts, expect) {
      const [wasKnown, entriesOf] = [knownBefore(facts), group(facts.evidence.journal, ({ checkout }) => checkout)];
      for (const { subject, first, ids, entries } of soundReadings(facts, "checkout", expect)) {
        /** Sales are listed once it is completed. @param {Entry} entry */
        const isDue = (entry) =>
          (first.final && /^(sale|capture_held|capture_reversed)/.test(entry.kind)) ||
          (!/^(sale|break_)/.test(entry.kind) && wasKnown(first, entry));
        const missed = entriesOf(subject).find((entry) => !ids.has(entry.id) && isDue(entry));
        const isCurrent = first.final || facts.heard(`/v1/checkouts/${subject}`) > first.sent;
        expect(!missed && isCurrent && entries.every(({ checkout }) => checkout === subject), subject, missed, first);
      }
    },
    spoil: spoilPages("checkout", nothingShown),
  },
];
