calls:
  GET /v1/reconciliation:
    operationId: getReconciliation
    summary: The gateway's and the ledger's totals
    parameters:
      - {name: refresh, in: query, description: "Has a built-in connector read its provider now. An idle one does so only every ten minutes.", schema: {type: boolean}}
      - {name: recheck_ms, in: query, description: "Has a built-in connector list its provider's latest transactions again, since one may have been listed late. It doesn't if it began that at most so long ago, so repeat the call with the time since your first. `lag_ms` is left out until the result has been matched.", schema: {$ref: Count}}
    answers: {200: Reconciliation}
  GET /v1/reconciliation/breaks:
    operationId: listBreaks
    summary: The differences between the gateway's record and the ledger
    query: [after, limit]
    parameters:
      - {name: status, in: query, schema: {type: string, enum: [open, all]}}
      - {name: order, in: query, description: "`oldest` goes shard by shard. `newest` merges the shards by time, at most 100 a page.", schema: {type: string, enum: [oldest, newest]}}
    answers: {200: BreakPage}
  GET /v1/reconciliation/breaks/{id}:
    operationId: getBreak
    summary: Read a break
    answers: {200: Break}
  POST /v1/reconciliation/breaks/{id}/resolve:
    operationId: resolveBreak
    summary: Move a break's amount out of suspense
    description: It can be repeated. 202 means that its entries are still on their way to the ledger.
    body: BreakResolution
    answers: {200: Break, 202: Break}
  GET /v1/reconciliation/rows:
    operationId: listSettlementRows
    summary: The dates of a gateway's settlement rows
    description: Each page is read from the gateway. `tpay reconcile` cuts a period by these dates.
    parameters:
      - {name: gateway, in: query, required: true, schema: {type: string}}
      - {name: after, in: query, description: "The last page's `next`.", schema: {type: string}}
      - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 5000, default: 100}}
    answers: {200: SettlementRowPage}
  GET /v1/late-facts:
    operationId: listLateFacts
    summary: What the gateway did by itself, such as chargebacks, returned payouts and fees
    query: [after, limit]
    parameters:
      - {name: order, in: query, description: "`oldest` goes shard by shard. `newest` merges the shards by time, at most 100 a page.", schema: {type: string, enum: [oldest, newest]}}
      - {name: type, in: query, description: 'Only this type, such as `chargeback`. It needs `order=newest`, and a page may be short though there is a next.', schema: {type: string}}
      - {name: seller, in: query, description: "Only this seller's, likewise.", schema: {$ref: Id}}
    answers: {200: LateFactPage}

