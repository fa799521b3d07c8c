calls:
  PUT /v1/payout-runs/{id}:
    operationId: startPayoutRun
    summary: Pay every seller whose balance is above a minimum
    description: The id has at most 60 characters.
    body: PayoutRunRequest
    answers: {200: PayoutRun, 202: PayoutRun}
  GET /v1/payout-runs/{id}:
    operationId: getPayoutRun
    summary: A run's progress or summary
    description: Its totals count each seller once, as `paid` or under their reason in `/unpaid`. What it paid to such a seller still counts in the `paid` amount.
    answers: {200: PayoutRun}
  POST /v1/payout-runs/{id}/cancel:
    operationId: cancelPayoutRun
    summary: Start no more of a run's payouts
    description: It is answered once every ledger shard has stopped the run.
    answers: {200: PayoutRun, 202: PayoutRun}
  GET /v1/payout-runs/{id}/unpaid:
    operationId: listUnpaidSellers
    summary: The sellers whom a run skipped or never reached, or whose payout was declined
    description: A page may be short or empty though there is more.
    query: [after, limit]
    answers: {200: UnpaidPage}
  GET /v1/payout-runs/{id}/payouts:
    operationId: listRunPayouts
    summary: The payouts that a run has made
    description: A page may be short or empty though there is more. A seller's parts stay on one page, even beyond the limit.
    query: [after, limit]
    answers: {200: PayoutPage}
  GET /v1/payout-run-preview:
    operationId: previewPayoutRun
    summary: What a run would pay now
    description: It reads every account and reserves nothing. A run pays the balances as it finds them.
    query: [currency]
    parameters:
      - {name: minimum, in: query, schema: {$ref: Part}}
      - {name: group, in: query, schema: {$ref: PayoutGroup}}
    answers: {200: PayoutRunPreview}
  GET /v1/payout-runs:
    operationId: listPayoutRuns
    summary: The runs, newest first
    query: [after, limit]
    answers: {200: PayoutRunPage}
  PUT /v1/payout-schedules/{id}:
    operationId: addPayoutSchedule
    summary: Start a run at fixed intervals
    description: The id has at most 40 characters. In a restored cluster, a new schedule needs `first_at` until the resume.
    body: PayoutScheduleRequest
    answers: {200: PayoutSchedule}
  GET /v1/payout-schedules/{id}:
    operationId: getPayoutSchedule
    summary: Read a schedule
    answers: {200: PayoutSchedule}
  DELETE /v1/payout-schedules/{id}:
    operationId: stopPayoutSchedule
    summary: Stop a schedule, for good
    answers: {200: PayoutSchedule}
  GET /v1/payout-schedules:
    operationId: listPayoutSchedules
    summary: The active schedules
    answers: {200: PayoutSchedules}
  PUT /v1/payout-holds/{id}:
    operationId: placeGlobalHold
    summary: Stop new payouts for all sellers
    description: After a 504 it may be in force at some shards only. It then spreads to the rest by itself.
    body: HoldRequest
    answers: {200: Hold}
  GET /v1/payout-holds/{id}:
    operationId: getGlobalHold
    summary: Read a hold on all sellers
    answers: {200: Hold}
  DELETE /v1/payout-holds/{id}:
    operationId: releaseGlobalHold
    headers: [settingsVersion]
    summary: Release a hold on all sellers, for good
    answers: {200: Hold}
  GET /v1/payout-holds:
    operationId: listGlobalHolds
    summary: The active holds on all sellers
    answers: {200: Holds}
  PUT /v1/sellers/{seller}/payout-holds/{id}:
    operationId: placeSellerHold
    summary: Stop new payouts for one seller
    body: HoldRequest
    answers: {200: Hold}
  GET /v1/sellers/{seller}/payout-holds/{id}:
    operationId: getSellerHold
    summary: Read a hold on one seller
    answers: {200: Hold}
  DELETE /v1/sellers/{seller}/payout-holds/{id}:
    operationId: releaseSellerHold
    headers: [settingsVersion]
    summary: Release a hold on one seller, for good
    answers: {200: Hold}
  GET /v1/sellers/{seller}/payout-holds:
    operationId: listSellerHolds
    summary: The active holds on one seller
    answers: {200: Holds}
  PUT /v1/sellers/{seller}/destination:
    operationId: setDestination
    summary: Say to which account at the provider a seller's payouts go
    body: DestinationRequest
    answers: {200: Destination}
  GET /v1/sellers/{seller}/destination:
    operationId: getDestination
    summary: Read a seller's destination
    answers: {200: Destination}

