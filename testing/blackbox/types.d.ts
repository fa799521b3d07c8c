// What the check writes down. Times are milliseconds since the epoch.

export type Amounts = { amount: number; fee: number; tax: number };
export type Leg = Amounts & {
  seller: string;
  payable_at?: string;
  payable_on_release?: boolean;
  status?: string;
  reason?: string;
  capture?: Amounts;
};

/** The fields of a checkout, refund or payout, as it is asked for. */
export type Body = {
  currency?: string;
  shopper?: string;
  payment_method?: string;
  capture?: string;
  timeout_s?: number;
  three_d_secure?: { return_url: string; timeout_s: number };
  legs?: Leg[];
  seller?: string;
  amount?: number;
};

/** The fields that the check uses, of a resource, an account, a trial balance or a problem. */
export type Answer = Body & {
  decline_code?: string;
  status?: string;
  version?: number;
  reason?: string;
  created_at?: string;
  hold_expires_at?: string;
  released_at?: string;
  per_leg?: boolean;
  refunded?: number;
  action?: { url: string; expires_at: string };
  fee?: number;
  tax?: number;
  debits?: number;
  credits?: number;
  currencies?: { debits: number; credits: number }[];
  code?: string;
  detail?: string;
  retriable?: boolean;
};

/** The status is 0 if no answer came, and -1 if the request never left. */
export type Reply<T = any> = { sent: number; done: number; status: number; answer: T; retryAfter: boolean };

/** A `clash` is a used id with another meaning. A `challenge` is a read that waits for one. */
export type Verb =
  | "put"
  | "get"
  | "cancel"
  | "capture"
  | "clash"
  | "balance"
  | "trial"
  | "leg-capture"
  | "leg-cancel"
  | "release"
  | "funds"
  | "challenge"
  | "resume";
export type Call = Reply<Answer> & { verb: Verb; path: string; seller?: string; terms?: Body };

/** A run's payout has no body, since no client asked for it. */
export type Intent = {
  type: "checkout" | "refund" | "payout";
  path: string;
  body?: Body;
  seller?: string;
  of?: string;
  /** Its legs are captured and canceled one by one. */
  byLeg?: boolean;
  /** What the shopper did on the gateway's page. */
  challenge?: { act: string; sent: number; status: number };
};

export type Posting = { account: string; debit: number; credit: number };
export type Entry = {
  id: string;
  kind: string;
  currency: string;
  posted_at: string;
  seller?: string;
  checkout?: string;
  refund?: string;
  payout?: string;
  gateway_operation?: string;
  gateway?: string;
  postings: Posting[];
};
export type Event = {
  id: string;
  type: string;
  data: Answer & { id: string; checkout?: string; gateway_operation?: string; record?: { request?: object } };
};

/** What a reader got by following a cursor. Each time that it heard "no more", it had `count` items. */
export type Tail<T> = { items: T[]; ends: { sent: number; count: number }[] };

export type Balances = { payable: number; in_transit: number; pending?: number; reserve?: number };
export type Line = { payable_change: number; balance: Balances };

/** Entries are kept as their ids and one digest. The journal's follower had `followed` entries when it was asked for. */
export type Page = {
  sent: number;
  done: number;
  followed: number;
  ids: string[];
  digest: string;
  more?: boolean;
  final?: boolean;
  lines?: Line[];
  opening?: Balances;
  closing?: Balances;
  total_entries?: number;
};

/** All pages of one list of entries. Its subject is a seller or a checkout. */
export type Reading = {
  kind: "journal" | "statement" | "checkout";
  subject?: string;
  query: Record<string, string>;
  pages: Page[];
  problem?: string;
};

export type Operation = {
  id: string;
  type: string;
  status: string;
  amount: number;
  currency: string;
  parent?: string;
  checkout?: string;
  seller?: string;
  payout?: string;
  refund?: string;
  created: number;
  decided: number;
};
export type Row = { id: string; type: string; currency: string; amount: number };
export type Break = {
  id: string;
  status: string;
  cause: string;
  gateway_operation: string;
  resolution?: string;
  checkout?: string;
  seller?: string;
  gateway?: { amount: number };
};
export type Tally = { count: number; amount: number };
export type Run = {
  id: string;
  currency: string;
  minimum: number;
  started: number;
  heldSeller: string;
  summary: { status: string; pending: Tally; paid: Tally; declined: Tally };
};

/** What a scenario did and saw, besides the traffic. */
export type Script = {
  steps: { name: string; problem?: string }[];
  runs: Run[];
  planted: { kind: string; operation: string }[];
  /** From the start of a backup until its restored cluster starts. The backup has nothing from after `backedUp`. */
  lost?: { from: number; backedUp: number; to: number };
  /** From the start of `recover --resume` until every node knows of it. */
  resumed?: { from: number; to: number };
  /** The refunds and payouts that `recover --fail` ended, as owner/id. */
  ended?: string[];
  /** Until this time, a node may have run an older build. */
  oldUntil: number;
  /** The types of event that the webhook must not get. */
  unsentTypes: string[];
  /** Captures and refunds that failed late, as they were before. */
  failed: Operation[];
};

export type Evidence = Script & {
  healed: number;
  intents: Intent[];
  calls: Call[];
  /** Each intent's resource at the end, by path. One that doesn't exist is left out. */
  finals: Record<string, Answer>;
  journal: Entry[];
  journalTail: Tail<Entry>;
  eventTail: Tail<Event>;
  readings: Reading[];
  deliveries: { id: string; signed: boolean }[];
  operations: Operation[];
  feed: Row[];
  breaks: Break[];
  lateFacts: { gateway_operation: string }[];
};

export type Expect = (holds: unknown, ...context: unknown[]) => void;

/** `spoil` falsifies a part of the evidence in a way that `check` must notice. */
export type Pledge = {
  name: string;
  check(facts: import("./facts.mjs").Facts, expect: Expect): void;
  /** Each is one spoiled copy's change, and is empty if the record has nothing to spoil in that way. */
  spoil(facts: import("./facts.mjs").Facts): Partial<Evidence> | Partial<Evidence>[];
};

export type Verdict = { name: string; checked: number; broken: number; examples: string[]; caught: boolean };
