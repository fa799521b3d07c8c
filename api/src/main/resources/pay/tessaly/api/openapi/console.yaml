calls:
  GET /v1/overview:
    operationId: getOverview
    summary: The whole cluster's rates, latencies and health
    answers: {200: Overview}
  GET /v1/overview/history:
    operationId: getOverviewHistory
    summary: An overview for every ten seconds of the last half hour
    description: A support key gets only the consoles.
    answers: {200: OverviewHistory}
  GET /v1/stuck-checkouts:
    operationId: listStuckCheckouts
    summary: The checkouts that have waited longest, and for what
    query: [after]
    parameters:
      - {name: for_s, in: query, description: The least wait., schema: {type: integer, minimum: 0, default: 10}}
      - {name: cause, in: query, description: Only those that wait for an operator., schema: {type: string, enum: [needs_operator]}}
      - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 500, default: 50}}
    answers: {200: InspectedCheckouts}
  GET /v1/stuck-transfers:
    operationId: listStuckTransfers
    summary: The refunds and payouts that have waited longest, and for what
    query: [after]
    parameters:
      - {name: for_s, in: query, description: The least wait., schema: {type: integer, minimum: 0, default: 10}}
      - {name: cause, in: query, description: Only those that wait for an operator., schema: {type: string, enum: [needs_operator]}}
      - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 500, default: 50}}
    answers: {200: StuckTransfers}
  POST /v1/stuck-calls/settle:
    operationId: settleStuckCall
    summary: Settle a stuck gateway call by an operator's word
    description: >-
      A success is checked at the gateway. A failure stops the call's requests and outwaits the last, and an operation
      that shows up meanwhile still counts. After a 202, repeat it with the answer's attempt until it gives 200.
    body: CallFinding
    answers: {200: SettledCall, 202: SettledCall}
  GET /v1/recent-checkouts:
    operationId: listRecentCheckouts
    summary: The checkouts that finished last. A shard forgets its own when its leader changes
    parameters:
      - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 50, default: 50}}
    answers: {200: InspectedCheckouts}
  GET /v1/waiting-checkouts:
    operationId: listWaitingCheckouts
    summary: The checkouts that wait for a shopper's 3-D Secure or another card, or to be captured
    description: >-
      They come shard by shard, and a page may be short or empty before the last. The pages have every checkout that
      waits all the while, unless its hold expires. One that its client changes between pages may come twice.
    query: [after]
    parameters:
      - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 100, default: 50}}
    answers: {200: WaitingCheckouts}
  GET /v1/checkouts/{id}/refund-preview:
    operationId: previewRefund
    summary: For each captured leg, who would get what of a refund now
    parameters:
      - {name: amount, in: query, description: "By default, and at most, all that the leg has left.", schema: {type: integer, format: int64, minimum: 1}}
    answers: {200: RefundPreview}
  GET /v1/checkouts/{id}/timeline:
    operationId: getTimeline
    summary: A checkout's gateway operations, and what it waits for
    answers: {200: InspectedCheckout}
  POST /v1/checkouts/{id}/redrive:
    operationId: redriveCheckout
    summary: End the pauses of a checkout's open calls
    description: They keep their keys, so this can't move money twice.
    answers: {200: InspectedCheckout}
  GET /v1/session:
    operationId: getSession
    summary: Which key this is, and which cluster
    answers: {200: Session}
  GET /v1/sandbox:
    operationId: getSandbox
    summary: The sandbox's controls. Only under `tpay up`
    answers: {200: Sandbox}
  PUT /v1/sandbox:
    operationId: changeSandbox
    summary: Start traffic, change the gateway's faults, or kill a node. Only under `tpay up`
    body: SandboxChange
    answers: {200: Sandbox}
  POST /v1/sandbox/surprises:
    operationId: springSurprise
    summary: Have the gateway make a chargeback, a returned payout or breaks. Only under `tpay up`
    body: Surprise
    answers: {200: Sandbox}
  GET /:
    operationId: getConsole
    summary: The web console
    answers: {200: text/html}
  GET /console/{file}:
    operationId: getConsoleFile
    summary: One of the console's files
    answers: {200: [text/html, text/javascript, text/css, image/svg+xml]}
  GET /console/pages/{file}:
    operationId: getConsolePage
    summary: The script of one of the console's pages
    answers: {200: text/javascript}