schemas:
  DestinationRequest:
    type: object
    required: [account]
    properties:
      account: {$ref: Id}
      if_version: {type: integer, minimum: 0, description: "The version that this replaces. A seller's first destination needs none."}
  Destination:
    type: object
    required: [seller, account, version, key, set_at]
    properties:
      seller: {$ref: Id}
      account: {$ref: Id}
      version: {type: integer}
      key: {$ref: KeyName}
      set_at: {$ref: Time}
  PayoutRunRequest:
    type: object
    required: [currency]
    properties:
      currency: {$ref: Currency}
      minimum: {$ref: Part}
      group: {$ref: PayoutGroup}
      gateway: {type: string, description: "The one that pays every seller. By default each is paid by one that has the money."}
  PayoutRun:
    type: object
    required: [id, status, currency, minimum, payout_id, created_at]
    description: >-
      A run that isn't final has its counts only when it is read by itself. `accounts` and `examined` are of all
      currencies, and `sellers` and `sellers_examined` of the run's. `returned` counts its payouts that came back or
      failed later, which `paid` still includes. These last three are only in reads, and are left out while they aren't known.
    properties:
      id: {$ref: Id}
      status: {type: string, enum: [running, completed, canceling, canceled]}
      currency: {$ref: Currency}
      minimum: {$ref: Part}
      group: {$ref: PayoutGroup}
      schedule: {$ref: Id}
      payout_id: {$ref: Id}
      created_at: {$ref: Time}
      finished_at: {$ref: Time}
      on_hold: {type: boolean}
      gateway_retired: {type: boolean, description: 'It waits, since the gateway that would pay is retired.'}
      accounts: {$ref: Count}
      examined: {$ref: Count}
      sellers: {$ref: Count}
      sellers_examined: {$ref: Count}
      returned: {$ref: Tally}
      pending: {$ref: Tally}
      paid: {$ref: Tally}
      declined: {$ref: Tally}
      held: {$ref: Tally}
      id_taken: {$ref: Tally}
      canceled: {$ref: Tally}
      insufficient_funds: {$ref: Tally}
      later_run: {$ref: Tally}
      too_large: {$ref: Tally}
      in_debt: {$ref: Tally}
      left_group: {$ref: Tally}
      gateway: {type: string, description: "The one that pays every seller. By default each is paid by one that has the money."}
  Tally:
    type: object
    required: [count, amount]
    properties:
      count: {$ref: Count}
      amount: {$ref: Total}
  PayoutRunPreview:
    type: object
    required: [currency, minimum, due, held, available, pay_in]
    properties:
      currency: {$ref: Currency}
      minimum: {$ref: Part}
      group: {$ref: PayoutGroup}
      due: {$ref: Tally}
      held: {$ref: Tally}
      in_debt: {$ref: Tally}
      available: {type: integer, format: int64, description: "What the gateways hold by the ledger, less payouts and refunds that are under way."}
      pay_in: {type: integer, format: int64, description: "What they lack for the run, as after coupons and gift cards. It is 0 if they have enough."}
  UnpaidSeller:
    type: object
    required: [seller, reason, amount]
    properties:
      seller: {$ref: Id}
      reason: {type: string, enum: [declined, held, id_taken, canceled, insufficient_funds, later_run, too_large, in_debt, left_group], description: "The amount is what the run left unpaid of the balance. `insufficient_funds` means that the balance fell before its last part started, `later_run` that another run took that part over, and `left_group` that the seller changed their payout group. For a seller whom a canceled run never reached, it is what the run would pay now."}
      amount: {$ref: Total}
  UnpaidPage:
    type: object
    required: [unpaid, more]
    properties:
      unpaid: {type: array, items: {$ref: UnpaidSeller}}
      more: {type: boolean}
      next: {type: string}
  PayoutRunPage:
    type: object
    required: [runs, more]
    properties:
      runs: {type: array, items: {$ref: PayoutRun}}
      more: {type: boolean}
      next: {type: string}
  PayoutScheduleRequest:
    type: object
    required: [currency]
    properties:
      currency: {$ref: Currency}
      minimum: {$ref: Part}
      group: {$ref: PayoutGroup}
      every_s: {type: integer, minimum: 1, maximum: 31622400}
      cron: {type: string, description: 'In place of every_s: minute, hour, day of the month, month and day of the week, as in `0 6 * * MON`. One of the two days must be `*`.'}
      time_zone: {type: string, description: "That of cron, such as Europe/Paris or +05:30. The default is UTC."}
      first_at: {type: string, description: A time or a UTC day. The default is one interval from now.}
      gateway: {type: string, description: "The one that pays every seller. By default each is paid by one that has the money."}
  PayoutSchedule:
    type: object
    required: [id, status, currency, minimum]
    properties:
      id: {$ref: Id}
      status: {type: string, enum: [active, stopped]}
      currency: {$ref: Currency}
      minimum: {$ref: Part}
      group: {$ref: PayoutGroup}
      every_s: {type: integer}
      cron: {type: string}
      time_zone: {type: string}
      next_at: {$ref: Time}
      gateway: {type: string, description: "The one that pays every seller. By default each is paid by one that has the money."}
  PayoutSchedules:
    type: object
    required: [schedules]
    properties:
      schedules: {type: array, items: {$ref: PayoutSchedule}}
  HoldRequest:
    type: object
    required: [reason]
    properties:
      reason: {$ref: Reason}
  Hold:
    type: object
    description: The key that placed it is `key`. One that a version before 0.5 released lacks `released_by` and `released_at`.
    required: [id, status, reason, key, created_at]
    properties:
      id: {$ref: Id}
      status: {type: string, enum: [active, released]}
      version: {type: integer, format: int64, description: It rises with every change.}
      seller: {$ref: Id}
      reason: {$ref: Reason}
      key: {$ref: KeyName}
      created_at: {$ref: Time}
      released_by: {$ref: KeyName}
      released_at: {$ref: Time}
  Holds:
    type: object
    required: [holds]
    properties:
      holds: {type: array, items: {$ref: Hold}}
