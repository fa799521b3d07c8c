calls:
  GET /v1/approvals:
    operationId: listApprovals
    summary: The requests that await approval or are being made, oldest first
    description: A support key sees only refunds.
    answers: {200: Approvals}
  GET /v1/approvals/{id}:
    operationId: getApproval
    summary: Read an approval
    answers: {200: Approval}
  POST /v1/approvals/{id}/approve:
    operationId: approve
    summary: Approve another key's request, and make it
    description: The key must be able to make the same call, within its own max_amount. After 504, send it again. The status is `failed` if the request was then refused.
    answers: {200: Approval}
  POST /v1/approvals/{id}/reject:
    operationId: reject
    summary: Reject a request, or withdraw your own
    description: One that is approved and not yet made ends as `failed`, with the `error_code` `withdrawn`.
    answers: {200: Approval}
  POST /v1/approvals/{id}/reopen:
    operationId: reopen
    summary: Ask again, in your own name, for a request that was rejected, failed or expired
    answers: {200: Approval}

schemas:
  DailyAmount:
    type: object
    additionalProperties: {type: integer, format: int64, minimum: 0}
    description: By currency, what the key may move in 24 hours with nobody's approval. In any other currency that is nothing. A checkout key gets 403 beyond it.
  ApprovalAbove:
    type: object
    additionalProperties: {type: integer, format: int64, minimum: 0}
    description: By currency, the most that one request may move with nobody's approval. Each currency needs a daily_amount.
  Approver: {type: string, description: The name of the key that approved the request.}
  Approval:
    type: object
    required: [id, status, cause, request, key, created_at]
    properties:
      id: {type: string}
      status: {type: string, enum: [awaiting_approval, approved, completed, failed, rejected, expired], description: "It is `approved` while the request is being made, and `completed` once that is saved. A payout may still fail afterwards."}
      version: {type: integer, format: int64, description: It rises with every change.}
      cause: {type: string, enum: [approval_above, daily_amount, unbounded]}
      currency: {$ref: Currency}
      amount: {type: integer, format: int64, description: Left out if the request can let any amount be paid. Of a refund it is the platform's share.}
      request: {$ref: ApprovalRequest}
      key: {$ref: KeyName}
      actor: {$ref: Actor}
      created_at: {$ref: Time}
      expires_at: {$ref: Time}
      decided_by: {$ref: KeyName}
      decider_actor: {$ref: Actor}
      error_code: {type: string}
      error_detail: {type: string}
      may_decide: {type: boolean, description: "Only in the list: whether the caller's scope allows the request."}
  ApprovalRequest:
    type: object
    required: [method, path]
    properties:
      method: {type: string}
      path: {type: string}
      body: {type: object, additionalProperties: true}
  Approvals:
    type: object
    required: [approvals]
    properties:
      approvals: {type: array, items: {$ref: Approval}}
