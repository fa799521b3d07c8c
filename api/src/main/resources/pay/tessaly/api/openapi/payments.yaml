calls:
  PUT /v1/checkouts/{id}:
    operationId: createCheckout
    headers: [era]
    summary: Charge a shopper for one or more sellers
    query: [wait, until]
    body: Order
    answers: {200: Checkout, 202: Checkout}
  GET /v1/checkouts/{id}:
    operationId: getCheckout
    summary: Read a checkout
    query: [wait, until]
    parameters:
      - {name: leg, in: query, description: A seller. The wait ends once that leg has ended., schema: {$ref: Id}}
    answers: {200: Checkout}
  POST /v1/checkouts/{id}/capture:
    operationId: captureCheckout
    summary: Take the money that a manual checkout holds
    description: It can be repeated. A first capture after compensation is decided gets 409.
    query: [wait, until]
    answers: {200: Checkout, 202: Checkout}
  POST /v1/checkouts/{id}/resume:
    operationId: resumeCheckout
    summary: Say that the shopper is back from 3-D Secure
    description: The gateway is asked at once how the challenge went. It is safe at any time, and only saves waiting.
    query: [wait, until]
    answers: {200: Checkout, 202: Checkout}
  PUT /v1/checkouts/{id}/attempts/{number}:
    operationId: createAttempt
    summary: Try another payment method after a decline
    description: The order is attempt 1. The next number is taken only while the status is `requires_payment_method`, and otherwise gets 409 `attempt_not_due`. A number that another payment method has taken gets 409 `id_reused`.
    query: [wait, until]
    path: {number: {type: integer, minimum: 2, maximum: 10}}
    body: AttemptRequest
    answers: {200: Checkout, 202: Checkout}
  GET /v1/era:
    operationId: getEra
    summary: The era that a new payment must name in `Tpay-Era`
    description: Save it with the payment's id before the first attempt, and send the saved one with every repeat.
    answers: {200: Era}
  POST /v1/checkouts/{id}/confirm:
    operationId: confirmCheckout
    summary: After a restore, say that every cancel of a manual checkout has been sent again
    description: Until then, the capture of one from before the resume gets 409 `hold_in_doubt`, if it has several legs or no card part, or wasn't authorized in the backup.
    query: [wait, until]
    answers: {200: Checkout, 202: Checkout}
  POST /v1/checkouts/{id}/cancel:
    operationId: cancelCheckout
    summary: Undo a checkout
    description: It can be repeated. Once completion is decided it gets 409; refund the checkout instead. It may get 504 until the gateway has confirmed the void.
    query: [wait, until]
    answers: {200: Checkout, 202: Checkout}
  PUT /v1/checkouts/{checkout}/refunds/{id}:
    operationId: createRefund
    headers: [era]
    summary: Give back all or part of one leg
    description: The card and each source get their share. Fee and tax go back pro rata unless they are given, and more than is left of either gets 422. A refund that can't be made is saved as failed.
    query: [wait]
    body: RefundRequest
    answers: {200: Refund, 202: Refund}
  GET /v1/checkouts/{checkout}/refunds/{id}:
    operationId: getRefund
    summary: Read a refund
    query: [wait]
    answers: {200: Refund}
  PUT /v1/sellers/{seller}/payouts/{id}:
    operationId: createPayout
    headers: [era]
    summary: Send a seller some of their payable balance
    description: A payout that the balance doesn't cover is saved as failed.
    query: [wait]
    body: Money
    answers: {200: Payout, 202: Payout}
  GET /v1/sellers/{seller}/payouts/{id}:
    operationId: getPayout
    summary: Read a payout
    query: [wait]
    answers: {200: Payout}
  GET /v1/sellers/{seller}/payouts:
    operationId: listPayouts
    summary: A seller's payouts, newest first
    query: [after, limit]
    answers: {200: PayoutPage}
  GET /v1/node/checkouts:
    operationId: getLedCheckouts
    summary: The checkouts whose shards this node leads
    description: A hint for clients that know every node. Any node answers any call, and forwards those that aren't its own.
    answers: {200: LedCheckouts}

