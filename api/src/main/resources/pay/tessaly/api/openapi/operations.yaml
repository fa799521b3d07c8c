calls:
  GET /healthz:
    operationId: getHealth
    summary: 200 while the process runs
    answers: {200: Health}
  GET /readyz:
    operationId: getReadiness
    summary: 200 unless the node is starting, leaving, cut off from most of the others, or impaired
    answers: {200: Health}
  GET /openapi.json:
    operationId: getOpenApi
    summary: This document
    answers: {200: application/json}
  GET /metrics:
    operationId: getMetrics
    summary: This node's metrics, for Prometheus
    answers: {200: text/plain}
  GET /v1/node:
    operationId: getNode
    summary: This node's replicas and gateway calls
    answers: {200: Node}
  GET /v1/node/spans:
    operationId: getSpans
    summary: This node's newest spans of sampled requests
    description: A request is sampled if its `traceparent` header says so. The node keeps 32,768 spans, in memory.
    parameters:
      - {name: after, in: query, description: The `next` of the last answer., schema: {type: string}}
      - {name: trace, in: query, description: Only traces whose ids start with this., schema: {type: string}}
    answers: {200: Spans}
  POST /v1/cluster/init:
    operationId: initCluster
    summary: Found the cluster
    description: It answers 503 until the cluster serves, so repeat it. On a cluster that exists it changes nothing. If the store or a gateway's feed shows an earlier cluster, it gets 409 `earlier_cluster`. If either can't be searched, it gets 422 `unusable_store` or `unreadable_feed`.
    body: Founding
    answers: {200: Founded}
  GET /v1/cluster:
    operationId: getCluster
    summary: The nodes, and where each shard is
    description: It answers while the directory is down too.
    answers: {200: Cluster}
  GET /v1/cluster/archive:
    operationId: getArchive
    summary: The archive's state and lag
    answers: {200: Archive}
  PUT /v1/cluster/archive:
    operationId: enableArchive
    summary: Turn the archive on
    description: >-
      Every member first tests the store, and one that can't use it brings 422 `unusable_store`. The old history is then
      uploaded while payments go on. The cluster is protected once `state` is `on` or `trailing`.
      With the present `url`, it only changes whether payments `wait`, and needs no store.
    body: ArchiveRequest
    answers: {200: Archive}
  DELETE /v1/cluster/archive:
    operationId: cancelArchive
    summary: Give up turning the archive on
    description: One that is `on`, or that old history may have left the disks for, gets 409 `archive_in_use`.
    answers: {200: Archive}
  PUT /v1/cluster/archive/keep-local:
    operationId: setKeepLocal
    summary: Keep each node's disk within a budget
    description: The oldest history leaves, once two stores have it. Without an archive it gets 409 `no_archive`, without a second store 409 `no_spare`, and with a `spare_url` that fails its test 422 `unusable_store`.
    body: KeepLocalRequest
    answers: {200: Archive}
  PUT /v1/cluster/leader-zone:
    operationId: setLeaderZone
    summary: Keep the leaders in one zone
    description: A shard is led from another zone only while it has no healthy replica in this one, and then from the first of `fallback_zones` where it has.
    body: LeaderZoneRequest
    answers: {200: LeaderZone}
  DELETE /v1/cluster/leader-zone:
    operationId: clearLeaderZone
    summary: Spread the leaders over all zones again
    answers: {200: LeaderZone}
  PUT /v1/cluster/time:
    operationId: confirmTime
    summary: Confirm a large step of the machines' clocks
    description: The time must be within 150 s of the clock of the node that is asked.
    body: ConfirmedTime
    answers: {200: ConfirmedTime}
  PUT /v1/cluster/checkout-shards:
    operationId: setCheckoutShards
    summary: Split the checkout shards into a fixed number
    description: It answers at once, and the splits follow. Shards can't be merged.
    body: ShardCountRequest
    answers: {200: ShardCount}
  DELETE /v1/cluster/checkout-shards:
    operationId: clearCheckoutShards
    summary: Let the checkout shards split as nodes join
    answers: {200: ShardCount}
  PUT /v1/cluster/nodes/{name}/drain:
    operationId: drainNode
    summary: Start moving every replica off a node
    answers: {200: NodeChange}
  DELETE /v1/cluster/nodes/{name}/drain:
    operationId: undrainNode
    summary: Give a drained node its share again, or a removed one that is still a member
    answers: {200: NodeChange}
  DELETE /v1/cluster/nodes/{name}:
    operationId: removeNode
    summary: Take a node out, alive or dead. It joins again only on an empty data folder
    answers: {200: NodeChange}
  POST /v1/cluster/nodes/{name}/start-without:
    operationId: startWithoutNode
    summary: Let the shards that wait for a dead node go on without it
    description: >-
      If a node that is left was put back from a snapshot of its disk, acknowledged writes may be lost. It applies to the
      replicas that are stuck at this moment, and needs no directory.
    answers: {200: ForcedStart}
  GET /v1/intake:
    operationId: getIntake
    summary: Which kinds of new work are accepted
    answers: {200: Intake}
  POST /v1/intake/{kind}/pause:
    operationId: pauseIntake
    summary: Refuse one kind of new work with a retriable 503
    path: {kind: {$ref: IntakeKind}}
    answers: {200: Intake}
  POST /v1/intake/{kind}/resume:
    operationId: resumeIntake
    summary: Accept one kind of new work again
    path: {kind: {$ref: IntakeKind}}
    answers: {200: Intake}
  POST /v1/keys:
    operationId: createKey
    summary: Make an API key
    description: Only this answer has the key. If it is lost, revoke the name and choose another.
    body: KeyRequest
    answers: {200: Key}
  GET /v1/keys:
    operationId: listKeys
    summary: The keys' names and scopes
    answers: {200: Keys}
  DELETE /v1/keys/{name}:
    operationId: revokeKey
    summary: Revoke a key, for good
    description: After a 200 the key works at no node. A 504 may name nodes that are out of reach, at which it may still work.
    answers: {200: Key}
  POST /v1/keys/{name}/reinstate:
    operationId: reinstateKey
    summary: Let a key that a restore suspended work again
    answers: {200: Key}
  PUT /v1/gateway/webhook-secret:
    operationId: rotateWebhookSecret
    summary: Accept the gateway's callbacks under a new secret
    body: Rotation
    answers: {200: Rotated}
  POST /v1/backup:
    operationId: beginBackup
    summary: Fix the moment of a backup, and get its manifest
    description: For `tpay backup`.
    answers: {200: BackupData}
  PUT /v1/backup/last:
    operationId: noteBackup
    summary: Record that a backup was written to its end
    description: For `tpay backup`.
    parameters:
      - {name: taken_at_ms, in: query, required: true, description: From the manifest., schema: {$ref: Count}}
      - {name: expects_gateways, in: query, description: It is 1 if a restore of this backup asks for the gateways' names., schema: {type: integer, minimum: 0, maximum: 1}}
    answers: {200: BackupData}
  GET /v1/backup/{shard}/image:
    operationId: readBackupImage
    summary: A piece of a shard's state at that moment
    description: For `tpay backup`.
    path: {shard: {type: integer, minimum: 1}}
    parameters:
      - {name: cut, in: query, required: true, description: From the manifest., schema: {$ref: Count}}
      - {name: from, in: query, schema: {type: integer, minimum: 0}}
      - {name: format, in: query, description: For the bytes alone., schema: {type: string, enum: [binary]}}
    answers: {200: [BackupData, application/octet-stream]}
  GET /v1/backup/{shard}/history:
    operationId: readBackupHistory
    summary: A piece of a shard's history
    description: For `tpay backup`.
    path: {shard: {type: integer, minimum: 1}}
    parameters:
      - {name: from, in: query, required: true, schema: {$ref: Count}}
      - {name: slot, in: query, description: Which replica., schema: {type: integer, minimum: 0, maximum: 4}}
      - {name: format, in: query, description: For the bytes alone., schema: {type: string, enum: [binary]}}
    answers: {200: [BackupData, application/octet-stream]}
  GET /v1/backup/{shard}/segments:
    operationId: listBackupSegments
    summary: Up to 1,024 of a shard's sealed segments
    description: For `tpay backup`.
    path: {shard: {type: integer, minimum: 1}}
    parameters:
      - {name: from, in: query, required: true, schema: {$ref: Count}}
      - {name: unsealed, in: query, description: For the one that will be sealed from there., schema: {type: integer, minimum: 0, maximum: 1}}
      - {name: slot, in: query, description: Which replica., schema: {type: integer, minimum: 0, maximum: 4}}
      - {name: format, in: query, description: For the bytes alone., schema: {type: string, enum: [binary]}}
    answers: {200: [BackupData, application/octet-stream]}
  GET /v1/backup/{shard}/segment:
    operationId: readBackupSegment
    summary: A piece of a sealed segment's file
    description: For `tpay backup`.
    path: {shard: {type: integer, minimum: 1}}
    parameters:
      - {name: from, in: query, required: true, schema: {$ref: Count}}
      - {name: to, in: query, required: true, schema: {$ref: Count}}
      - {name: digest, in: query, required: true, schema: {type: string, pattern: '^[0-9a-f]{16}$'}}
      - {name: offset, in: query, schema: {$ref: Count}}
      - {name: slot, in: query, description: Which replica., schema: {type: integer, minimum: 0, maximum: 4}}
      - {name: format, in: query, description: For the bytes alone., schema: {type: string, enum: [binary]}}
    answers: {200: [BackupData, application/octet-stream]}
  GET /v1/restore:
    operationId: getRestore
    summary: How far a restored cluster has caught up with the gateway
    description: It is for a backup's restore. One from an archive answers 409 `not_promoted` until it is promoted, and any other cluster 404.
    parameters:
      - {name: after, in: query, description: The `next` of the page before., schema: {type: string}}
    answers: {200: Restore}
  POST /v1/restore/promote:
    operationId: promote
    summary: Declare that a restored cluster is the live one
    description: >-
      After a take-over it gets 503 until the gateways' feeds are read. It is then `replaying` if the archive lacks payments. Otherwise it gets 409 `end_unconfirmed`,
      which names the archive's last write, until `recover` is given. To go `live` it needs `old_keys` or `old_nodes` too, and gets 409 `old_nodes_unfenced`,
      `old_key_works` or `payments_missing` if it can't. A recovery needs one of those two before its resume, so repeat this call with it.
      A drill gets 409 `drill`, and 409 `superseded` says that another take-over was promoted.
    body: Promotion
    bodiless: true
    answers: {200: Promoted}
  POST /v1/restore/gateways:
    operationId: nameGateways
    summary: Say which gateways the lost cluster had
    description: It gets 409 `gateway_missing` until each of them has been added again.
    body: GatewayNames
    answers: {200: Promoted}
  POST /v1/restore/book:
    operationId: bookLostPayments
    summary: Book the payouts, refunds and late facts that the gateway's feed has and the backup lacks
    answers: {200: LostPayments}
  POST /v1/restore/fail:
    operationId: failUnsent
    summary: Fail open refunds and payouts that the gateway is proved not to have
    description: Repeat it until none is waiting. If an id is neither unsent nor failed already, it gets 409 `not_unsent` and fails nothing.
    body: UnsentToFail
    answers: {200: UnsentFailed}
  POST /v1/restore/resume:
    operationId: resumeAfterRestore
    summary: Hold the sellers whose balances may be too high, and resume payments
    description: Only once clients have sent all their requests again.
    body: Resumption
    answers: {200: LostPayments}
  POST /v1/restore/pending:
    operationId: bookPendingPayouts
    summary: Book the payouts and refunds that the providers show as pending
    description: Call it after the resume, once the gateways are named, and at least once. List pending captures too. A reference that no gateway shows gets 409 `not_shown`. After the finish, one that the books lack gets 409 `restore_finished`.
    body: PendingPayouts
    answers: {200: PendingPayoutsBooked}
  POST /v1/restore/payouts:
    operationId: openPayouts
    summary: Let a restored cluster make new payouts
    description: It gets 409 `gateways_unnamed`, `pending_unlisted`, `old_key_missing` or `old_key_works` until each of those is seen to.
    body: OldNodes
    answers: {200: Promoted}
  GET /v1/restore/holds:
    operationId: listOpenHolds
    summary: List this cluster's open authorizations at one gateway, once a restore is finished
    description: An adapter that has no such list gives 409 `holds_unlisted`, until the providers' lists have been sent.
    parameters:
      - {name: gateway, in: query, required: true, schema: {type: string}}
      - {name: after, in: query, schema: {type: string}}
    answers: {200: OpenHolds}
  POST /v1/restore/holds:
    operationId: voidLostHolds
    summary: Void one of these authorizations whose checkout a finished restore has lost
    body: HoldReferences
    answers: {200: HoldsVoided}
  DELETE /v1/restore:
    operationId: finishRestore
    summary: Stop searching the gateway before each new payment
    description: While payouts wait, it takes effect only once they are opened.
    answers: {200: RestoreEnd}
  POST /v1/gateway/events:
    operationId: takeGatewayCallback
    summary: For the card gateway's callbacks, signed as Standard Webhooks says
    parameters:
      - {name: webhook-id, in: header, required: true, schema: {type: string}}
      - {name: webhook-timestamp, in: header, required: true, schema: {type: string}}
      - {name: webhook-signature, in: header, required: true, schema: {type: string}}
    body: GatewayCallback
    answers: {204: []}

schemas:
  Spans:
    type: object
    required: [now_us, next, lost, spans]
    properties:
      now_us: {type: integer, description: "The node's steady clock, which its spans' times are on. It means nothing on another machine."}
      next: {type: string}
      lost: {type: integer, description: How many spans were overwritten before this request came for them.}
      spans: {type: array, items: {$ref: Span}}
  Span:
    type: object
    required: [trace_id, span_id, parent_id, name, start_us, end_us]
    properties:
      trace_id: {type: string}
      span_id: {type: string}
      parent_id: {type: string}
      name: {type: string}
      start_us: {type: integer}
      end_us: {type: integer}
      checkout: {$ref: Id}
  Health:
    type: object
    required: [status]
    properties:
      status: {type: string, enum: [running, ready]}
  Node:
    type: object
    required: [name, open_gateway_calls, unknown_outcomes, replicas]
    properties:
      name: {$ref: Id}
      open_gateway_calls: {$ref: Total}
      unknown_outcomes: {$ref: Total}
      replicas: {type: array, items: {$ref: Replica}}
  Replica:
    type: object
    required: [shard, state, leading]
    properties:
      shard: {type: integer}
      state: {$ref: ReplicaState}
      leading: {type: boolean}
  ReplicaState: {type: string, examples: [current, short, catching_up, no_leader, waiting_for_peers, loading, down]}
  Founding:
    type: object
    required: [nodes]
    properties:
      nodes: {type: integer, minimum: 3, description: How many nodes to wait for.}
      replicas: {type: integer, enum: [3, 5], description: 'Of each shard, for good. By default five, if five nodes have each role and the directory has five.'}
      directory_replicas: {type: integer, enum: [3, 5], description: 'By default five, from five nodes up. The cluster can never have fewer nodes.'}
      checkout_shards: {type: integer, minimum: 1}
      ledger_shards: {type: integer, minimum: 1}
      await_archive: {type: boolean, description: Answer 503 to payments and other changes until an archive is on or canceled.}
      archive_url: {type: string, description: 'The store that the archive is to be in, which is searched for an earlier cluster.'}
      ignore_earlier_cluster: {type: boolean, description: "Found it whatever the store and the gateways show. An earlier cluster's order that is sent again is then charged again."}
  Founded:
    type: object
    required: [created, cluster]
    properties:
      created: {type: boolean}
      cluster: {type: string}
      replicas: {type: integer}
      directory_replicas: {type: integer}
      survives: {$ref: FaultTolerance}
  FaultTolerance:
    type: object
    description: How many nodes, or whole zones, may be lost at once while every replica is up.
    required: [nodes, zones]
    properties:
      nodes: {type: integer}
      zones: {type: integer}
  Cluster:
    type: object
    required: [cluster, version, from_directory, nodes, shards]
    properties:
      from_directory: {type: boolean, description: 'False while the directory is down. The nodes were then asked themselves, and the placement is the last that this one knows.'}
      cluster: {type: string}
      version: {$ref: Version}
      feature_level: {type: string, description: 'The release whose formats and rules are in force, such as 0.7.'}
      upgrade_awaits_gateways: {type: array, items: {$ref: Id}, description: The level stays below 0.7 until each of these has stated its account or is closed.}
      replicas: {type: integer}
      directory_replicas: {type: integer}
      survives: {$ref: FaultTolerance}
      fixed_checkout_shards: {type: integer, description: Absent if they split as nodes join.}
      leader_zone: {type: string}
      fallback_zones: {type: array, items: {type: string}}
      silent_zones: {type: array, items: {type: string}, description: Zones of several nodes in which none answers.}
      nodes: {type: array, items: {$ref: Member}}
      shards: {type: array, items: {$ref: Shard}}
  MemberState: {type: string, enum: [active, draining, removed]}
  Member:
    type: object
    required: [name, address, zone, roles, cores, state, alive, impaired, failing_checks]
    properties:
      name: {$ref: Id}
      address: {type: string}
      zone: {type: string}
      roles: {type: array, items: {type: string}}
      cores: {type: integer}
      state: {$ref: MemberState}
      alive: {type: boolean}
      impaired: {type: boolean, description: 'It fails a check that most nodes pass, or lately did. It leads no shard, and fails /readyz.'}
      failing_checks: {type: array, items: {$ref: FailingCheck}}
  FailingCheck:
    type: object
    required: [check, detail]
    properties:
      check: {type: string, examples: [disk, clock, gateway]}
      detail: {type: string}
  Shard:
    type: object
    required: [id, kind, replicas, preferred_leader, replica_states]
    properties:
      id: {type: integer}
      kind: {type: string}
      replicas: {type: array, items: {type: string}}
      replica_states: {type: array, items: {$ref: ReplicaState}}
      leader: {$ref: Id}
      preferred_leader: {$ref: Id}
      move: {$ref: Move}
      splitting_from: {type: integer, description: The shard that it is taking half of the ids from.}
  Move:
    type: object
    required: [from, to, state]
    properties:
      from: {$ref: Id}
      to: {$ref: Id}
      state: {$ref: ReplicaState}
  ForcedStart:
    type: object
    required: [name, shards, warning]
    properties:
      name: {$ref: Id}
      shards: {type: array, items: {type: integer}, description: Those of the node that had no leader.}
      warning: {type: string}
  ShardCountRequest:
    type: object
    required: [count]
    properties:
      count: {type: integer, minimum: 1, maximum: 16384}
  ShardCount:
    type: object
    properties:
      count: {type: integer, description: Absent if it follows the number of nodes.}
  ConfirmedTime:
    type: object
    required: [now]
    properties:
      now: {$ref: Time}
  ArchiveRequest:
    type: object
    required: [url]
    properties:
      url: {type: string, minLength: 1, maxLength: 1024, description: '`s3://BUCKET/PREFIX?endpoint=URL&region=REGION`, or the full path of a folder that all nodes share.'}
      replace: {type: boolean, description: Give up the archive that the cluster has. Nothing protects it until the new one is on.}
      wait: {type: boolean, description: 'If false, a restore loses what the store lacks, which is everything since it failed. The default is no change, or true for a first archive.'}
  KeepLocalRequest:
    type: object
    properties:
      bytes: {type: integer, format: int64, minimum: 0, maximum: 1000000000000000, description: 'How much of its disk each node''s data may take. Without it nothing more leaves, and nothing comes back.'}
      spare_url: {type: string, minLength: 1, maxLength: 1024, description: 'The store for the second copy. It must be in another bucket or folder than the archive. Without it the last one stays.'}
  Archive:
    type: object
    required: [state]
    properties:
      state:
        type: string
        enum: ['off', copying, closing, 'on', opening, open, catching_up, trailing]
        description: Nothing waits for the store while it is `copying`. The other fields are absent while it is `off`.
      url: {type: string}
      wait: {type: boolean, description: Whether payments are meant to wait for it.}
      lag_ms: {type: integer, minimum: 0, description: 'How long the oldest entry has waited, or the store has been silent. If nothing waits, how much a restore would lose.'}
      history_left_bytes: {type: integer, minimum: 0, description: Old history that is still to be uploaded.}
      needs_spare: {type: boolean, description: 'What is evicted has one store only, and nothing more leaves until a second is named.'}
      keep_local_bytes: {type: integer, format: int64, minimum: 0, description: 'The budget of each node. Absent if no history is to leave the local disks.'}
      spare_url: {type: string, description: 'The store for the second copy of evicted history, if one was named.'}
      evicted_bytes: {type: integer, format: int64, minimum: 0, description: 'How much history has been evicted, counted once for each shard.'}
      shards_left: {type: array, items: {type: integer}, description: Shards that have no leader or whose leader has yet to catch the archive up.}
      nodes_left: {type: array, items: {$ref: Id}, description: Members that are down or have yet to hear of this state.}
      problems: {type: array, items: {$ref: ArchiveProblem}}
  Promotion:
    type: object
    properties:
      recover: {type: boolean, description: Whether the old cluster may have gone on after the archive's last write.}
      without_feeds: {type: boolean, description: Believe `recover` without reading the feeds.}
      old_keys: {type: array, maxItems: 100, items: {type: string}, description: "The old cluster's gateway keys, which every gateway must refuse."}
      old_nodes: {type: string, enum: [destroyed]}
  ArchiveProblem:
    type: object
    required: [node, detail]
    properties:
      node: {$ref: Id}
      detail: {type: string}
  LeaderZoneRequest:
    type: object
    required: [zone]
    properties:
      zone: {type: string}
      fallback_zones: {type: array, items: {type: string}, description: In order of preference.}
  LeaderZone:
    type: object
    properties:
      zone: {type: string, description: Absent if leaders are spread over all zones.}
      fallback_zones: {type: array, items: {type: string}}
  NodeChange:
    type: object
    required: [name, state]
    properties:
      name: {$ref: Id}
      state: {$ref: MemberState}
  IntakeKind: {type: string, enum: [checkouts, refunds, payouts]}
  IntakeState: {type: string, enum: [open, paused]}
  Intake:
    type: object
    required: [checkouts, refunds, payouts]
    properties:
      checkouts: {$ref: IntakeState}
      refunds: {$ref: IntakeState}
      payouts: {$ref: IntakeState}
  Scope: {type: string, enum: [checkout, support, finance, payouts, adjustments, read-only, export, metrics, admin]}
  KeyRequest:
    type: object
    required: [name, scope]
    properties:
      name: {$ref: Id}
      scope: {$ref: Scope}
      expires_at: {$ref: Time}
      max_amount: {$ref: MaxAmount}
      daily_amount: {$ref: DailyAmount}
      approval_above: {$ref: ApprovalAbove}
  Key:
    type: object
    required: [name, revoked]
    properties:
      name: {$ref: Id}
      key: {type: string}
      scope: {$ref: Scope}
      expires_at: {$ref: Time}
      max_amount: {$ref: MaxAmount}
      daily_amount: {$ref: DailyAmount}
      approval_above: {$ref: ApprovalAbove}
      created_at: {$ref: Time}
      revoked: {type: boolean}
      suspended: {type: boolean}
  Keys:
    type: object
    required: [keys]
    properties:
      keys: {type: array, items: {$ref: Key}}
  Rotation:
    type: object
    required: [secret]
    properties:
      secret: {type: string, description: whsec_ and then its bytes in base64.}
      overlap_s: {type: integer, minimum: 0, maximum: 2592000, description: How long the old one works. The default is a day.}
  Rotated:
    type: object
    required: [previous_valid_until]
    properties:
      previous_valid_until: {$ref: Time}
  BackupData:
    type: object
    required: [data]
    properties:
      data: {type: string, contentEncoding: base64}
  Restore:
    type: object
    required: [stage, backup_taken_at, caught_up, can_resume, can_fail, looking_up_count, open_payout_breaks, unsent_count, unsent]
    properties:
      backup_taken_at: {$ref: Time}
      needs_gateways: {type: boolean, description: 'A gateway may have been added after the backup, so the recovery waits for their names.'}
      old_nodes_unfenced: {type: boolean, description: 'After a take-over, the resume waits for a promotion with `old_keys` or `old_nodes`.'}
      payouts_wait: {type: boolean}
      rereading_shards: {type: integer, minimum: 0, description: "After the resume, the shards that still search for old operations that have failed. Payouts wait for them."}
      era: {type: string}
      caught_up: {type: boolean}
      open_payout_breaks: {$ref: Count}
      stage: {$ref: RecoveryStage}
      can_resume: {type: boolean}
      can_fail: {type: boolean}
      looking_up_count: {type: integer, minimum: 0, description: Payments whose record at the gateway has yet to be read.}
      next: {type: string, description: 'If more may be unsent, the `after` of the next page.'}
      unsent_count: {$ref: Count}
      unsent:
        description: Up to 100 open refunds and payouts that the gateway doesn't show.
        type: array
        items:
          type: object
          required: [type, id, currency, amount]
          properties:
            type: {type: string, enum: [refund, payout]}
            id: {type: string, description: "The checkout or seller, a slash, and the id."}
            currency: {type: string}
            amount: {$ref: Count}
  RecoveryStage: {type: string, enum: [standby, replaying, searching, live]}
  Promoted:
    type: object
    required: [stage]
    properties:
      era: {type: string}
      stage: {$ref: RecoveryStage}
      last_write_at: {$ref: Time}
      old_nodes_unfenced: {type: boolean}
  LostPayments:
    type: object
    required: [stage, booked, posting, overstated_count, overstated]
    properties:
      stage: {$ref: RecoveryStage}
      booked: {$ref: Count}
      era: {type: string}
      posting: {$ref: Count}
      overstated_count: {$ref: Count}
      overstated: {type: array, description: The sellers whose balances may be too high., items: {$ref: Id}}
  UnsentToFail:
    type: object
    properties:
      ids: {type: array, items: {type: string}, description: "As they are listed. One that is both a refund and a payout needs `refund:` or `payout:` in front."}
      which: {type: string, enum: [all]}
  UnsentFailed:
    type: object
    required: [failed, waiting]
    properties:
      failed: {type: integer, minimum: 0, description: How many of the listed ids have failed.}
      waiting: {type: integer, minimum: 0, description: How many are still open.}
  GatewayNames:
    type: object
    required: [names]
    properties:
      names: {type: array, items: {$ref: Id}}
  Resumption:
    type: object
    properties:
      unsent: {type: string, enum: [send]}
  Era:
    type: object
    required: [era]
    properties:
      era: {type: string, description: Empty unless a restore has lost history and was resumed.}
  PendingPayouts:
    type: object
    properties:
      references: {type: array, description: Left out if there are none., minItems: 1, maxItems: 100, items: {type: string}}
  PendingPayoutsBooked:
    type: object
    required: [booked]
    properties:
      booked: {$ref: Count}
  OpenHolds:
    type: object
    required: [references, more]
    properties:
      references: {type: array, items: {type: string}}
      more: {type: boolean}
      next: {type: string}
  HoldReferences:
    type: object
    properties:
      references: {type: array, description: "Left out to say that the providers' whole lists have been sent.", minItems: 1, maxItems: 100, items: {type: string}}
  HoldsVoided:
    type: object
    required: [voided, left]
    properties:
      voided: {$ref: Count}
      left: {type: array, items: {type: string}, description: The other lost ones. Send each again.}
  OldNodes:
    type: object
    description: Exactly one of the two.
    properties:
      old_keys: {type: array, maxItems: 100, items: {type: string}, description: "The lost cluster's gateway keys, which every gateway must refuse."}
      old_nodes: {type: string, enum: [destroyed]}
  RestoreEnd:
    type: object
    required: [searching]
    properties:
      searching: {type: boolean}
      was_restored: {type: boolean, description: It stays true when the call is repeated.}
  GatewayCallback:
    type: object
    required: [operation]
    properties:
      operation: {type: object, description: "The gateway's operation, as its own answers show it."}
