// The API's answers, as far as the console reads them.

/** @typedef {number | bigint} Amount Minor units. Totals may be too large for a number. */
/** @typedef {"good" | "warn" | "bad" | "busy" | "plain"} Tone */
/** @typedef {{more?: boolean, next?: string}} Paged */

/**
 * @typedef {object} Place Where in the console the user is.
 * @property {string} id the path's second segment
 * @property {URLSearchParams} query
 */

/**
 * @typedef {object} Session
 * @property {string} key the key's name
 * @property {string} scope
 * @property {string} cluster
 * @property {string} [history]
 * @property {string} node
 * @property {boolean} sandbox
 * @property {boolean} [recovering]
 * @property {Record<string, number>} minor_digits
 */

/** @typedef {{p50: number, p99: number}} Latency */
/** @typedef {{health: string, open_calls: number, unknown_outcomes: number, calls_per_s: number, failed_per_s: number, latency_ms?: Latency}} GatewayFigures */
/** @typedef {{status: number, cause: string, per_s: number}} Refusal */

/**
 * @typedef {object} Overview
 * @property {string} at
 * @property {"balanced" | "unbalanced" | "unknown"} books
 * @property {string[]} paused
 * @property {{nodes: number, silent_nodes: string[], impaired_nodes: number, failing_checks: string[], shards: number, leaderless_shards: number, replicas_behind: number}} cluster
 * @property {{open: number, waiting?: number, accepted_per_s: number, finished_per_s: Record<string, number>, finish_ms?: Latency}} checkouts
 * @property {{per_s: number, refused_per_s: number, submit_ms?: Latency, read_ms?: Latency, refusals: Refusal[]}} requests
 * @property {GatewayFigures} gateway all of them together
 * @property {(GatewayFigures & {name: string, state: string, takes_plain_orders?: boolean})[]} gateways
 * @property {{lag_ms: number, cut_age_ms?: number, wait?: boolean}} [archive]
 * @property {{count: number, oldest_ms: number}} unknown_outcomes
 * @property {{entries: number, lag_ms: number}} outbox
 */

/** @typedef {{seller?: string, platform?: string}} Party */
/** @typedef {{funding?: {source: string, amount: number}[], card_amount?: number}} Funded */
/** @typedef {Party & Funded & {amount: number, fee: number, tax: number, status: string, capture?: Funded & {amount: number, fee: number, tax: number}, payable_at?: string, payable_on_release?: boolean, refunded?: number, charged_back?: number, left?: number, decline_code?: string}} Leg */
/** @typedef {Transfer & Party & Funded & {platform_share?: number, decline_code?: string, failed_late?: boolean, refund_reason?: string, key?: string, metadata?: Record<string, string>}} Refund */

/**
 * @typedef {object} Checkout
 * @property {string} id
 * @property {string} status
 * @property {string} [reason]
 * @property {string} shopper
 * @property {string} currency
 * @property {string} [payment_method]
 * @property {string} [decline_code]
 * @property {number} [refunded]
 * @property {Record<string, string>} [metadata]
 * @property {string} capture
 * @property {{url: string, expires_at: string}} [action]
 * @property {{number: number, status: string, gateway: string, payment_method?: string, decline_code?: string}[]} [attempts]
 * @property {number} total
 * @property {boolean} [per_leg]
 * @property {boolean} [one_capture]
 * @property {Leg[]} legs
 * @property {string} created_at
 * @property {string} [finished_at]
 * @property {{cause: string, detail: string, for_ms: number, open_calls: number}} [waiting]
 */

/** @typedef {Paged & {checkouts: Checkout[], total?: number, silent_shards: number}} CheckoutList */
/** @typedef {{type: string, id: string, checkout?: string, seller?: string, currency: string, amount: number, waiting: {cause: string, for_ms: number}}} StuckTransfer */
/** @typedef {Paged & {transfers: StuckTransfer[], total: number, silent_shards: number}} TransferList */
/** @typedef {{activity: string, requests: number, outcome_unknown: boolean, last_result?: string, next_in_ms?: number}} Progress */

/**
 * @typedef {object} Operation
 * @property {"authorization" | "capture" | "void" | "reversal"} kind
 * @property {string} [seller]
 * @property {string} [platform]
 * @property {number} amount
 * @property {number} attempt
 * @property {string} reference
 * @property {"open" | "succeeded" | "declined" | "abandoned"} status
 * @property {number} [open_for_ms]
 * @property {string} [gateway_operation]
 * @property {boolean} [failed_late]
 * @property {Progress} [progress]
 */

/** @typedef {Checkout & {phase: string, shard: number, times_out_at?: string, operations: Operation[], gateway?: string, abandoned_gateways: string[], refundable?: number[], failed_legs?: number[], key?: string, actor?: string}} Timeline */

