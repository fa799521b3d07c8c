package pay.tessaly.money.finance;

import java.math.BigInteger;
import java.util.function.Supplier;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.money.journal.Account;
import pay.tessaly.money.journal.Journal;
import pay.tessaly.money.saga.Act;
import pay.tessaly.money.saga.Effects;
import pay.tessaly.money.saga.Reply;
import pay.tessaly.money.saga.Requester;
import pay.tessaly.money.saga.Stored;
import pay.tessaly.money.saga.Verdict;

/** The {@link SellerSettings} of one shard's sellers, and what they mean for a payout. They are kept in the history. Since V0_7. */
public final class SellerRisk implements Encodable {
    private final ShardHistory history;
    private final Journal journal;
    private final Reserves reserves;

    /** It only saves look-ups. */
    private boolean hasAny;

    SellerRisk(ShardHistory history, Supplier<FeatureLevel> level, Journal journal, ReserveRecovery recovery) {
        this.history = history;
        this.journal = journal;
        reserves = new Reserves(history, level, journal, recovery);
    }

    public Reserves reserves() {
        return reserves;
    }

    SellerSettings settingsOf(String seller) {
        ShardHistory.Item item = hasAny ? history.find(keyOf(seller)) : null;
        return item == null
                ? new SellerSettings(seller, SellerTerms.NONE, 0, Requester.UNKNOWN, 0)
                : SellerSettings.read(item.value());
    }

    public SellerTerms termsOf(String seller) {
        return hasAny ? settingsOf(seller).terms() : SellerTerms.NONE;
    }

    private static String keyOf(String seller) {
        return "^settings:" + seller;
    }

    /** A change names the version that it replaces, or a copy that arrives late could undo a stricter one. */
    Reply set(FinanceCommand.SetSettings asked, long nowMs, Effects effects) {
        SellerSettings known = settingsOf(asked.seller());
        if (known.terms().equals(asked.terms())) {
            return Reply.of(known);
        }
        if (asked.ifVersion() != known.version()) {
            return Verdict.SETTINGS_CHANGED;
        }
        if (!reserves.follow(asked.seller(), asked.terms(), nowMs)) {
            return Verdict.TOO_MANY_RESERVES;
        }
        var next = new SellerSettings(asked.seller(), asked.terms(), known.version() + 1, asked.requester(), nowMs);
        history.append(Stored.SELLER_SETTINGS, keyOf(asked.seller()), next);
        hasAny = true;
        effects.accepted(Act.of("settings.changed", "").about("", asked.seller()));
        return Reply.of(next);
    }

    /** Whether the seller's payouts are blocked by a debt in some currency. */
    public boolean isBlocked(String seller, SellerTerms terms) {
        return terms.blocksInDebt()
                && journal.balances().of(seller).stream()
                        .anyMatch(each -> each.totals().balance(Account.PAYABLE).signum() < 0);
    }

    /** The payable balance, less what the seller must keep. It may be negative. */
    public BigInteger withdrawable(String seller, String currency) {
        return journal.sellerTotals(seller, currency)
                .balance(Account.PAYABLE)
                .subtract(BigInteger.valueOf(termsOf(seller).keepIn(currency)));
    }

    @Override
    public void write(Encoder out) {
        reserves.write(out.flag(hasAny));
    }

    void load(Decoder in) {
        hasAny = in.flag();
        reserves.load(in);
    }
}
