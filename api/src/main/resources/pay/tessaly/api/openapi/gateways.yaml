calls:
  PUT /v1/gateways/{name}:
    operationId: putGateway
    summary: Add a gateway, or change one
    description: >-
      A field that is left out stays as it is. It answers 409 with gateway_in_use if the gateway has open work and is to be retired,
      with other_account if the url and key lead to another account, and with same_account if that account has another name.
      It answers account_open if a gateway that still answers is to be closed, and backup_needed if the first gateway to be added must wait for a new backup.
    body: GatewayRequest
    answers: {200: Gateway}
  GET /v1/gateways/{name}:
    operationId: getGateway
    summary: One gateway, without its secrets
    answers: {200: Gateway}
  GET /v1/gateways:
    operationId: listGateways
    summary: The gateways, in the order in which the cluster got them
    answers: {200: Gateways}

schemas:
  GatewayState:
    type: string
    enum: [active, draining, retired, closed]
    description: A draining gateway gets no new order. A retired one gets no refund or payout either. A closed one is retired, and a restore does not search it.
  GatewayProfile:
    type: object
    required: [held_up_ms, search_lag_ms, lists_captures, promises_bounds]
    properties:
      held_up_ms: {type: integer, minimum: 0, maximum: 300000}
      search_lag_ms: {type: integer, minimum: 0, maximum: 300000}
      lists_captures: {type: boolean}
      promises_bounds: {type: boolean}
      closes_keys: {type: boolean}
      failure_rows: {type: boolean, description: It is ignored.}
  GatewayRequest:
    type: object
    description: A new gateway needs url, key and webhook_secret, and must serve its profile. The other fields can only weaken that.
    properties:
      url: {type: string, maxLength: 2000}
      key: {type: string, minLength: 1, maxLength: 2000}
      webhook_secret: {type: string, maxLength: 2000, description: whsec_ and then its bytes in base64.}
      rename: {type: boolean, description: "If false, a new name with the address and key of a gateway of `--gateway` gets 409 `gateway_exists`, and doesn't become its name."}
      state: {$ref: GatewayState}
      key_ttl_s: {type: integer, minimum: 40, description: The longest that it is trusted to remember a key. Its profile may state less. The default is 86400.}
      profile: {$ref: GatewayProfile}
      rate: {type: integer, minimum: 0, maximum: 100000000, description: The requests a second that it takes from the whole cluster. 0 declares none.}
      refund_rate: {type: integer, minimum: 0, maximum: 100000000, description: The refunds a second that it takes. They also count towards rate. 0 declares none.}
      payout_rate: {type: integer, minimum: 0, maximum: 100000000, description: The payouts a second that it takes. They also count towards rate. 0 declares none.}
  Gateway:
    type: object
    required: [name, number, state, url, takes_plain_orders, needs_webhook_secret, key_ttl_s, profile, healthy]
    properties:
      name: {$ref: Id}
      number: {type: integer, minimum: 1}
      state: {$ref: GatewayState}
      url: {type: string}
      takes_plain_orders: {type: boolean, description: It is one of --gateway.}
      needs_webhook_secret: {type: boolean, description: A restore from a backup has withdrawn its secret.}
      one_capture: {type: boolean, description: It has stated that it allows only one capture for an order.}
      account: {type: string, description: The provider's account that it is bound to. It is missing until the gateway has served a profile.}
      key_ttl_s: {type: integer}
      profile: {$ref: GatewayProfile}
      rate: {type: integer}
      refund_rate: {type: integer}
      payout_rate: {type: integer}
      healthy: {type: boolean, description: As the node that answers sees it.}
      problem: {type: string}
  Gateways:
    type: object
    required: [gateways]
    properties:
      gateways: {type: array, items: {$ref: Gateway}}
  PaymentMethod:
    type: object
    required: [gateway, token]
    properties:
      gateway: {$ref: Id}
      token: {type: string, minLength: 1, maxLength: 255, description: "That gateway's token, never a card number."}
