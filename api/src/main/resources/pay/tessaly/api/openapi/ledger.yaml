calls:
  GET /v1/accounts/{name}:
    operationId: getAccount
    summary: An account's totals, with every posting acknowledged before the call
    path: {name: {type: string, examples: ['seller:s-17:payable', 'platform:fees']}}
    query: [currency]
    answers: {200: Account}
  GET /v1/sellers/{seller}/balances:
    operationId: getSellerBalances
    summary: A seller's balances in every currency
    answers: {200: SellerBalances}
  GET /v1/sellers/{seller}/statement:
    operationId: getStatement
    summary: A seller's entries, with opening, running and closing balances
    description: A page may be short while there is more. One of CSV names the next in the header `next-cursor`. The first page fixes which entries it has, so every page shows the same `opening` and `closing`.
    query: [currency, after, limit]
    parameters:
      - {name: from, in: query, description: 'The first UTC day, or a time.', schema: {type: string}}
      - {name: to, in: query, description: 'The last UTC day, or a time to stop before.', schema: {type: string}}
      - {name: order, in: query, schema: {type: string, enum: [oldest, newest]}}
      - {name: format, in: query, schema: {type: string, enum: [json, csv]}}
      - {name: amounts, in: query, description: "With `major`, CSV has 12.50 for 1250 cents.", schema: {type: string, enum: [minor, major]}}
    answers: {200: [Statement, text/csv]}
  GET /v1/checkouts/{id}/entries:
    operationId: getCheckoutEntries
    summary: A checkout's entries, with those of its refunds
    description: Oldest first. It has every entry that was posted before the call, and `next` skips none that is posted later. Without `limit` it gives all.
    query: [after]
    parameters:
      - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000}}
    answers: {200: CheckoutEntries}
  GET /v1/journal:
    operationId: readJournal
    summary: Every entry, exactly once, and each seller's in order
    description: >-
      `next` is valid at any node, and also when `more` is false. Send the same period with each page. CSV has a row for
      each posting, and names the next page in the header `next-cursor` while there is more.
    query: [after]
    parameters:
      - {name: from, in: query, description: 'The first UTC day, or a time.', schema: {type: string}}
      - {name: to, in: query, description: 'The last UTC day, or a time to stop before.', schema: {type: string}}
      - {name: format, in: query, schema: {type: string, enum: [json, csv]}}
      - {name: amounts, in: query, description: "With `major`, CSV has 12.50 for 1250 cents.", schema: {type: string, enum: [minor, major]}}
      - {name: limit, in: query, description: 'At most 1,000 for CSV.', schema: {type: integer, minimum: 1, maximum: 10000, default: 100}}
      - {name: parts, in: query, description: How many readers share the journal., schema: {type: integer, minimum: 1}}
      - {name: part, in: query, description: 'Which of them this is, from 0.', schema: {type: integer, minimum: 0, default: 0}}
    answers: {200: [JournalPage, text/csv]}
  POST /v1/checkouts/{id}/legs/{seller}/release:
    operationId: releaseFunds
    summary: Make a leg's pending funds payable now
    description: It can be repeated. A leg that has no sale, or was never deferred, gets 409.
    answers: {200: Funds}
  GET /v1/checkouts/{id}/legs/{seller}/funds:
    operationId: getFunds
    summary: What is pending of a deferred leg, or what was released
    description: The leg has funds once its sale is posted.
    parameters:
      - {name: preview, in: query, description: Adds `to_reserve` to funds that are pending., schema: {type: string, enum: [release]}}
    answers: {200: Funds}
  GET /v1/sellers/{seller}/pending-funds:
    operationId: listPendingFunds
    summary: A seller's legs that have something pending, newest first
    description: A page may be short or empty while there is more.
    query: [after, limit]
    answers: {200: FundsPage}
  GET /v1/sellers:
    operationId: listSellers
    summary: Every seller's balances, with a row for each currency
    description: The order is fixed, but not by name. A page may be short or empty while there is more.
    query: [after, limit]
    parameters:
      - {name: currency, in: query, description: By default all., schema: {$ref: Currency}}
    answers: {200: BalancePage}
  GET /v1/debts:
    operationId: listDebts
    summary: The sellers whose payable balance is below zero
    description: A page may be short or empty while there is more.
    query: [after, limit]
    parameters:
      - {name: currency, in: query, description: By default all., schema: {$ref: Currency}}
    answers: {200: DebtPage}
  GET /v1/trial-balance:
    operationId: getTrialBalance
    summary: The sums of all postings
    parameters:
      - {name: as_of, in: query, description: As of the end of this past UTC day., schema: {type: string, format: date}}
    answers: {200: TrialBalance}
  PUT /v1/sellers/{seller}/adjustments/{id}:
    operationId: postAdjustment
    summary: Post a correcting entry
    body: Adjustment
    answers: {200: Entry}
  GET /v1/sellers/{seller}/adjustments/{id}:
    operationId: getAdjustment
    summary: Read an adjustment's entry
    answers: {200: Entry}
  PUT /v1/tax-remittances/{id}:
    operationId: remitTax
    summary: Release held tax
    description: It fails if less tax has been collected. Remittances that race never take the same tax.
    body: Money
    answers: {200: Remittance}
  GET /v1/tax-remittances/{id}:
    operationId: getRemittance
    summary: Read a tax remittance
    answers: {200: Remittance}
  GET /v1/tax-remittances:
    operationId: listRemittances
    summary: The tax remittances, newest first
    query: [after, limit]
    answers: {200: RemittancePage}
  PUT /v1/verifications/{id}:
    operationId: verifyLedger
    summary: Recompute every ledger replica's hash chain and balances
    description: The same request again tells how far it has got.
    body: VerificationRequest
    bodiless: true
    answers: {200: Verification, 202: Verification}