schemas:
  Reconciliation:
    type: object
    required: [reconciled, objections, covers_late_failures, totals_match, open_breaks, matched, in_flight, at_rest, currencies, feeds]
    properties:
      reconciled: {type: boolean, description: Whether there is no objection.}
      objections: {type: array, items: {$ref: ReconciliationObjection}}
      covers_late_failures: {type: boolean, description: "False until a cluster from before release 0.7 has read its old operations again. One of those may have failed with no row in the feed, and the verdict says nothing of that."}
      totals_match: {type: boolean}
      open_breaks: {$ref: Count}
      matched: {$ref: Count}
      in_flight: {$ref: Count}
      at_rest: {type: boolean, description: Whether nothing moved while this was read.}
      lag_ms: {$ref: Count}
      can_recheck: {type: boolean, description: Whether `recheck_ms` has an effect.}
      currencies: {type: array, items: {$ref: ReconciledTotals}}
      feeds: {type: array, items: {$ref: SettlementFeed}}
  SettlementRowPage:
    type: object
    required: [rows, next, more]
    properties:
      rows: {type: array, items: {$ref: SettlementRow}}
      next: {type: string}
      more: {type: boolean, description: False once a page is empty.}
  SettlementRow:
    type: object
    required: [seq, id, type, reference]
    properties:
      seq: {$ref: Count}
      id: {type: string}
      type: {type: string, examples: [capture, refund, payout, chargeback, fee, unknown]}
      reference: {type: string}
      created_at: {type: string, format: date-time, description: Absent if the feed gives no time that can be read.}
  ReconciliationObjection:
    type: object
    required: [cause]
    properties:
      cause: {type: string, examples: [totals_differ, overdrawn, open_breaks, feed_unreadable, behind]}
      gateway: {type: integer, description: "The one that is overdrawn, counting from 1."}
      currency: {$ref: Currency}
      amount: {$ref: Total}
  ReconciledTotals:
    type: object
    required: [currency, gateway, ledger, clearing, suspense]
    properties:
      currency: {$ref: Currency}
      gateway: {$ref: Total}
      ledger: {$ref: Total}
      clearing: {$ref: Total}
      suspense: {$ref: Total}
  SettlementFeed:
    type: object
    required: [position]
    properties:
      position: {$ref: Count}
      problem: {type: string}
      balances: {type: array, items: {$ref: GatewayBalance}, description: "What this gateway holds, by the rows of its own feed, its late failures and its resolved unknown rows."}
      balances_up_to: {$ref: Count}
      gateway: {type: string, description: Its name.}
      retired: {type: boolean, description: Its problem is then no objection.}
  GatewayBalance:
    type: object
    required: [currency, amount]
    properties:
      currency: {$ref: Currency}
      amount: {$ref: Total}
  RowAmount:
    type: object
    required: [currency, amount]
    properties:
      currency: {$ref: Currency}
      amount: {type: integer, format: int64, description: As the record has it.}
  Break:
    type: object
    required: [id, status, version, cause, gateway_operation, type, found_at]
    properties:
      id: {$ref: Id}
      status: {type: string, enum: [open, resolved]}
      version: {$ref: Version}
      cause: {type: string, examples: [missing_in_ledger, missing_at_gateway, duplicate, wrong_amount]}
      gateway_operation: {type: string}
      type: {type: string, examples: [capture, refund, payout, chargeback, unknown]}
      detail: {type: string, description: What an unknown row says.}
      direction: {type: string, enum: [in, out, none]}
      reference: {type: string}
      checkout: {$ref: Id}
      seller: {$ref: Id}
      platform: {$ref: PlatformLeg}
      gateway: {$ref: RowAmount}
      ledger: {$ref: RowAmount}
      surplus: {type: array, items: {$ref: RowAmount}, description: "What the gateway has more than the ledger, which a resolution moves. A negative amount is a loss."}
      found_at: {$ref: Time}
      resolution: {type: string, enum: [matched, write_off, seller]}
      resolved_at: {$ref: Time}
      note: {type: string}
      key: {$ref: KeyName}
      gateway_name: {type: string, description: Left out where that is not known.}
  BreakPage:
    type: object
    required: [breaks]
    properties:
      breaks: {type: array, items: {$ref: Break}}
      next: {type: string}
  BreakResolution:
    type: object
    required: [resolution, note]
    properties:
      resolution: {type: string, enum: [write_off, seller], description: Who bears or keeps the amount.}
      note: {$ref: Reason}
      direction: {type: string, enum: [in, out, none], description: "For an unknown row, and only then: what it did to the money at the gateway."}
      currency: {$ref: Currency}
      amount: {type: integer, minimum: 1, description: "With `currency`, for an unknown row that went in or out: what moved. It is required if the break has no `gateway` amount, and replaces that otherwise."}
      version: {type: integer, minimum: 1, description: "The break's, as you saw it. If the break has changed since, the answer is 409 `break_changed`."}
  LateFact:
    type: object
    required: [id, type, gateway_operation, currency, amount, booked_at]
    properties:
      id: {$ref: Id}
      type:
        type: string
        enum: [chargeback, chargeback_reversal, payout_return, capture_failure, refund_failure, payout_failure, fee, fee_reversal, bank_transfer]
      gateway_operation: {type: string}
      parent: {type: string, description: "The gateway's id of the operation that it takes back."}
      refund: {$ref: Id}
      payout: {$ref: Id}
      checkout: {$ref: Id}
      seller: {$ref: Id}
      platform: {$ref: PlatformLeg}
      currency: {$ref: Currency}
      amount: {type: integer, format: int64, description: Negative only for a bank transfer that leaves the gateway.}
      booked_at: {$ref: Time}
      funding: {type: array, items: {$ref: FundingShare}, description: "Beside the amount: what the sources of a failed capture get back, or what those of a failed refund pay again."}
      legs:
        type: array
        description: In place of a seller, if several legs share the capture. It lists what each bore when the fact was booked.
        items: {$ref: LegShare}
      gateway: {type: string, description: Left out where that is not known.}
  LegShare:
    type: object
    required: [amount]
    properties:
      seller: {$ref: Id}
      platform: {$ref: PlatformLeg}
      amount: {type: integer, format: int64}
  LateFactPage:
    type: object
    required: [late_facts]
    properties:
      late_facts: {type: array, items: {$ref: LateFact}}
      next: {type: string}
