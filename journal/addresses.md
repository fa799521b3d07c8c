# Addresses that change

**Problem.** Three model-run tests of 0.6.0 showed one assumption: whoever once answered at a name is right for ever.
[Swapped nodes](bugs/reused-address-keeps-nodes-apart.md) stayed apart, [a moved gateway](bugs/gateways-new-address-is-never-used.md) was never found,
and [a proxy](bugs/outbound-proxy-is-ignored.md) was ignored. The options without numbers below were reasoned about, and not built.

## Links between nodes

The handshake already signed each end's own address. The question was what to do when that differs from the dialled one, since `--join` may
rightly spell a node in another way.

| Option | Verdict |
| --- | --- |
| Refuse the link | A seed such as `localhost:7201`, or a service's name, would never be reached |
| Refuse it only for members' addresses | A seed is usually a member's address too. If all nodes return with a new `--advertise`, nobody hears anybody |
| Use it, and close it after a second | Raft's messages would still reach the wrong node |
| **Close it, and greet the answerer at its own address** | Chosen. It has no exception, and no packet goes astray |

The JVM keeps a record for 30 s and a failure for 10, so the check alone couldn't mend a swap within 10 s. Both are now 1 s.
In 20 swaps of 20, all three nodes had completed checkouts 1.3 to 2.5 s after the records were right.

## Gateways, webhooks and stores

- **Age.** An old HTTP/2 connection serves until its successor has answered, since all calls would otherwise wait for a handshake twice a minute.
  So it outlives its age while no successor can be made. HTTP/1.1 connections retire singly, at 20 to 30 s.
- **A DNS outage** used to be harmless to a kept connection. With an age it would have become ours, so the JVM now keeps its last answer for an hour of failures.
- **Errors.** A count in a row is no signal: at thousands of calls a second, a brownout gives three in a row all the time. The signal is a second without one good answer.
  If the name then has another address, all connections to this one retire. If not, only one does, so that a failing server gets no storm of handshakes.
- **NATs.** TCP's probes and `TCP_USER_TIMEOUT` find a path that drops packets. They can't find a middlebox that acknowledges and passes nothing on. There each idle
  HTTP/1.1 connection would cost one call its timeout, so the first lost call retires those that have been silent since it was written.
- **Stores.** The SDK has an age and an idle limit, but can't empty its pool or set TCP's probes. After errors, requests say `Connection: close` for as long as the idle limit.

## Proxies

The JVM's selector knows only its properties. The AWS SDK reads the variables too, but by its own rules, and Netty reads neither. Three readings would differ, so
one selector serves all, and the tunnel is Netty's `HttpProxyHandler`.

Plain `http` is tunnelled too. Forwarding it would let a proxy's own 403 or 502 pass for the gateway's answer, where a refused tunnel proves that nothing was sent.

The load generator sets its connections' age to a year, so that its runs stay comparable.