schemas:
  Account:
    type: object
    required: [account, debits, credits, balance]
    description: The balance is credits less debits. Inside a trial balance, the currency is left out.
    properties:
      account: {type: string}
      currency: {$ref: Currency}
      debits: {$ref: Total}
      credits: {$ref: Total}
      balance: {$ref: Total}
  SellerBalance:
    type: object
    required: [payable, in_transit, pending]
    properties:
      seller: {$ref: Id}
      currency: {$ref: Currency}
      payable: {$ref: Total}
      in_transit: {$ref: Total}
      reserve: {$ref: Total}
      pending: {$ref: Total}
  EntryKind: {type: string}
  Funds:
    type: object
    required: [checkout, seller, status, currency, amount, created_at]
    properties:
      checkout: {$ref: Id}
      seller: {$ref: Id}
      status: {type: string, enum: [pending, released]}
      currency: {$ref: Currency}
      amount: {$ref: Part}
      to_reserve: {type: integer, format: int64, description: "What the seller's reserve would take of a release now. It is there only with `preview=release`."}
      payable_at: {$ref: Time}
      created_at: {$ref: Time}
      released_at: {$ref: Time}
      released_by: {type: string, enum: [time, call]}
  FundsPage:
    type: object
    required: [funds, more]
    properties:
      funds: {type: array, items: {$ref: Funds}}
      more: {type: boolean}
      next: {type: string}
  Debt:
    type: object
    required: [seller, currency, owed, pending]
    description: The seller's pending funds will go towards what they owe as they are released.
    properties:
      seller: {$ref: Id}
      currency: {$ref: Currency}
      owed: {$ref: Total}
      pending: {$ref: Total}
  BalancePage:
    type: object
    required: [balances, more]
    properties:
      balances: {type: array, items: {$ref: SellerBalance}}
      more: {type: boolean}
      next: {type: string}
  DebtPage:
    type: object
    required: [debts, more]
    properties:
      debts: {type: array, items: {$ref: Debt}}
      more: {type: boolean}
      next: {type: string}
  SellerBalances:
    type: object
    required: [seller, balances]
    properties:
      seller: {$ref: Id}
      balances: {type: array, items: {$ref: SellerBalance}}
  Entry:
    type: object
    required: [id, kind, currency, posted_at, postings]
    description: Only a statement's entries have `payable_change` and `balance`.
    properties:
      id: {type: string}
      kind: {$ref: EntryKind}
      currency: {$ref: Currency}
      posted_at: {$ref: Time}
      seller: {$ref: Id}
      platform: {$ref: PlatformLeg}
      checkout: {$ref: Id}
      refund: {$ref: Id}
      payout: {$ref: Id}
      adjustment: {$ref: Id}
      remittance: {$ref: Id}
      repayment: {$ref: Id}
      write_off: {$ref: Id}
      for_checkout: {type: string, description: The checkout that caused an entry of the reserve.}
      break: {$ref: Id}
      cause: {type: string}
      reason: {$ref: Reason}
      key: {$ref: KeyName}
      actor: {$ref: Actor}
      approved_by: {$ref: Approver}
      gateway_operation: {type: string}
      gateway: {type: string, description: "The one whose part of gateway:clearing it changes. A break's entry has none."}
      postings: {type: array, items: {$ref: Posting}}
      payable_change: {$ref: Total}
      balance: {$ref: SellerBalance}
  Posting:
    type: object
    required: [account, debit, credit]
    properties:
      account: {type: string}
      debit: {$ref: Part}
      credit: {$ref: Part}
  Statement:
    type: object
    required: [seller, currency, total_entries, opening, closing, entries, more]
    properties:
      seller: {$ref: Id}
      currency: {$ref: Currency}
      closed: {type: boolean, description: "Whether the period has ended, so that this statement can never change."}
      total_entries: {$ref: Count}
      opening: {$ref: SellerBalance}
      closing: {$ref: SellerBalance}
      entries: {type: array, items: {$ref: Entry}}
      more: {type: boolean}
      next: {type: string}
  CheckoutEntries:
    type: object
    required: [checkout, final, entries]
    properties:
      checkout: {$ref: Id}
      final: {type: boolean, description: "Whether the checkout has ended, so that all its sales are posted."}
      next: {type: string}
      more: {type: boolean}
      entries: {type: array, items: {$ref: Entry}}
  JournalPage:
    type: object
    required: [entries, next, more]
    properties:
      closed: {type: boolean, description: "Present if the period has ended, so that no entry can be added to it."}
      entries: {type: array, items: {$ref: Entry}}
      next: {type: string}
      more: {type: boolean}
  TrialBalance:
    type: object
    required: [currencies]
    properties:
      currencies: {type: array, items: {$ref: CurrencyTotals}}
  CurrencyTotals:
    type: object
    required: [currency, debits, credits, accounts]
    properties:
      currency: {$ref: Currency}
      debits: {$ref: Total}
      credits: {$ref: Total}
      accounts: {type: array, items: {$ref: Account}}
  Adjustment:
    type: object
    required: [debit, credit, currency, amount, reason]
    properties:
      debit: {type: string, examples: ['platform:fees']}
      credit: {type: string, examples: ['seller:s-17:payable']}
      currency: {$ref: Currency}
      amount: {$ref: Amount}
      reason: {$ref: Reason}
  Remittance:
    type: object
    required: [id, status, currency, amount, key, created_at]
    properties:
      id: {$ref: Id}
      status: {type: string, enum: [posted, failed]}
      reason: {type: string, enum: [exceeds_held]}
      entry: {type: string}
      currency: {$ref: Currency}
      amount: {$ref: Amount}
      key: {$ref: KeyName}
      created_at: {$ref: Time}
  RemittancePage:
    type: object
    required: [remittances, more]
    properties:
      remittances: {type: array, items: {$ref: Remittance}}
      more: {type: boolean}
      next: {type: string}
  VerificationRequest:
    type: object
    properties:
      heads: {type: array, minItems: 1, items: {$ref: ChainHead}, description: Earlier heads that the chains must extend.}
  ChainHead:
    type: object
    required: [ledger_shard, entries, head]
    properties:
      ledger_shard: {type: integer}
      entries: {$ref: Count}
      head: {type: string, pattern: '^[0-9a-f]{64}$'}
  Verification:
    type: object
    required: [id, status, shards]
    properties:
      id: {$ref: Id}
      status: {type: string, enum: [running, passed, failed]}
      shards: {type: array, items: {$ref: ShardVerification}}
  ShardVerification:
    type: object
    required: [ledger_shard, entries_read, replicas_checked, faults]
    properties:
      ledger_shard: {type: integer}
      entries_read: {$ref: Count}
      replicas_checked: {type: integer}
      accounts: {$ref: Count}
      entries: {$ref: Count}
      head: {type: string}
      faults: {type: array, items: {type: string}}
