calls:
  PUT /v1/late-facts/{id}/allocation:
    operationId: allocateChargeback
    summary: Move all or part of a chargeback's cost from its seller to the platform
    description: A chargeback is allocated once, and a won dispute undoes that. It can be repeated with the same amounts. A win names only its capture, so its amount tells which dispute it is of. Between equal disputes it undoes the allocation, and you can allocate the other.
    parameters:
      - {name: seller, in: query, description: "The seller or platform leg whose share is meant, if several legs share the chargeback.", schema: {$ref: Id}}
    body: AllocationRequest
    answers: {200: Allocation}
  GET /v1/late-facts/{id}/allocation:
    operationId: getAllocation
    summary: Read what was moved of a chargeback's cost
    parameters:
      - {name: seller, in: query, description: "The seller or platform leg whose share is meant, if several legs share the chargeback.", schema: {$ref: Id}}
    answers: {200: Allocation}
  PUT /v1/late-facts/{id}/shares:
    operationId: divideChargeback
    summary: Say which legs bear a chargeback of an order's one capture
    description: The amounts add up to the chargeback, and a leg that is left out bears nothing. They can't change once a share is allocated or won.
    body: ChargebackShares
    answers: {200: ChargebackShares}
  GET /v1/late-facts/{id}/shares:
    operationId: getChargebackShares
    summary: Read which legs bear a chargeback of an order's one capture now
    answers: {200: ChargebackShares}

schemas:
  ChargebackShares:
    type: object
    required: [legs]
    properties:
      legs: {type: array, minItems: 1, maxItems: 50, items: {$ref: LegShare}}
  PlatformLeg:
    type: string
    pattern: '^[A-Za-z0-9][A-Za-z0-9_.-]{0,63}$'
    description: In place of `seller`, the name of a leg of the platform's own. It is credited to `platform:revenue:{name}`, which no payout run pays.
  FundingShare:
    type: object
    description: What a source pays of a leg's gross amount, or gets back of a refund's. Its account is `platform:funding:{source}`.
    required: [source, amount]
    properties:
      source: {$ref: Id}
      amount: {$ref: Amount}
  CardAmount:
    type: integer
    format: int64
    description: What the funding leaves for the card. Where it is left out, the card has the whole amount.
  PlatformShare:
    type: integer
    format: int64
    minimum: 0
    description: What the platform bears in the seller's place, beside any fee and tax. It is debited to `platform:goodwill`.
  AllocationRequest:
    type: object
    description: Each defaults to 0. Together they are at most what the seller still bears, and fee and tax at most what is left of the leg's.
    properties:
      fee: {$ref: Part}
      tax: {$ref: Part}
      platform_share: {$ref: PlatformShare}
      disputed: {type: integer, minimum: 1, description: "For one that a restore lost: how much of the chargeback hadn't been won back when it was first made."}
  Allocation:
    type: object
    required: [checkout, gateway_operation, currency, fee, tax, platform_share, key, created_at]
    properties:
      checkout: {$ref: Id}
      seller: {$ref: Id}
      platform: {$ref: PlatformLeg}
      gateway_operation: {type: string, description: "The gateway's id of the chargeback."}
      currency: {$ref: Currency}
      fee: {$ref: Part}
      tax: {$ref: Part}
      platform_share: {$ref: PlatformShare}
      key: {type: string, description: The name of the key that made it.}
      created_at: {$ref: Time}
      actor: {$ref: Actor}
      approved_by: {$ref: Approver}
