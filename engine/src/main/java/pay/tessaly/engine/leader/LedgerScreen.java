package pay.tessaly.engine.leader;

import org.jspecify.annotations.Nullable;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.engine.gateway.Calls;
import pay.tessaly.engine.gateway.GatewayRoster;
import pay.tessaly.money.ledger.Ledger;
import pay.tessaly.money.ledger.LedgerCommand;
import pay.tessaly.money.saga.Saga;

/** The screen of a ledger shard. */
final class LedgerScreen extends SagaScreen<LedgerCommand> {
    private final Ledger ledger;
    private final TimedReleases releases;
    private final FundsDesk funds;

    LedgerScreen(ShardContext context, Ledger ledger, Calls calls, TimedReleases releases, FundsDesk funds) {
        super(context, ledger, calls);
        this.ledger = ledger;
        this.releases = releases;
        this.funds = funds;
    }

    @Override
    @Nullable
    Answer refusalByRules(LedgerCommand command) {
        return switch (command) {
            case LedgerCommand.PayOut payOut -> {
                Answer inDoubt = calls.refusal(payOut);
                yield inDoubt != null ? inDoubt : refusalOfNew(payOut);
            }
            case LedgerCommand.BookPayOut(LedgerCommand.PayOut payOut, String _) -> calls.refusal(payOut);
            case LedgerCommand.TryPayOut(LedgerCommand.PayOut payOut) ->
                sendsNothing(payOut) ? null : refusalOfNew(payOut);
            case LedgerCommand.Release _ ->
                releases.isStandingBy()
                        ? Answer.unavailable("the cluster was restored, and waits for `tpay promote`")
                        : null;
            default -> null;
        };
    }

    private @Nullable Answer refusalOfNew(LedgerCommand.PayOut asked) {
        boolean hasNoPayer =
                GatewayRoster.of(view.newest()).payers(asked.origin().gateway()).isEmpty()
                        && isRetired(asked.origin().gateway(), asked.seller());
        Answer refusal = hasNoPayer ? RETIRED : refusalOfChoice(asked);
        return refusal != null && ledger.find(keyOf(asked)) == null ? refusal : refusalIfPaused(keyOf(asked));
    }

    private @Nullable Answer refusalOfChoice(LedgerCommand.PayOut asked) {
        GatewayRoster roster = GatewayRoster.of(view.newest());
        if (asked.origin().gateway().isRecorded()
                || roster.count() == 1
                || !ledger.finance().waitsForGateways()) {
            return null;
        }
        if (asked.elsewhere().gateways() < roster.count()) {
            return Answer.unavailable("the other ledger shards have yet to say what they have at each gateway");
        }
        if (!ledger.finance().knowsFunds()) {
            return Answer.unavailable("the ledger is still sorting its older entries by gateway");
        }
        return roster.retired().places().allMatch(asked.elsewhere().retired()::has)
                ? funds.refusalIfPast(asked.staleAt())
                : Answer.unavailable("the node that was asked has yet to hear that a gateway is retired");
    }

    /** Whether trying this payout only books what the gateway has shown. */
    boolean sendsNothing(LedgerCommand.PayOut tried) {
        return isReplaying() || ledger.hasForgotten(keyOf(tried));
    }

    static String keyOf(LedgerCommand.PayOut payOut) {
        return Saga.key(payOut.seller(), payOut.id());
    }
}
