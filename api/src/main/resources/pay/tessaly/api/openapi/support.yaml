calls:
  GET /v1/search/checkouts:
    operationId: searchCheckouts
    summary: Find checkouts by their shopper, or by an operation's id at the gateway
    description: Give one of the two. The results have no `payment_method`. An operation is found once the gateway has told its id, in an answer or a callback.
    parameters:
      - {name: shopper, in: query, schema: {$ref: Id}}
      - {name: gateway_operation, in: query, schema: {type: string}, description: "Of an authorization, capture, void, refund or chargeback."}
      - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 50}}
    query: [after]
    answers: {200: FoundCheckouts}
  GET /v1/search/payouts:
    operationId: searchPayouts
    summary: Find a payout by the gateway's id of it, or of a return of it
    description: For a while after an upgrade from 0.4 or earlier, a search that finds nothing gets 503, since old payouts are still being indexed.
    parameters:
      - {name: gateway_operation, in: query, required: true, schema: {type: string}}
    answers: {200: FoundPayouts}
  GET /v1/checkouts/{id}/refunds:
    operationId: listRefunds
    summary: A checkout's refunds, the pending ones first and then the last to end
    description: It has every refund that was acknowledged before the call. A change of the refunded amount raises the checkout's `version`.
    parameters:
      - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 50}}
    query: [after]
    answers: {200: RefundPage}
  PUT /v1/checkouts/{checkout}/full-refunds/{id}:
    operationId: createFullRefund
    headers: [era]
    summary: Give back all that remains of an order, or of one seller's leg
    description: It makes one ordinary refund for each leg that has money left. The id has 57 characters at most.
    query: [wait]
    body: FullRefundRequest
    bodiless: true
    answers: {200: FullRefund, 202: FullRefund}
  GET /v1/checkouts/{checkout}/full-refunds/{id}:
    operationId: getFullRefund
    summary: Read a full refund
    query: [wait]
    answers: {200: FullRefund}

schemas:
  Metadata:
    type: object
    maxProperties: 20
    additionalProperties: {type: string, maxLength: 500}
    description: Your own labels, with names like ids, and 2,048 bytes in all. They can't be changed.
  RefundReason: {type: string, maxLength: 500, description: Why the refund was asked for.}
  DeclineCode: {type: string, description: "The gateway's reason for a decline, as it gave it."}
  Refunded: {type: integer, format: int64, description: By refunds that have succeeded or are pending. Left out while 0.}
  ChargedBack: {type: integer, format: int64, description: Less the disputes that were won. Left out while 0.}
  FoundCheckouts:
    type: object
    required: [checkouts, complete, more]
    properties:
      checkouts: {type: array, items: {$ref: Checkout}}
      complete: {type: boolean, description: False if the index is behind or a shard is very busy. Then recent checkouts may be missing.}
      more: {type: boolean}
      next: {type: string}
  FoundPayouts:
    type: object
    required: [payouts]
    properties:
      payouts: {type: array, items: {$ref: Payout}}
  RefundPage:
    type: object
    required: [refunds, more]
    properties:
      refunds: {type: array, items: {$ref: Refund}}
      more: {type: boolean}
      next: {type: string}
  FullRefundRequest:
    type: object
    properties:
      seller: {$ref: Id}
      platform: {$ref: PlatformLeg}
      refund_reason: {$ref: RefundReason}
      metadata: {$ref: Metadata}
      max_amount: {type: integer, format: int64, minimum: 1, description: "If more remains, a new request gets 409 `more_remains`."}
  FullRefund:
    type: object
    required: [id, status, checkout, amount, created_at, refunds]
    properties:
      id: {$ref: Id}
      status: {type: string, enum: [pending, succeeded, failed], description: Failed if any of its refunds did. The others stand.}
      checkout: {$ref: Id}
      seller: {$ref: Id}
      platform: {$ref: PlatformLeg}
      amount: {type: integer, format: int64, description: Of its refunds together. It is 0 if nothing remained.}
      funding: {type: array, items: {$ref: FundingShare}}
      card_amount: {$ref: CardAmount}
      created_at: {$ref: Time}
      refund_reason: {$ref: RefundReason}
      metadata: {$ref: Metadata}
      key: {type: string, description: The name of the key that made it.}
      actor: {$ref: Actor}
      refunds: {type: array, items: {$ref: Refund}}
