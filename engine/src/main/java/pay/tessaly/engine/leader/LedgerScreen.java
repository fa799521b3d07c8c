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

    LedgerScreen(ShardContext context, Ledger ledger, Calls calls, TimedReleases releases) {
        super(context, ledger, calls);
        this.ledger = ledger;
        this.releases = releases;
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
        return hasNoPayer && ledger.find(keyOf(asked)) == null ? RETIRED : refusalIfPaused(keyOf(asked));
    }

    /** Whether trying this payout only books what the gateway has shown. */
    boolean sendsNothing(LedgerCommand.PayOut tried) {
        return isReplaying() || ledger.hasForgotten(keyOf(tried));
    }

    static String keyOf(LedgerCommand.PayOut payOut) {
        return Saga.key(payOut.seller(), payOut.id());
    }
}
