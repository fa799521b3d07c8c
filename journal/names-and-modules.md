# Standard names, and one job for each module

## The problem

A review of 0.2.2 found that a newcomer learnt the saga in an hour, but not the runtime. Its names were a private dialect,
`server` had four jobs and nine of its packages formed one import cycle, and a command's effects were callbacks that reached
the gateway in the middle of a state change.

## What was done

One commit, with no change of behaviour or of any stored byte. Almost all of it was made by a script from a table, and only
four cycles needed a new seam:

| Cycle | Seam |
| --- | --- |
| The ledger's leader made the payout-run driver and the verifier, which send it queries | `LedgerDuties`, which the node fills in |
| Webhooks rendered events with the API's views, and the API read webhooks' state | The view is passed in |
| `Ledger` held `Finance`, which started payouts on the `Ledger` | `Payer`; entries and balances became `money.journal` |
| The factory of state machines sat beside the names of the shard kinds, which everything uses | `StateMachines`, in `node` |

A command now collects `Effect` records, and the leader acts on them after the command is wholly applied. The other choice
was to return a list from `apply`. That would have threaded a return value through some forty methods, and made followers
allocate lists that nobody reads.

`EventLoop` was the obvious name for a lane, and lost because Netty's class of that name is used beside it.

## Older entries use the old names

| Then | Now |
| --- | --- |
| Annex | StateMachineExtension |
| AnnexedService | ExtendedStateMachine |
| Book | SagaStateMachine |
| BookService | ReplicatedSagas |
| BookTenure | SagaLeader |
| CheckoutTenure | CheckoutLeader |
| CutQuery | BarrierQuery |
| Cuts | BackupBarrier |
| Door, Queues | AdmissionController, PendingWrites |
| Driver | CallDispatcher |
| Editions | PlacementHistory |
| EventAnnex | EventsExtension |
| GatewayDesk | GatewayScheduler |
| GatewayTerms | GatewaySettings |
| HandOver | LeadershipTransfer |
| Inheritance | ReplicaHandoff |
| Kinds | ShardKinds |
| Lane | Reactor |
| Leadership | ProposalBatcher |
| LedgerTenure | LedgerLeader |
| Letter | Message |
| Mail | MessageBatcher |
| Messages | RaftCodec |
| Pulse | Heartbeats |
| ReconcileAnnex | ReconcileExtension |
| Resolution | InFlightCall |
| Seat | ReplicaAssignment |
| Service | StateMachine |
| Sighting | GatewayResult |
| Site | ShardContext |
| Slot | ReplicaId |
| Survey | ScatterGather |
| Tenure | LeaderRole |
| Terms | ClusterSettings |
| Testament | HandoffState |
| VersionedService | VersionedStateMachine |
