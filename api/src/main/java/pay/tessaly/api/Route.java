package pay.tessaly.api;

import java.util.Set;
import java.util.function.Consumer;

/**
 * One call of the API.
 *
 * @param scopes those that may make it besides the ones that {@link Scope#allows} gives its access to
 * @param traits {@link Api} refuses whatever these don't allow
 * @param texts see {@link #judging}
 */
public record Route(
        String method,
        String path,
        Access access,
        Set<Scope> scopes,
        Set<Trait> traits,
        Set<String> texts,
        Consumer<Exchange> handler) {
    /** What an event or a line of a list costs of the {@link ReadBudget}, where an entry of the journal costs one. */
    public static final int ROWS_PER_LISTED = 5;

    public static final int ROWS_PER_SEARCH = 5000;

    /** Among the {@link #texts}, it stands for every field. */
    public static final String WHOLE_BODY = "*";

    private static final int USUAL_LIMIT = 100;

    public Route(String method, String path, Access access, Consumer<Exchange> handler) {
        this(method, path, access, Set.of(), Set.of(), Set.of(), handler);
    }

    public Route alsoFor(Scope... others) {
        return new Route(method, path, access, Set.of(others), traits, texts, handler);
    }

    public Route that(Trait... declared) {
        return new Route(method, path, access, scopes, Set.of(declared), texts, handler);
    }

    /**
     * Declares the placeholders and fields whose texts the handler judges itself: by a rule of their own, by what is saved
     * already, or as another system's. {@link StoredTexts} refuses a card number in any other.
     */
    public Route judging(String... names) {
        return new Route(method, path, access, scopes, traits, Set.of(names), handler);
    }

    public Route handledBy(Consumer<Exchange> other) {
        return new Route(method, path, access, scopes, traits, texts, other);
    }

    public boolean has(Trait trait) {
        return traits.contains(trait);
    }

    /** Whether it can move any amount, as far as it has declared. A key with a {@code max_amount} can't make such a call. */
    public boolean isUnbounded() {
        return isOfClients() && !has(Trait.CHECKS_AMOUNT) && !has(Trait.MOVES_NO_MONEY);
    }

    /** Whether it can move the platform's or a seller's money, and doesn't ask for approval. A key with an allowance can't make such a call. */
    public boolean evadesAllowance() {
        return access == Access.FINANCE && !has(Trait.CHECKS_ALLOWANCE) && !has(Trait.MOVES_NO_MONEY);
    }

    /** Whether shops and finance call it, and not only an admin or a gateway. */
    boolean isOfClients() {
        return access == Access.CHECKOUT || access == Access.FINANCE;
    }

    public String name() {
        return method + ' ' + path;
    }

    public enum Trait {
        /** Its handler goes through the {@link Allowance}. */
        CHECKS_ALLOWANCE,
        /** Its handler holds what it moves against the {@link KeyLimits}. */
        CHECKS_AMOUNT,
        MOVES_NO_MONEY,
        /** Someone waits at the till, so it may queue up in a stall, where a job's writes are refused. */
        CHARGES_A_SHOPPER,
        /** A write that a cluster serves before its promotion. Another take-over drops all that a standby has saved. */
        SERVES_IN_STANDBY,
        /** An operator needs it while the directory is down, so neither its key nor its refusals wait for that. */
        NEEDS_NO_DIRECTORY
    }

    /** A read whose cost grows with its parameter {@code limit}, and which therefore waits for the {@link ReadBudget}. */
    public static Route listing(String path, int maxLimit, Consumer<Exchange> handler) {
        return new Route("GET", path, Access.READ, exchange -> {
            int limit = exchange.target().whole("limit", 1, maxLimit, USUAL_LIMIT);
            exchange.inBulk(limit * ROWS_PER_LISTED, () -> handler.accept(exchange));
        });
    }

    /** A read that may go through far more than it returns. It takes as much of the {@link ReadBudget} as the longest list. */
    public static Route searching(String path, Consumer<Exchange> handler) {
        return new Route(
                "GET", path, Access.READ, exchange -> exchange.inBulk(ROWS_PER_SEARCH, () -> handler.accept(exchange)));
    }

    /** What a caller needs, and whether the cluster must exist. */
    public enum Access {
        /** No key. It works before the cluster is founded. */
        OPEN,
        /** The admin key. It works before the cluster is founded. */
        SETUP,
        /** A signature, which the handler checks. */
        GATEWAY,
        READ,
        CHECKOUT,
        FINANCE,
        ADMIN
    }
}
