# openapi-differs-from-the-api

**Found by** a model-run trial as a buyer.

| How it showed | Fix |
| --- | --- |
| `captureLeg` and `verifyLedger` took no body, but the document required one, so a generated TypeScript call didn't compile. A full refund needed `{}` | A call says whether it may be bodiless, and a full refund may. The tour sends each call that requires a body without one too |
| The text asked for `Tpay-Request-Id`, which no call declared. Nor was CSV's `Next-Cursor` | Both are declared |
| `Event.data` had no type, event types and entry kinds no values, and there was no `webhooks` section | `Event` is a choice by `type`. It and the values are made from the code's own lists |

**Cause.** The test held answers against the document, so whatever the document left open passed.

**Cost.** A client that is generated anew has other types for events, and a strict one must be generated again when a list of values grows.

**Test.** `OpenApiIT`.
