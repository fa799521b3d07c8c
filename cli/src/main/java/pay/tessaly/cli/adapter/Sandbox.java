package pay.tessaly.cli.adapter;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** The cards and the seller that the gateway's test account knows. */
final class Sandbox {
    static final long AMOUNT = 1000;

    /** How many kinds of call make an operation. */
    static final int CALLS = 5;

    @Option(names = "--token", required = true, paramLabel = "TOKEN", description = "A test card that is approved.")
    String token;

    @Option(names = "--declined-token", paramLabel = "TOKEN", description = "One that is declined.")
    @Nullable
    String declinedToken;

    @Option(names = "--challenged-token", paramLabel = "TOKEN", description = "One that needs 3-D Secure.")
    @Nullable
    String challengedToken;

    @Option(
            names = "--passed-authorization",
            paramLabel = "ID",
            description = "An authorization whose 3-D Secure challenge you have passed.")
    @Nullable
    String passedAuthorization;

    @Option(
            names = "--seller",
            defaultValue = "check-seller",
            paramLabel = "ID",
            description = "A seller who can be paid out (default: ${DEFAULT-VALUE}).")
    String seller;

    @Option(names = "--currency", defaultValue = "USD", paramLabel = "CODE", description = "Default: ${DEFAULT-VALUE}.")
    String currency;

    /** As the adapter's profile states it. */
    boolean oneCapture;

    Order authorization() {
        return authorization(token);
    }

    Order authorization(String card) {
        return Order.authorization(card, AMOUNT, currency);
    }

    /** A new order of one of the {@link #CALLS}, with whatever it builds on made. An adapter may treat each in its own way. */
    Order order(int call, Adapter adapter) {
        return switch (call) {
            case 0 -> authorization();
            case 1 -> capture(hold(adapter), AMOUNT / 10);
            case 2 -> Order.voidOf(hold(adapter));
            case 3 ->
                Order.refund(
                        adapter.expect("succeeded", capture(hold(adapter), AMOUNT), "a whole capture"), AMOUNT / 10);
            default -> Order.payout(seller, AMOUNT / 10, currency);
        };
    }

    /** Any thread may call it. */
    Supplier<Order> ordersInTurn(Adapter adapter) {
        AtomicInteger turn = new AtomicInteger();
        return () -> order(turn.getAndIncrement() % CALLS, adapter);
    }

    JsonNode hold(Adapter adapter) {
        return adapter.expect("succeeded", authorization(), "an authorization of --token");
    }

    Order capture(JsonNode authorization, long amount) {
        return oneCapture ? Order.captureOfOrder(authorization, amount) : Order.capture(authorization, amount, seller);
    }
}
