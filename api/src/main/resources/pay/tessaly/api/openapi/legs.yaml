calls:
  POST /v1/checkouts/{id}/legs/{seller}/capture:
    operationId: captureLeg
    headers: [requestId]
    summary: Capture one seller's leg of a manual checkout, for its amount or less
    description: >-
      The leg posts and ends alone. The status code and `wait` go by the leg, so 200 means that it has ended.
      It can be repeated with the same terms. For half the leg or less, a repeat gets 409 unless it has an `id` or the same `Tpay-Request-Id`.
      An empty body, or none, captures all of the leg.
    query: [wait]
    body: LegTerms
    bodiless: true
    answers: {200: Checkout, 202: Checkout}
  POST /v1/checkouts/{id}/legs/{seller}/cancel:
    operationId: cancelLeg
    summary: Drop one seller's leg of a manual checkout
    description: It can be repeated. Once the leg's capture is asked for it gets 409; refund the leg instead. A declined leg gets 200, and stays declined.
    query: [wait]
    answers: {200: Checkout, 202: Checkout}

schemas:
  LegTerms:
    type: object
    description: None may exceed the leg's own. The amount defaults to the leg's, and fee and tax to their share of it.
    properties:
      id: {$ref: CaptureId}
      amount: {$ref: Amount}
      fee: {$ref: Part}
      tax: {$ref: Part}
  CaptureId:
    type: string
    pattern: '^[A-Za-z0-9_.-]{1,64}$'
    description: Your name for the capture, such as its parcel's number. A second capture of the leg under another name gets 409, even with the same terms.
  LegCapture:
    type: object
    description: What a leg that is captured alone is captured for. Its sale and refunds go by these.
    required: [amount, fee, tax]
    properties:
      id: {$ref: CaptureId}
      amount: {$ref: Amount}
      fee: {$ref: Part}
      tax: {$ref: Part}
      funding: {type: array, items: {$ref: FundingShare}}
      card_amount: {$ref: CardAmount}
