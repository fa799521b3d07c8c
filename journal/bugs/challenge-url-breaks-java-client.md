# challenge-url-breaks-java-client

**Found by** a model-run test of the clients.

**How it showed.** A challenge's URL had a `|`, which browsers take. `createCheckout` threw an unchecked exception for a saved checkout, so its shopper got no challenge.

**Cause.** The client reads the URL into `java.net.URI`, which is stricter than a browser.

**Fix.** `BrowserUrls` escapes what `URI` would refuse. Making the field a string would have broken every program that uses it.

**Cost.** Such a URL reaches the bank with those characters escaped.

**Test.** `TessalyTest.aChallengeMayHaveAnyUrlThatABrowserTakes`.