schemas:
  InspectedCheckout:
    description: A list leaves out the phase, the shard and the operations.
    allOf:
      - {$ref: Checkout}
      - type: object
        required: [total]
        properties:
          total: {$ref: Total}
          waiting: {$ref: Waiting}
          phase: {type: string}
          shard: {type: integer}
          times_out_at: {$ref: Time}
          abandoned_gateways: {type: array, items: {$ref: Id}, description: Those that it has failed over from.}
          refundable: {type: array, items: {$ref: Count}, description: What each leg has left to refund. It is there once every node runs 0.6.}
          failed_legs: {type: array, items: {type: integer}, description: "The places, from 0, of the legs whose capture succeeded and failed later."}
          operations: {type: array, items: {$ref: Operation}}
  Waiting:
    type: object
    required: [cause, detail, for_ms, open_calls]
    properties:
      cause: {type: string, examples: [gateway_not_answering, gateway_pending, needs_operator, ledger, capture_request]}
      detail: {type: string}
      for_ms: {$ref: Count}
      open_calls: {type: integer}
      references: {type: array, items: {type: string}, description: "The open calls' references at the gateway."}
  CallFinding:
    type: object
    required: [reference, outcome]
    properties:
      reference: {type: string}
      attempt: {type: integer, minimum: 1, description: "The latest, unless given. A reversal's is the one that ends its reference."}
      outcome: {type: string, enum: [succeeded, failed]}
      gateway_operation: {type: string, description: "The gateway's id, for a call that succeeded."}
  SettledCall:
    type: object
    required: [status, attempt]
    properties:
      status: {type: string, enum: [open, succeeded, declined, replaced]}
      attempt: {type: integer}
      gateway_operation: {type: string}
  Operation:
    type: object
    required: [kind, amount, attempt, reference, status]
    properties:
      kind: {type: string, enum: [authorization, capture, void, reversal]}
      seller: {$ref: Id}
      platform: {$ref: PlatformLeg}
      amount: {$ref: Total}
      attempt: {type: integer}
      reference: {type: string}
      status: {type: string, enum: [open, succeeded, declined, abandoned], description: An authorization is abandoned if its order ended during 3-D Secure or before the gateway had made it.}
      open_for_ms: {$ref: Count}
      gateway_operation: {type: string}
      decline_code: {$ref: DeclineCode}
      failed_late: {type: boolean, description: "There if it succeeded, and the gateway declined it later."}
      progress: {$ref: CallProgress}
  CallProgress:
    type: object
    required: [activity, requests, outcome_unknown]
    properties:
      activity: {type: string, examples: [queued, paused, sending, searching, polling]}
      requests: {type: integer}
      outcome_unknown: {type: boolean}
      last_result: {type: string, examples: [no_answer, error, throttled, pending]}
      next_in_ms: {$ref: Count}
  InspectedCheckouts:
    type: object
    required: [silent_shards, checkouts]
    properties:
      total: {$ref: Count}
      silent_shards: {type: integer, description: "Shards that didn't answer, whose checkouts are missing here."}
      checkouts: {type: array, items: {$ref: InspectedCheckout}}
      more: {type: boolean}
      next: {type: string}
  WaitingCheckouts:
    type: object
    required: [checkouts, more]
    properties:
      checkouts: {type: array, items: {$ref: InspectedCheckout}}
      more: {type: boolean}
      next: {type: string}
  RefundPreview:
    type: object
    required: [legs]
    properties:
      legs: {type: array, items: {$ref: LegRefundPreview}}
  LegRefundPreview:
    type: object
    description: "`charged_to_seller` is what the seller bears of the leg's chargebacks, which the platform can take over."
    required: [amount, fee_left, tax_left, charged_to_seller]
    properties:
      seller: {$ref: Id}
      platform: {$ref: PlatformLeg}
      amount: {$ref: Part}
      card_amount: {$ref: CardAmount}
      funding: {type: array, items: {$ref: FundingShare}}
      fee_left: {$ref: Part}
      tax_left: {$ref: Part}
      charged_to_seller: {$ref: Part}
  StuckTransfer:
    type: object
    required: [type, id, currency, amount, waiting]
    properties:
      type: {type: string, enum: [refund, payout]}
      id: {$ref: Id}
      checkout: {$ref: Id}
      seller: {$ref: Id}
      currency: {type: string}
      amount: {$ref: Total}
      waiting: {$ref: Waiting}
  StuckTransfers:
    type: object
    required: [total, silent_shards, transfers]
    properties:
      total: {$ref: Count}
      silent_shards: {type: integer, description: "Shards that didn't answer, whose refunds or payouts are missing here."}
      transfers: {type: array, items: {$ref: StuckTransfer}}
      more: {type: boolean}
      next: {type: string}
  Session:
    type: object
    required: [key, scope, cluster, node, sandbox, minor_digits]
    properties:
      key: {type: string, description: "The key's name."}
      scope: {$ref: Scope}
      cluster: {type: string}
      history: {type: string, description: The same at every node. A restore changes it. It is there once every node runs 0.4.}
      node: {$ref: Id}
      sandbox: {type: boolean}
      recovering: {type: boolean, description: From a restore that lost history until its recovery is finished.}
      minor_digits: {type: object, additionalProperties: {type: integer}, description: For currencies without two.}
  Weather: {type: string, enum: [healthy, slow, flaky, outage]}
  Sandbox:
    type: object
    required: [traffic_per_s, weather, nodes, stopped_nodes]
    properties:
      traffic_per_s: {type: integer}
      weather: {$ref: Weather}
      nodes: {type: array, items: {type: string}}
      stopped_nodes: {type: array, items: {type: string}}
  SandboxChange:
    type: object
    properties:
      traffic_per_s: {type: integer, minimum: 0, maximum: 500}
      weather: {$ref: Weather}
      kill: {$ref: Id}
      restart: {$ref: Id}
  Surprise:
    type: object
    required: [kind]
    properties:
      kind: {type: string, enum: [chargeback, payout_return, breaks]}
  Overview:
    type: object
    required: [at, books, paused, cluster, checkouts, requests, gateway, unknown_outcomes, outbox]
    properties:
      at: {$ref: Time}
      books: {type: string, enum: [balanced, unbalanced, unknown]}
      paused: {type: array, items: {$ref: IntakeKind}}
      cluster: {$ref: ClusterOverview}
      checkouts: {$ref: CheckoutsOverview}
      requests: {$ref: RequestsOverview}
      gateway: {$ref: GatewayOverview}
      unknown_outcomes: {$ref: UnknownOutcomes}
      outbox: {$ref: Outbox}
      gateways: {type: array, items: {$ref: GatewayOverview}}
      archive: {$ref: ArchiveOverview}
  ArchiveOverview:
    type: object
    properties:
      lag_ms: {$ref: Count}
      cut_age_ms: {$ref: Count}
      wait: {type: boolean, description: Whether payments wait for it.}
  OverviewHistory:
    type: object
    required: [overviews, consoles]
    properties:
      overviews: {type: array, items: {$ref: Overview}, description: Oldest first. Their `books` are `unknown`.}
      consoles: {type: array, items: {$ref: ConsoleAddress}}
  ConsoleAddress:
    type: object
    required: [node, url]
    properties:
      node: {$ref: Id}
      url: {type: string}
  ClusterOverview:
    type: object
    properties:
      nodes: {type: integer}
      silent_nodes: {type: array, items: {type: string}}
      impaired_nodes: {$ref: Count}
      failing_checks: {type: array, items: {type: string}, description: The health checks that some node fails.}
      shards: {type: integer}
      leaderless_shards: {$ref: Count}
      replicas_behind: {$ref: Count}
  CheckoutsOverview:
    type: object
    description: "`open` leaves out those that are `waiting` for a shopper's 3-D Secure or another card, or to be captured."
    properties:
      open: {$ref: Count}
      waiting: {$ref: Count}
      accepted_per_s: {type: number}
      finish_ms: {$ref: Latency}
      finished_per_s: {type: object, additionalProperties: {type: number}}
  RequestsOverview:
    type: object
    properties:
      per_s: {type: number}
      refused_per_s: {type: number}
      submit_ms: {$ref: Latency}
      read_ms: {$ref: Latency}
      refusals: {type: array, items: {$ref: Refusals}}
  Refusals:
    type: object
    properties:
      status: {type: integer}
      cause: {type: string}
      per_s: {type: number}
  GatewayOverview:
    type: object
    properties:
      name: {$ref: Id}
      state: {$ref: GatewayState}
      takes_plain_orders: {type: boolean}
      unknown_outcomes: {$ref: Count}
      health: {type: string, enum: [idle, healthy, degraded, down]}
      open_calls: {$ref: Count}
      calls_per_s: {type: number}
      failed_per_s: {type: number}
      results_per_s: {type: object, additionalProperties: {type: number}}
      latency_ms: {$ref: Latency}
  Latency:
    type: object
    properties:
      p50: {type: number}
      p99: {type: number}
  UnknownOutcomes:
    type: object
    properties:
      count: {$ref: Count}
      oldest_ms: {$ref: Count}
  Outbox:
    type: object
    properties:
      entries: {$ref: Count}
      lag_ms: {$ref: Count}
