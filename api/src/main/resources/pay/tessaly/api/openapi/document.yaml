# The frame of /openapi.json. Each other file here is a tag, with JSON `schemas` and with `calls` by method and path.
# A call is an OpenAPI operation with these short forms:
#   query:   names from components.parameters below
#   headers: the same. Each write also gets `actor`, and an administrative one `settingsVersion` and `requestId`
#   path:    the schema of each path parameter that isn't an Id
#   body:    a schema's name, with `bodiless: true` if it may be left out
#   answers: for each status, a schema's name or a media type, or a list of them
# A $ref to a schema needs only its name. ListedValues adds the values of some schemas, and a schema for each kind of event.
openapi: 3.1.0
info:
  title: Tessaly Pay
  version: "1"
  description: >-
    Any node answers any request. The caller chooses each id, and the id is the idempotency key, for ever: the same
    request again returns the resource as it is now, and another request under that id gets 409. A write's 200 or 202
    means that it is on disk on a majority. Amounts are whole minor units. Answers may gain fields, and their lists of values may grow.
    A client that is to go on selling after a restore must send `Tpay-Era` with each checkout, refund and payout.
servers:
  - url: http://127.0.0.1:7101
    description: The first node of `tpay up`
security:
  - key: []
webhooks:
  event:
    post:
      operationId: receiveEvent
      tags: [webhooks]
      summary: An event, sent to each webhook that takes its type
      description: It comes at least once and in no order, signed as Standard Webhooks specifies. A checkout has no `payment_method`.
      security: []
      parameters:
        - {name: webhook-id, in: header, required: true, description: "The event's id.", schema: {type: string}}
        - {name: webhook-timestamp, in: header, required: true, description: "This attempt's time, in seconds from 1970.", schema: {type: string}}
        - {name: webhook-signature, in: header, required: true, description: "`v1,` and the HMAC-SHA256 of `id.timestamp.body` in base64.", schema: {type: string}}
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: Event}
      responses:
        2XX: {description: The event is taken.}
        "410": {description: The webhook is suspended.}
        default: {description: The event is sent again.}
components:
  headers:
    NextCursor: {description: "With CSV, the `after` of the next page. The last page has none.", schema: {type: string}}
  securitySchemes:
    key: {type: http, scheme: bearer}
  responses:
    Problem:
      description: >-
        400, 401, 403, 404, 409, 413 and 422 saved nothing, except that 409 `awaiting_approval` saved the request for an approver. 429 and 503 saved nothing and never will: retry after
        Retry-After. After 504, or no answer, a write may have been saved: send the same request again.
      headers:
        Retry-After: {description: Seconds., schema: {type: integer}}
        Tpay-Era: {description: "With `old_era`, the present era.", schema: {type: string}}
        Tpay-Settings-Version: {description: "With 412 or 428, the version to send the call again with.", schema: {type: string}}
      content:
        application/problem+json:
          schema: {$ref: Problem}
  parameters:
    requestId:
      name: Tpay-Request-Id
      in: header
      description: A random text that is the same in all attempts. By it a repeat is told from a second request with the same content.
      schema: {type: string}
    settingsVersion:
      name: Tpay-Settings-Version
      in: header
      required: true
      description: Send 0 at first. On 412 or 428, send the call again with the version in the answer's header of this name. A late copy can then undo no later change.
      schema: {type: string, pattern: '^[0-9]{1,18}$'}
    era:
      name: Tpay-Era
      in: header
      description: >-
        What `GET /v1/era` gave before this payment's first attempt. Save it with the id, and send the same with every repeat. After a restore that lost history, a
        payment that the cluster has no record of gets 409 `old_era` unless it names the present era.
      schema: {type: string}
    actor:
      name: Tpay-Actor
      in: header
      description: Whom the key's holder acts for, in up to 255 characters. It may be percent-encoded after `UTF-8''`, as in RFC 8187. It is saved beside the key's name, and isn't checked.
      schema: {type: string}
    wait:
      name: wait
      in: query
      description: Holds the answer for up to this many seconds, until the resource is final.
      schema: {type: number, minimum: 0, maximum: 60}
    until:
      name: until
      in: query
      description: With `authorized`, the wait ends once the authorization is decided. With `action`, it also ends when the shopper must act, as a create's always does.
      schema: {type: string, enum: [final, authorized, action]}
    currency: {name: currency, in: query, required: true, schema: {$ref: Currency}}
    after: {name: after, in: query, description: The `next` of the page before., schema: {type: string}}
    limit: {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 100}}
  schemas:
    Id: {type: string, pattern: '^[A-Za-z0-9][A-Za-z0-9_.-]{0,63}$'}
    Currency: {type: string, pattern: '^[A-Za-z]{3}$', description: 'ISO 4217, in any case. Answers have upper case.'}
    Amount: {type: integer, format: int64, minimum: 1, maximum: 999999999999, description: Minor units.}
    Part: {type: integer, format: int64, minimum: 0, maximum: 999999999999, description: Minor units.}
    # A number, because generators give an integer at most 64 bits.
    Total: {type: number, multipleOf: 1, description: 'Whole minor units, exact. It may pass 2^63.'}
    Count: {type: integer, format: int64, minimum: 0}
    Version: {type: integer, format: int64, description: "It never decreases, except in a restore that loses history."}
    Time: {type: string, format: date-time}
    Reason: {type: string, minLength: 1, maxLength: 500, description: One line of text.}
    KeyName: {type: string, description: The name of the API key that asked for it.}
    Money:
      type: object
      required: [currency, amount]
      properties:
        currency: {$ref: Currency}
        amount: {$ref: Amount}
        gateway: {type: string, description: Only a payout takes it. The default is a gateway that has the money.}
    Problem:
      type: object
      required: [status, code, detail, retriable]
      properties:
        status: {type: integer}
        code: {type: string, examples: [id_reused, invalid_field, overloaded, outcome_unknown]}
        detail: {type: string, description: Names the field or the cause.}
        retriable: {type: boolean}
        approval: {type: string, description: "With `awaiting_approval` and `not_approved`, the id of the approval."}
