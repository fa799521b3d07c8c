calls:
  GET /v1/audit:
    operationId: listAuditEvents
    summary: Who did what, oldest first
    description: A page may be short or empty while `more` is true. Its `next` stays good, and later gives what has happened since.
    query: [after, limit]
    parameters:
      - {name: from, in: query, description: 'The first UTC day, or a time.', schema: {type: string}}
      - {name: to, in: query, description: 'The last UTC day, or a time to stop before.', schema: {type: string}}
      - {name: key, in: query, description: Only what the key of this name did., schema: {type: string}}
      - {name: actor, in: query, description: Only what was done with this `Tpay-Actor`., schema: {type: string}}
    answers: {200: AuditPage}
  GET /v1/ledger-summary:
    operationId: getLedgerSummary
    summary: A period's figures for each currency, with its accounts' balances and each gateway's share
    description: In a gateway's figures, the part of a chargeback beyond its seller's share is under `clawbacks` or `breaks`.
    parameters:
      - {name: from, in: query, required: true, description: 'The first day, or a time on a quarter hour.', schema: {type: string}}
      - {name: to, in: query, required: true, description: 'The last day, or a quarter hour to stop before.', schema: {type: string}}
      - {name: time_zone, in: query, description: 'That of the days, such as Europe/Berlin.', schema: {type: string, default: UTC}}
      - {name: format, in: query, schema: {type: string, enum: [json, csv]}}
      - {name: amounts, in: query, description: "With `major`, CSV has 12.50 for 1250 cents.", schema: {type: string, enum: [minor, major]}}
    answers: {200: [LedgerSummary, text/csv]}

schemas:
  Actor: {type: string, maxLength: 255, description: "The request's `Tpay-Actor`."}
  MaxAmount:
    type: object
    description: By currency, the most minor units that one request may move. A currency that isn't listed is refused.
    additionalProperties: {$ref: Count}
  AuditEvent:
    type: object
    required: [id, type, timestamp, key]
    properties:
      id: {type: string}
      type: {type: string, examples: [refund.created, key.revoked]}
      timestamp: {$ref: Time}
      key: {$ref: KeyName}
      actor: {$ref: Actor}
      approved_by: {$ref: Approver}
      subject: {type: string, description: "The id of the refund, payout, key or other thing that the type names."}
      checkout: {$ref: Id}
      seller: {$ref: Id}
      platform: {$ref: PlatformLeg}
      currency: {$ref: Currency}
      amount: {type: integer, format: int64}
      request:
        type: object
        description: How to repeat a change of the books or the settings that leaves no trace at a gateway.
        required: [method, path]
        properties:
          method: {type: string}
          path: {type: string}
          body: {type: object, additionalProperties: true}
          withheld: {type: array, items: {type: string}, description: The fields that were left out of the body since they may hold secrets.}
  Audited:
    type: object
    required: [record]
    properties:
      record: {$ref: AuditRecord}
  AuditPage:
    type: object
    required: [events, next, more]
    properties:
      events: {type: array, items: {$ref: AuditEvent}}
      next: {type: string}
      more: {type: boolean}
  LedgerSummary:
    type: object
    required: [from, to, closed, currencies]
    properties:
      from: {$ref: Time}
      to: {$ref: Time}
      closed: {type: boolean, description: Nothing can be posted into the period any more.}
      currencies: {type: array, items: {$ref: CurrencySummary}}
  CurrencySummary:
    type: object
    required: [currency, sales, funding, fees, tax, refunds, chargebacks, payouts, accounts, gateways]
    properties:
      currency: {$ref: Currency}
      sales: {$ref: Total}
      funding: {$ref: Total}
      fees: {$ref: Total}
      tax: {$ref: Total}
      refunds: {$ref: Total}
      chargebacks: {$ref: Total}
      payouts: {$ref: Total}
      accounts: {type: array, items: {$ref: AccountSummary}}
      gateways: {type: array, items: {$ref: GatewaySummary}}
  AccountSummary:
    type: object
    required: [account, opening, debits, credits, closing]
    properties:
      account: {type: string}
      opening: {$ref: Total}
      debits: {$ref: Total}
      credits: {$ref: Total}
      closing: {$ref: Total}
  GatewaySummary:
    type: object
    description: Money that came to the gateway is positive, and money that left it negative.
    required: [captures, refunds, chargebacks, clawbacks, payouts, gateway_fees, transfers, breaks, net]
    properties:
      gateway: {type: string}
      captures: {$ref: Total}
      refunds: {$ref: Total}
      chargebacks: {$ref: Total}
      clawbacks: {$ref: Total}
      payouts: {$ref: Total}
      gateway_fees: {$ref: Total}
      transfers: {$ref: Total}
      breaks: {$ref: Total}
      net: {$ref: Total}
