package pay.tessaly.money.checkout;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import pay.tessaly.money.checkout.CheckoutCommand.Action;
import pay.tessaly.money.journal.Account;
import pay.tessaly.money.journal.Split;
import pay.tessaly.money.ledger.LedgerCommand;
import pay.tessaly.money.saga.GatewayCall;
import pay.tessaly.money.saga.Outcome.Result;
import pay.tessaly.money.saga.Verdict;

class CheckoutTest {
    private static final Split FIRST = new Split(2599, 260, 193);
    private static final Split SECOND = new Split(1000, 100, 0);

    private final Shop shop = new Shop();

    /** A call is a kind's first letter, a seller and an attempt. After it, + succeeds, - is declined and ? is a dead key. */
    @ParameterizedTest(name = "{1}")
    @CsvSource(delimiter = '|', textBlock = """
            false |                                      | AUTHORIZING NONE                  | a1        |
            false | a1?                                  | AUTHORIZING NONE                  | a2        |
            false | a1-                                  | COMPENSATED AUTHORIZATION_DECLINED |          |
            false | a1+                                  | CAPTURING NONE                    | cs01 cs11 |
            false | a1+ cs01+ cs11+                      | POSTING NONE                      |           |
            false | a1+ cs01+ cs11+ post                 | COMPLETED NONE                    |           | SALE SALE
            false | a1+ cs01+ cs11+ CANCEL late post     | COMPLETED NONE                    |           | SALE SALE
            false | a1+ cs01+ cs11- post                 | UNDOING CAPTURE_DECLINED          | v1 rs01   | CAPTURE_HELD
            false | a1+ cs01+ cs11- v1+ rs01- post       | UNDOING CAPTURE_DECLINED          | rs02      | CAPTURE_HELD
            false | a1+ cs01+ cs11- v1+ rs01+            | UNDOING CAPTURE_DECLINED          |           |
            false | a1+ cs01+ cs11- v1+ rs01+ post       | COMPENSATED CAPTURE_DECLINED      |           | CAPTURE_HELD CAPTURE_REVERSED
            false | CANCEL                               | UNDOING CANCELED                  | a1        |
            false | CANCEL a1+                           | UNDOING CANCELED                  | v1        |
            false | a1+ CANCEL v1+                       | UNDOING CANCELED                  | cs01 cs11 |
            false | a1+ CANCEL v1+ cs01- cs11+           | UNDOING CANCELED                  | rs11      |
            false | a1+ EXPIRE                           | CAPTURING NONE                    | cs01 cs11 |
            false | a1+ late v1+ cs01- cs11-             | COMPENSATED TIMED_OUT             |           |
            true  | a1+ late                             | HELD NONE                         |           |
            true  | a1+ week v1+                         | COMPENSATED TIMED_OUT             |           |
            true  | CAPTURE a1+                          | CAPTURING NONE                    | cs01 cs11 |
            true  | a1+ late CAPTURE EXPIRE              | CAPTURING NONE                    | cs01 cs11 |
            true  | a1+ CAPTURE late                     | UNDOING TIMED_OUT                 | v1 cs01 cs11 |
            true  | a1+ CANCEL CAPTURE                   | UNDOING CANCELED                  | v1        |
            """)
    void eventsLeadTo(boolean manual, String events, String state, String openCalls, String entries) {
        shop.apply(new CheckoutCommand.Submit("c", Shop.order(manual, FIRST, SECOND)));
        words(events).forEach(this::play);

        assertThat(shop.checkout("c").phase() + " " + shop.checkout("c").reason())
                .isEqualTo(state);
        assertThat(shop.openCalls().stream().map(CheckoutTest::name)).containsExactlyElementsOf(words(openCalls));
        assertThat(shop.journal().stream().map(entry -> entry.kind().name())).containsExactlyElementsOf(words(entries));
    }

    private static List<String> words(String text) {
        return text == null ? List.of() : List.of(text.split(" "));
    }

    private static String name(GatewayCall call) {
        return call.ref().kind().name().toLowerCase(Locale.ROOT).charAt(0)
                + call.ref().part()
                + call.ref().attempt();
    }

