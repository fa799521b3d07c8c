# valid-values-are-refused

**Found by** a model-run reading of every check of text, URLs and hosts.

| What was refused, or blamed on something else | Cause | Now |
| --- | --- | --- |
| A host with an underscore, as containers have, or in another script: for a webhook, `--gateway`, `--listen`, `--join`, `--url` or the Java client | `java.net.URI` follows RFC 2396, and has no host for those | `Hosts` and `WebUrls` read them. The JDK's HTTP client can't, so the Java client calls such a host by its address |
| `HTTPS://…`, and a `\|` or `{` in a webhook's path or query | The same | Taken, and escaped |
| A name with its last dot, under TLS | It went into the handshake and the certificate | It is dropped there |
| A break's note of 500 characters with emoji | It was counted in UTF-16 units | Characters are counted, by the rule of the other reasons |
| A text that was cut within an emoji "must be at most 500 characters" | One message for several faults | Each fault has its own, also for URLs, ports, times and names in metadata |
| `from=2027-01-01T00:00:00+01:00` | A plus in a query reads as a space | A space there is a plus. A space for the `T`, and `+0100`, are taken too |
| A `return_url` in another script, or an app's `example.shop:/paid` | The pattern wanted ASCII and two slashes | Taken, and escaped |
| `wait=0.30000000000000004`, and a semicolon in a query's value | A limit on decimals; Netty's default | Taken |
| A key or webhook secret in the environment, with a file's line break | The node kept the break, which no header can carry | It is stripped. The cluster's secret isn't, since that would change it |
| A `payment_method` of digits that begin as no card does, as some providers' tokens are | Any number with a check digit counted there | It needs a scheme's range |

**What stays refused,** with its cause. TLS to a name with an underscore: the JDK matches no certificate against one. A name with `ß`, `ς` or a joiner: the JDK's IDNA of 2003 would turn `straße.example` into `strasse.example`,
which may be someone else's, so it must be given in its `xn--` form. A user name or a query in `--gateway` was silently dropped, and is now refused.

**Test.** `WebUrlsTest`, `TextRulesTest`, and `HostNamesIT`, which runs whole clusters on such names.
