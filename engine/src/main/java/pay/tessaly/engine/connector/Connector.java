package pay.tessaly.engine.connector;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import pay.tessaly.engine.gateway.OpenHolds;
import pay.tessaly.http.Request;

/**
 * Makes a real provider's requests. It keeps no state, so any node may go on with any call. Each method either answers once, or fails
 * its {@link Errand}. Amounts are in the minor units of ISO 4217, and currencies in upper case.
 *
 * <p>The cluster assumes no time bounds of a connector. It expects one capture for an order, and a read of an authorization to show it.
 */
public interface Connector {
    /**
     * @param id differs between an account's sandbox and its live mode
     * @param currencies those in which it settles
     */
    record Account(String id, Set<String> currencies) {}

    /**
     * What a call asks for, in the terms of the gateway protocol. Texts that its type lacks are empty.
     *
     * @param subject the payment method, the operation that this one builds on, or the seller
     * @param destination a seller's account at the provider
     */
    record Order(
            String type,
            String key,
            String reference,
            long amount,
            String currency,
            String subject,
            String returnUrl,
            String destination,
            Map<String, String> metadata) {}

    /**
     * @param transactions newest first
     * @param next the cursor of the next page, or empty if this is the last
     */
    record Page(List<Transaction> transactions, String next) {}

    /**
     * The account's money in one currency.
     *
     * @param available what a payout can draw on now
     * @param pending what will become available by itself
     */
    record Balance(long available, long pending) {}

    /** The operation that an event makes worth reading. */
    record Subject(String operation, String reference) {
        public static final Subject NONE = new Subject("", "");
    }

    /** In lower case. */
    String name();

    /** For how long the provider is sure to remember an idempotency key. */
    long keyTtlMs();

    /** Whether the provider takes a capture of this amount. It then takes the sum of any two such amounts too. */
    boolean canCapture(long amount, String currency);

    void account(Errand errand, Consumer<Account> then);

    void balance(Errand errand, String currency, Consumer<Balance> then);

    /** All of the account's money at one moment, by currency, including those in which it doesn't sell. */
    void totals(Errand errand, Consumer<Map<String, Long>> then);

    /** All calls with one key make one operation between them. */
    void create(Errand errand, Order order, Consumer<Operation> then);

    void read(Errand errand, String id, Consumer<Operation> then);

    /** Gives the operations that have the reference, oldest first. It may leave out voids, and authorizations that have reserved nothing. */
    void search(Errand errand, String reference, Consumer<List<Operation>> then);

    /** @param after empty for the first page */
    void holds(Errand errand, String after, Consumer<OpenHolds> then);

    /** Lists those that the provider dates from the first second up to, but not including, the other. */
    void transactions(Errand errand, long fromS, long toS, String after, Consumer<Page> then);

    /** Null unless the provider has lately signed the event. */
    @Nullable
    Subject subjectOf(Request event, long wallMs);
}