schemas:
  LedCheckouts:
    type: object
    required: [ranges, slices]
    properties:
      ranges: {type: integer, description: How many equal ranges an id's first hash is divided into.}
      slices: {type: array, items: {$ref: CheckoutSlice}}
  CheckoutSlice:
    type: object
    description: The ids of one range whose second hash has `bits` as its lowest `depth` bits.
    required: [range, depth, bits]
    properties:
      range: {type: integer}
      depth: {type: integer}
      bits: {type: integer}
  Capture:
    type: string
    enum: [automatic, manual]
    description: A manual checkout stays authorized until it is captured or canceled, or until its `hold_expires_at`.
  Order:
    type: object
    required: [shopper, currency, legs]
    properties:
      shopper: {$ref: Id}
      currency: {$ref: Currency}
      payment_method: {type: string, minLength: 1, maxLength: 255, description: "The gateway's token, never a card number. It is needed unless funding pays every leg whole."}
      legs: {type: array, minItems: 1, maxItems: 50, items: {$ref: OrderLeg}}
      timeout_s: {type: integer, minimum: 1, description: It is undone if not captured by then. The default is 900.}
      three_d_secure: {$ref: ThreeDSecure}
      capture: {$ref: Capture}
      metadata: {$ref: Metadata}
      payment_methods: {type: array, minItems: 1, maxItems: 8, items: {$ref: PaymentMethod}, description: "In place of payment_method, in the order of preference."}
      retry_until: {$ref: RetryUntil}
  RetryUntil:
    type: string
    format: date-time
    description: Until this time, a decline leaves the checkout waiting for another payment method. It may be 30 days ahead.
  AttemptRequest:
    type: object
    description: It has one of the two, as an order does.
    properties:
      payment_method: {type: string, minLength: 1, maxLength: 255}
      payment_methods: {type: array, minItems: 1, maxItems: 8, items: {$ref: PaymentMethod}}
  Attempt:
    type: object
    required: [number, status, gateway]
    properties:
      number: {type: integer}
      status: {type: string, enum: [pending, authorized, declined, abandoned], description: It is abandoned if the order ended during 3-D Secure or before the gateway had made it.}
      decline_code: {$ref: DeclineCode}
      gateway: {type: string}
      payment_method: {type: string, description: "Left out wherever the checkout's is, and if a restore has lost it."}
      payment_methods: {type: array, items: {$ref: PaymentMethod}}
  ThreeDSecure:
    type: object
    description: Lets the gateway challenge the shopper. Without it, a card that needs a challenge is declined.
    required: [return_url]
    properties:
      return_url: {type: string, maxLength: 2048, description: "Where the shopper is sent after the challenge. What isn't ASCII is escaped, and its host put in Punycode."}
      timeout_s:
        type: integer
        minimum: 1
        maximum: 3600
        description: How long the shopper has, by default 600. The order's own `timeout_s` starts again when they pass.
  ShopperAction:
    type: object
    description: What the shopper must do, while the status is `requires_action`. Only events, and answers to a `checkout` or admin key, have it.
    required: [type, url, expires_at]
    properties:
      type: {type: string, examples: [redirect]}
      url: {type: string}
      expires_at: {$ref: Time}
  OrderLeg:
    type: object
    description: One for each seller or platform leg, so it has either `seller` or `platform`. The amount is the gross price with its tax, and the seller earns it less fee and tax.
    required: [amount]
    properties:
      seller: {$ref: Id}
      platform: {$ref: PlatformLeg}
      funding: {type: array, maxItems: 10, items: {$ref: FundingShare}, description: What pays the leg beside the card.}
      amount: {$ref: Amount}
      fee: {$ref: Part}
      tax: {$ref: Part}
      payable_at: {type: string, format: date-time, description: "The seller's share is pending until this time, or an earlier release."}
      payable_on_release: {type: boolean, description: "The seller's share is pending until it is released."}
  CheckoutStatus:
    type: string
    enum: [pending, requires_action, requires_payment_method, authorized, completed, compensating, compensated]
    description: Final are `completed` (captured and posted) and `compensated` (its authorization is voided, and its captures are given back).
  Checkout:
    type: object
    required: [id, status, version, shopper, currency, timeout_s, capture, legs, created_at]
    properties:
      key: {$ref: KeyName}
      actor: {$ref: Actor}
      id: {$ref: Id}
      status: {$ref: CheckoutStatus}
      version: {$ref: Version}
      reason: {type: string, enum: [authorization_declined, capture_declined, timed_out, canceled]}
      shopper: {$ref: Id}
      currency: {$ref: Currency}
      payment_method: {type: string, description: "Left out in searches and webhooks, and for a support key."}
      metadata: {$ref: Metadata}
      decline_code: {$ref: DeclineCode}
      refunded: {$ref: Refunded}
      charged_back: {$ref: ChargedBack}
      timeout_s: {type: integer}
      card_amount: {$ref: CardAmount}
      capture: {$ref: Capture}
      per_leg: {type: boolean, description: True once a leg was captured or canceled alone. It completes if any leg is captured.}
      legs: {type: array, items: {$ref: Leg}}
      created_at: {$ref: Time}
      three_d_secure: {$ref: ThreeDSecure}
      action: {$ref: ShopperAction}
      retry_until: {$ref: RetryUntil}
      attempts: {type: array, items: {$ref: Attempt}, description: "Present with retry_until. The first is the order's own."}
      hold_expires_at:
        type: string
        format: date-time
        description: While a manual checkout waits for its capture, when the legs that aren't captured are canceled instead. `timeout_s` starts at the capture.
      capture_before: {type: string, format: date-time, description: 'When the hold expires at the gateway, if that has said so. `hold_expires_at` comes somewhat before.'}
      one_capture: {type: boolean, description: "Present if its gateway allows one capture for the order, so legs that are captured one by one wait for the last."}
      hold_in_doubt: {type: boolean, description: 'Present if a restore may have lost a cancel or timeout of this manual checkout. Its capture gets 409 `hold_in_doubt` until it is confirmed.'}
      finished_at: {$ref: Time}
      gateway: {type: string, description: The one in use. It can change only while the status is pending.}
      payment_methods: {type: array, items: {$ref: PaymentMethod}, description: Left out wherever payment_method is.}
  Leg:
    type: object
    required: [amount, fee, tax, status]
    properties:
      decline_code: {$ref: DeclineCode}
      refunded: {$ref: Refunded}
      charged_back: {$ref: ChargedBack}
      seller: {$ref: Id}
      platform: {$ref: PlatformLeg}
      funding: {type: array, items: {$ref: FundingShare}}
      card_amount: {$ref: CardAmount}
      amount: {$ref: Amount}
      fee: {$ref: Part}
      tax: {$ref: Part}
      payable_at: {$ref: Time}
      payable_on_release: {type: boolean}
      status: {type: string, enum: [pending, capturing, captured, declined, canceled, reversed], description: A captured leg is reversed if its checkout is compensated.}
      capture: {$ref: LegCapture}
      reason: {type: string, enum: [canceled, timed_out], description: Why a leg that ended alone was never captured.}
      finished_at: {$ref: Time}
  RefundRequest:
    type: object
    description: It names its leg by `seller` or `platform`. The amount is gross, and the seller bears what fee, tax and platform_share leave of it.
    required: [amount]
    properties:
      refund_reason: {$ref: RefundReason}
      metadata: {$ref: Metadata}
      seller: {$ref: Id}
      amount: {$ref: Amount}
      platform: {$ref: PlatformLeg}
      fee: {$ref: Part}
      tax: {$ref: Part}
      platform_share: {$ref: PlatformShare}
  Refund:
    type: object
    required: [id, status, version, checkout, currency, amount, fee, tax, created_at]
    properties:
      id: {$ref: Id}
      status: {type: string, enum: [pending, succeeded, failed]}
      version: {$ref: Version}
      reason: {type: string, enum: [checkout_not_completed, exceeds_captured, declined]}
      decline_code: {$ref: DeclineCode}
      failed_late: {type: boolean, description: "Only in a checkout's list of refunds: it succeeded, and the gateway declined it later."}
      refund_reason: {$ref: RefundReason}
      metadata: {$ref: Metadata}
      key: {type: string, description: The name of the key that made it.}
      actor: {$ref: Actor}
      approved_by: {$ref: Approver}
      checkout: {$ref: Id}
      seller: {$ref: Id}
      platform: {$ref: PlatformLeg}
      funding: {type: array, items: {$ref: FundingShare}}
      card_amount: {$ref: CardAmount}
      platform_share: {$ref: PlatformShare}
      currency: {$ref: Currency}
      amount: {$ref: Amount}
      fee: {$ref: Part}
      tax: {$ref: Part}
      created_at: {$ref: Time}
      finished_at: {$ref: Time}
  Payout:
    type: object
    required: [id, status, version, seller, currency, amount, created_at]
    properties:
      key: {$ref: KeyName}
      actor: {$ref: Actor}
      approved_by: {$ref: Approver}
      id: {$ref: Id}
      status: {type: string, enum: [pending, paid, failed, returned]}
      version: {$ref: Version}
      reason: {type: string, enum: [insufficient_funds, declined, held, in_debt]}
      decline_code: {$ref: DeclineCode}
      seller: {$ref: Id}
      currency: {$ref: Currency}
      amount: {$ref: Amount}
      created_at: {$ref: Time}
      finished_at: {$ref: Time}
      returned_amount: {$ref: Amount}
      gateway: {type: string, description: The one that was asked to pay it.}
  PayoutPage:
    type: object
    required: [payouts, more]
    properties:
      payouts: {type: array, items: {$ref: Payout}}
      more: {type: boolean}
      next: {type: string}