    private void play(String event) {
        switch (event) {
            case "post" -> shop.emptyOutbox();
            case "late", "week" -> {
                shop.desk.nowMs += event.equals("late") ? 900_000 : 7 * 86_400_000;
                play("EXPIRE");
            }
            case "CANCEL", "CAPTURE", "EXPIRE" -> shop.apply(new CheckoutCommand.Signal("c", Action.valueOf(event)));
            default ->
                shop.settle(
                        shop.openCalls().stream()
                                .filter(call -> event.startsWith(name(call)))
                                .findFirst()
                                .orElseThrow(),
                        Result.values()["+-?".indexOf(event.charAt(event.length() - 1))]);
        }
    }

    @Test
    void anIdKeepsItsFirstMeaningForGood() {
        Order order = Shop.order(false, FIRST, SECOND);
        shop.apply(new CheckoutCommand.Submit("c", order));
        shop.finish();

        Order reordered = new Order("u", "USD", "tok", 900, false, order.legs().reversed());
        assertThat(shop.apply(new CheckoutCommand.Submit("c", reordered))).isInstanceOf(Checkout.class);
        assertThat(shop.apply(new CheckoutCommand.Submit("c", Shop.order(false, FIRST))))
                .isEqualTo(Verdict.ID_REUSED);
        assertThat(shop.apply(new CheckoutCommand.Signal("c", Action.CANCEL))).isEqualTo(Verdict.ALREADY_COMPLETED);
        assertThat(shop.apply(new CheckoutCommand.Signal("d", Action.CANCEL))).isEqualTo(Verdict.NOT_FOUND);
        assertThat(shop.openCalls()).isEmpty();
    }

    static LongStream seeds() {
        return LongStream.rangeClosed(1, 40);
    }

    /**
     * Outcomes, batches and acknowledgements come in any order and any number of times. The model is only the money
     * that the gateway moved. The first seed has enough checkouts open for them to be packed.
     */
    @ParameterizedTest
    @MethodSource("seeds")
    void repeatsAndReorderingChangeNothing(long seed) {
        Random random = new Random(seed);
        int checkouts = seed == 1 ? 300 : 8;
        IntStream.range(0, checkouts)
                .forEach(id -> shop.apply(new CheckoutCommand.Submit("c" + id, Shop.order(false, FIRST, SECOND))));
        List<Runnable> messages = new ArrayList<>();
        Map<String, Long> kept = new HashMap<>();
        while (!shop.openCalls().isEmpty() || !shop.outbox(1).entries().isEmpty()) {
            List<GatewayCall> calls = shop.openCalls();
            int draw = random.nextInt(20);
            if (draw < 10 && !calls.isEmpty()) {
                GatewayCall call = calls.get(random.nextInt(calls.size()));
                Result result = random.nextInt(4) > 0 ? Result.SUCCEEDED : Result.values()[random.nextInt(1, 3)];
                long sign = switch (call.ref().kind()) {
                    case CAPTURE -> 1;
                    case REVERSAL -> -1;
                    default -> 0;
                };
                kept.merge(call.ref().owner(), result == Result.SUCCEEDED ? sign * call.amount() : 0, Long::sum);
                messages.add(() -> shop.settle(call, result));
                messages.getLast().run();
            } else if (draw < 14) {
                LedgerCommand.Post batch = shop.outbox(random.nextInt(1, 6));
                CheckoutCommand.Posted acknowledgement = shop.post(batch);
                messages.add(() -> shop.post(batch));
                messages.add(() -> shop.apply(acknowledgement));
            } else if (draw == 14) {
                shop.apply(new CheckoutCommand.Signal("c" + random.nextInt(2 * checkouts), Action.CANCEL));
            } else if (!messages.isEmpty()) {
                messages.get(random.nextInt(Math.max(0, messages.size() - 10), messages.size()))
                        .run();
            }
        }
        messages.stream().limit(200).forEach(Runnable::run);

        assertThat(kept).hasSize(checkouts);
        kept.forEach((id, amount) ->
                assertThat(shop.checkout(id).phase() + " " + amount).isIn("COMPLETED 3599", "COMPENSATED 0"));
        long completed = kept.values().stream().filter(amount -> amount > 0).count();
        assertThat(Stream.of(Account.CLEARING, Account.PAYABLE, Account.FEES, Account.TAX, Account.REFUNDS_DUE)
                        .map(shop::balance))
                .containsExactly(-3599 * completed, 3046 * completed, 360 * completed, 193 * completed, 0L);
        assertThat(shop.journal()).doesNotHaveDuplicates();
    }
}
