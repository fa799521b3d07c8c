calls:
  PUT /v1/sellers/{seller}/settings:
    operationId: putSellerSettings
    summary: Set a seller's reserve, balance to keep, payout group and block on debt
    description: It replaces all of them. A change must name the version that it replaces, or it gets 409 `settings_changed`.
    body: SellerSettingsRequest
    answers: {200: SellerSettings}
  GET /v1/sellers/{seller}/settings:
    operationId: getSellerSettings
    summary: Read a seller's settings
    description: A seller who has never had any has the version 0.
    answers: {200: SellerSettings}
  PUT /v1/sellers/{seller}/repayments/{id}:
    operationId: createRepayment
    summary: Book what a seller has paid into the platform's bank account
    description: More than the debt gets 409 `exceeds_debt`.
    body: DebtRequest
    answers: {200: Entry}
  GET /v1/sellers/{seller}/repayments/{id}:
    operationId: getRepayment
    summary: Read a repayment
    answers: {200: Entry}
  PUT /v1/sellers/{seller}/write-offs/{id}:
    operationId: createWriteOff
    summary: Give up some of a seller's debt
    description: More than the debt gets 409 `exceeds_debt`.
    body: DebtRequest
    answers: {200: Entry}
  GET /v1/sellers/{seller}/write-offs/{id}:
    operationId: getWriteOff
    summary: Read a write-off
    answers: {200: Entry}

schemas:
  PayoutGroup:
    type: string
    pattern: '^[A-Za-z0-9_.-]{1,64}$'
    description: A run pays only the sellers of its group. One that names none pays those who are in none.
  Reserve:
    type: object
    description: A share of each sale's proceeds is held for a time. Refunds and chargebacks draw on it after the leg's pending funds, and before the payable balance. Without it, all that is held is released.
    required: [bps, hold_s]
    properties:
      bps: {type: integer, minimum: 0, maximum: 10000, description: The share in hundredths of a percent.}
      hold_s: {type: integer, minimum: 1, maximum: 63244800, description: A change holds for what is in the reserve already.}
  Keep:
    type: object
    additionalProperties: {type: integer, format: int64, minimum: 0}
    description: By currency, what payouts and runs leave in the payable balance.
  SellerSettingsRequest:
    type: object
    properties:
      reserve: {$ref: Reserve}
      keep: {$ref: Keep}
      payout_group: {$ref: PayoutGroup}
      block_if_in_debt: {type: boolean, description: Whether a debt in any currency blocks all of the seller's payouts.}
      if_version: {type: integer, minimum: 0, default: 0}
  SellerSettings:
    type: object
    required: [seller, version, keep, block_if_in_debt]
    properties:
      seller: {$ref: Id}
      version: {type: integer}
      reserve: {$ref: Reserve}
      keep: {$ref: Keep}
      payout_group: {$ref: PayoutGroup}
      block_if_in_debt: {type: boolean}
      key: {$ref: KeyName}
      actor: {$ref: Actor}
      approved_by: {$ref: Approver}
      set_at: {$ref: Time}
  DebtRequest:
    type: object
    required: [currency, amount, reason]
    properties:
      currency: {$ref: Currency}
      amount: {$ref: Amount}
      reason: {$ref: Reason}
