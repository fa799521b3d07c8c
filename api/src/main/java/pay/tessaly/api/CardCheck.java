package pay.tessaly.api;

import java.util.List;
import java.util.function.Consumer;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.engine.query.Query;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.money.journal.Party;
import pay.tessaly.money.statement.LedgerQuery;

/**
 * Refuses a card number in whatever a request would store. What release 0.5 took is refused only once every node runs 0.6.
 * Callers put it among the {@link RulesForNew}, or otherwise skip it for what is saved already.
 */
public record CardCheck(Exchange exchange) {
    /** For an id or a name. */
    public void text(String field, String text) {
        check(field, text, BareNumbers.WITH_EXPIRY);
    }

    /** For what people type, such as a reason. */
    public void note(String field, String text) {
        check(field, text, BareNumbers.values());
        if (exchange.placement().featureLevel().atLeast(FeatureLevel.V0_8) && CardNumbers.occursAsShortId(text)) {
            throw refusal(field);
        }
    }

    /** For a value whose field says what it is, such as a parcel's number. */
    public void named(String field, String text) {
        check(field, text);
    }

    private void check(String field, String text, BareNumbers... bare) {
        if (needsCheck(text)
                && (CardNumbers.occursIn(text) || (isStrict() && CardNumbers.occursInRarerForm(text, bare)))) {
            throw refusal(field);
        }
    }

    /** False if no check would refuse it, wherever it stands. */
    public static boolean needsCheck(String text) {
        return CardNumbers.mayOccurIn(text);
    }

    /** Whether a command with this name must first find it saved. The log keeps even a command that is turned down. */
    public static boolean isSuspect(String name) {
        return CardNumbers.occursIn(name);
    }

    public void token(String field, String token) {
        if (CardNumbers.occursInToken(token)
                || (isStrict() && (CardNumbers.occursInRarerForm(token) || CardNumbers.isShortVisa(token)))) {
            throw Problem.invalid(field, "looks like a card number; send the gateway's token instead");
        }
    }

    /** For a field that 0.5 didn't look at. */
    public void newlyChecked(String field, String text) {
        if (isStrict()) {
            text(field, text);
        }
    }

    /**
     * A seller who has an account keeps its id, since another id would be another account.
     *
     * @param then gets the rule that refuses any other whose id is a card number
     */
    public void sellers(List<String> sellers, Consumer<Runnable> then) {
        for (int each = 0; each < sellers.size(); each++) {
            String seller = sellers.get(each);
            if (CardNumbers.occursIn(seller) && Party.isSeller(seller) && isStrict()) {
                requireAccount(seller, sellers.subList(each + 1, sellers.size()), then);
                return;
            }
        }
        then.accept(() -> {});
    }

    private void requireAccount(String first, List<String> rest, Consumer<Runnable> then) {
        exchange.read(
                exchange.placement().owner(ShardKinds.LEDGER, first),
                new Query.OfLedger(new LedgerQuery.SellerBalances(first)),
                currencies -> {
                    if (currencies.count() > 0) {
                        sellers(rest, then);
                    } else {
                        then.accept(() -> {
                            throw refusal("a new seller's id");
                        });
                    }
                });
    }

    public boolean isStrict() {
        return exchange.placement().featureLevel().atLeast(FeatureLevel.V0_6);
    }

    private static Problem refusal(String field) {
        return Problem.invalid(
                field,
                "looks like a card number, which must never be stored; if it is an id, give it a prefix such as id-");
    }
}
