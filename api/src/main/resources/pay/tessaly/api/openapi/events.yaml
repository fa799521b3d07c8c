calls:
  GET /v1/events:
    operationId: readEvents
    summary: Every outcome, as a feed
    description: With `after=now` it starts at the end.
    query: [after, limit]
    parameters:
      - {name: types, in: query, description: 'Only events of these types, with commas between them.', schema: {type: string}}
      - {name: parts, in: query, description: How many readers share the feed., schema: {type: integer, minimum: 1, maximum: 1000}}
      - {name: part, in: query, description: 'Which of them this is, from 0.', schema: {type: integer, minimum: 0, default: 0}}
    answers: {200: EventPage}
  PUT /v1/webhooks/{id}:
    operationId: putWebhook
    summary: Send events from now on to an address, or change a webhook
    description: Only this answer has the signing secret. A webhook gets no audit record of its own changes. A receiver's `Retry-After` of up to 30 seconds is obeyed.
    body: WebhookRequest
    answers: {200: Webhook}
  POST /v1/webhooks/{id}/reinstate:
    operationId: reinstateWebhook
    summary: Send again to a webhook that a restore or a 410 suspended
    answers: {200: Webhook}
  GET /v1/webhooks:
    operationId: listWebhooks
    summary: The webhooks, and how their deliveries are going
    answers: {200: Webhooks}
  DELETE /v1/webhooks/{id}:
    operationId: removeWebhook
    summary: Stop sending to a webhook
    description: Its deliveries stop within about a second.
    answers: {200: Webhook}

schemas:
  EventType: {type: string}
  Event:
    type: object
    required: [id, type, data]
    properties:
      id: {type: string, description: The same in every copy of the event.}
      previous_id: {type: string, description: 'On a late fact''s event in a restored cluster with several gateways: the id that release 0.3 or 0.2 would have given it.'}
      type: {type: string}
      timestamp: {type: string, format: date-time, description: When it happened. Refunds and payouts that release 0.2 ended lack it.}
  EventPage:
    type: object
    required: [events, next, more]
    properties:
      events: {type: array, items: {$ref: Event}}
      next: {type: string}
      more: {type: boolean}
  WebhookRequest:
    type: object
    required: [url]
    properties:
      url: {type: string, maxLength: 2000}
      types: {type: array, minItems: 1, items: {$ref: EventType}, description: The default is all that there are when the webhook is added.}
      secret: {type: string, description: whsec_ and then 24 bytes or more in base64. By default one is made.}
  Webhook:
    type: object
    required: [id]
    properties:
      id: {$ref: Id}
      url: {type: string}
      types: {type: array, items: {$ref: EventType}}
      created_at: {$ref: Time}
      secret: {type: string}
      suspended: {type: boolean}
      behind_bytes: {$ref: Count}
      problem: {type: string}
  Webhooks:
    type: object
    required: [webhooks]
    properties:
      webhooks: {type: array, items: {$ref: Webhook}}