/**
 * @typedef {object} Entry
 * @property {string} id
 * @property {string} kind
 * @property {string} currency
 * @property {string} posted_at
 * @property {string} [seller]
 * @property {string} [platform]
 * @property {string} [checkout]
 * @property {string} [refund]
 * @property {string} [payout]
 * @property {string} [reason]
 * @property {string} [for_checkout]
 * @property {string} [repayment]
 * @property {string} [write_off]
 * @property {{account: string, debit: number, credit: number}[]} postings
 */

/** @typedef {{payable: Amount, in_transit: Amount, pending: Amount, reserve?: Amount}} Balance */
/** @typedef {{seller: string, version: number, reserve?: {bps: number, hold_s: number}, keep: Record<string, number>, payout_group?: string, block_if_in_debt: boolean}} Settings */
/** @typedef {{checkout: string, seller: string, status: string, currency: string, amount: number, to_reserve?: number, payable_at?: string, released_at?: string}} Funds */
/** @typedef {{seller: string, currency: string, owed: Amount, pending: Amount}} Debt */
/** @typedef {Entry & {payable_change: Amount, balance: Balance}} StatementLine */
/** @typedef {Paged & {total_entries: number, opening: Balance, closing: Balance, entries: StatementLine[]}} Statement */
/** @typedef {{id: string, status: string, reason?: string, currency: string, amount: number, returned_amount?: number, created_at: string}} Transfer */
/** @typedef {{id: string, status: string, seller?: string, reason: string, key: string, created_at: string}} Hold */
/** @typedef {{count: number, amount: Amount}} Tally */
/** @typedef {{id: string, status: string, currency: string, minimum: number, group?: string}} Terms */
/** @typedef {Terms & {created_at: string, accounts?: number, examined?: number, sellers?: number, sellers_examined?: number, returned?: Tally, finished_at?: string, on_hold?: boolean, gateway_retired?: boolean, pending?: Tally, paid?: Tally, declined?: Tally, held?: Tally, in_debt?: Tally}} Run */
/** @typedef {Terms & {every_s?: number, cron?: string, time_zone?: string, next_at?: string}} Schedule */
/** @typedef {{debits: Amount, credits: Amount}} Sides */
/** @typedef {Sides & {currency: string, accounts: (Sides & {account: string, balance: Amount})[]}} TrialBalance */

/** @typedef {{cause: string, gateway?: number, currency?: string, amount?: Amount}} Objection */

/**
 * @typedef {object} Reconciliation
 * @property {Objection[]} objections
 * @property {boolean} covers_late_failures
 * @property {number} open_breaks
 * @property {number} matched
 * @property {number} in_flight
 * @property {number} [lag_ms]
 * @property {{currency: string, gateway: Amount, ledger: Amount, clearing: Amount, suspense: Amount}[]} currencies
 * @property {{gateway: string, problem?: string}[]} feeds
 */

/**
 * @typedef {object} Break
 * @property {string} id
 * @property {number} version
 * @property {string} status
 * @property {string} cause
 * @property {string} type
 * @property {string} gateway_operation
 * @property {string} [checkout]
 * @property {string} [seller]
 * @property {string} [platform]
 * @property {{currency: string, amount: Amount}} [gateway]
 * @property {{currency: string, amount: Amount}} [ledger]
 * @property {string} found_at
 * @property {string} [resolution]
 * @property {string} [note]
 * @property {string} [key]
 * @property {string} [resolved_at]
 * @property {string} [detail]
 * @property {{currency: string, amount: number}[]} surplus
 */

/** @typedef {Party & {id: string, type: string, gateway_operation: string, parent?: string, checkout?: string, refund?: string, payout?: string, currency: string, amount: number, booked_at: string, legs?: (Party & {amount: number})[]}} LateFact */

/**
 * @typedef {object} Approval
 * @property {string} id
 * @property {string} status
 * @property {"approval_above" | "daily_amount" | "unbounded"} cause
 * @property {string} [currency]
 * @property {number} [amount]
 * @property {{method: string, path: string, body?: Record<string, any>}} request
 * @property {string} key
 * @property {string} [actor]
 * @property {string} created_at
 * @property {boolean} [may_decide]
 * @property {string} [error_detail]
 */

/** @typedef {{name: string, address: string, zone: string, roles: string[], cores: number, state: string, alive: boolean, impaired: boolean, failing_checks: {check: string, detail: string}[]}} Member */
/** @typedef {{id: number, kind: string, replicas: string[], replica_states: string[], leader?: string, move?: {from: string, to: string}}} Shard */
/** @typedef {{from_directory: boolean, nodes: Member[], shards: Shard[]}} Cluster */
/** @typedef {{traffic_per_s: number, weather: string, nodes: string[], stopped_nodes: string[]}} Sandbox */

export {};
