# gateways-new-address-is-never-used

**Found by** a model-run test. **Fixed.**

**How it showed.** A gateway's name moved, and its old load balancer answered 503. No checkout completed again. The same happened if the name had two addresses, and the first failed.

**Cause.** A name was looked up only for a new connection, and a busy one lived for ever. Webhooks' and stores' clients were alike.

**Fix.** Connections have a greatest age, and a second of errors brings a look-up and another address. See [addresses](../addresses.md).

**Test.** `MovedServerTest`, `MovedBucketTest`.
