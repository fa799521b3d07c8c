package pay.tessaly.money.reconcile;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static pay.tessaly.money.reconcile.ReconciledShop.LEG;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.money.checkout.Checkout;
import pay.tessaly.money.checkout.CheckoutCommand;
import pay.tessaly.money.checkout.LegTerms;
import pay.tessaly.money.journal.Account;
import pay.tessaly.money.journal.Split;
import pay.tessaly.money.reconcile.Movement.Type;
import pay.tessaly.money.saga.GatewayCall;
import pay.tessaly.money.saga.GatewayNumber;
import pay.tessaly.money.saga.OperationName;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.money.saga.OperationRef.Kind;
import pay.tessaly.money.saga.Outcome;
import pay.tessaly.money.saga.Saga;

/**
 * A gateway makes one leg's operations, fails them, and has disputes. Its answers, callbacks and rows reach the shard in a
 * random order, some twice and some never. The books must end as the gateway's own totals say, which know of no order.
 */
class FactsInAnyOrderTest {
    @Test
    void theBooksFollowFromWhatHappenedAndNotFromItsOrder() {
        IntStream.range(0, 4000).forEach(seed -> new Story(seed).play());
    }

    private static final class Story {
        private final int seed;
        private final Random random;
        private final ReconciledShop shop;

        /** Each returns whether it has been taken. One that hasn't comes again, as a row that waits does. */
        private final List<BooleanSupplier> underWay = new ArrayList<>();

        private final Set<OperationRef> called = new HashSet<>();
        private final List<String> lateFacts = new ArrayList<>();
        private int operations;
        private long heldOfA;
        private long heldOfB;
        private long refunded;
        private long disputed;
        private boolean captureFailed;
        private boolean reversalFailedAfterTheEnd;

        Story(int seed) {
            this.seed = seed;
            random = new Random(seed * 0x9E3779B97F4A7C15L);
            boolean perLeg = random.nextInt(4) == 0;
            shop = new ReconciledShop(FeatureLevel.LATEST, perLeg, LEG, Split.whole(5));
            if (perLeg) {
                var whole = new LegTerms(LegTerms.UNSET, LegTerms.UNSET, LegTerms.UNSET);
                List.of("a", "b")
                        .forEach(leg -> send(() -> shop.apply(new CheckoutCommand.CaptureLeg("c", leg, whole))));
            } else if (random.nextBoolean()) {
                // An early capture, whose step isn't open yet.
                make(shop.checkout().steps().firstCapture(0, "hold", 0));
            }
            if (!perLeg && random.nextInt(8) == 0) {
                send(() -> shop.apply(new CheckoutCommand.Undo("c", Checkout.Reason.CANCELED)));
            }
        }

        void play() {
            for (int turn = 0; ; turn++) {
                assertThat(turn).as("the turns of seed %d", seed).isLessThan(10_000);
                shop.openCalls().forEach(this::make);
                if (underWay.isEmpty() && shop.shard().outbox().size() == 0) {
                    break;
                }
                int next = random.nextInt(underWay.size() + 1);
                if (next == underWay.size()) {
                    shop.emptyOutbox();
                } else if (underWay.get(next).getAsBoolean()) {
                    underWay.remove(next);
                }
            }
            check();
        }

        private void send(Runnable message) {
            for (int copies = 1 + random.nextInt(2); copies > 0; copies--) {
                underWay.add(() -> {
                    message.run();
                    return true;
                });
            }
        }

        private void answer(OperationRef ref, Outcome.Result result, String id) {
            underWay.add(() -> {
                // An early capture is asked for again once its step is open.
                boolean isEarly = ref.kind() == Kind.CAPTURE
                        && ((Checkout) shop.shard().find("c"))
                                .steps()
                                .capture(ref.part().equals("a") ? 0 : 1)
                                .isUnused();
                shop.apply(new CheckoutCommand.Settle(new Outcome(ref, result, id)));
                return !isEarly;
            });
        }

        private void make(GatewayCall call) {
            OperationRef ref = call.ref();
            if (!called.add(ref)) {
                return;
            }
            String id = "op" + operations++;
            if (ref.kind() == Kind.AUTHORIZATION || ref.kind() == Kind.VOID) {
                answer(ref, Outcome.Result.SUCCEEDED, id);
                return;
            }
            boolean isCapture = ref.kind() == Kind.CAPTURE;
            var row = new Movement(id, isCapture ? Type.CAPTURE : Type.REFUND, "USD", call.amount(), "");
            var failure = new ReconcileCommand.TakeBack(
                    new Movement(id, row.type().failure(), "USD", call.amount(), id), ref);
            boolean ofB = ref.part().equals("b");
            if (random.nextInt(ofB && isCapture ? 3 : 8) == 0) {
                answer(ref, Outcome.Result.DECLINED, id);
                send(() -> shop.reconcile(failure));
                return;
            }
            underWay.add(() -> judge(row, ref));
            boolean fails = !ofB && random.nextInt(3) == 0;
            if (fails) {
                fail(failure, ref);
            } else {
                answer(ref, Outcome.Result.SUCCEEDED, id);
                heldOfA += ofB ? 0 : row.net();
                heldOfB += ofB ? row.net() : 0;
                refunded += ref.kind() == Kind.REFUND ? call.amount() : 0;
            }
            if (isCapture && !ofB) {
                captureFailed = fails;
                IntStream.range(0, random.nextInt(3)).forEach(_ -> dispute(id, ref));
                IntStream.range(0, random.nextInt(4)).forEach(this::askForRefund);
            }
        }

        private void fail(ReconcileCommand.TakeBack failure, OperationRef ref) {
            String id = failure.fact().id();
            lateFacts.add(id);
            int heard = random.nextInt(4);
            if (heard > 0) {
                answer(ref, Outcome.Result.SUCCEEDED, id);
                send(() -> {
                    reversalFailedAfterTheEnd |=
                            ref.kind() == Kind.REVERSAL && !shop.shard().isOpen("c");
                    shop.reconcile(failure);
                });
            }
            // With no success to hear of, the decline may be all that ever comes.
            if (heard < 2) {
                answer(ref, Outcome.Result.DECLINED, id);
            }
        }

        private void askForRefund(int number) {
            var asked = new CheckoutCommand.AskRefund("c", "r" + number, "a", 1 + random.nextInt(600));
            underWay.add(() -> {
                Checkout checkout = (Checkout) shop.shard().find("c");
                boolean isDecided = checkout.isSold(0) || checkout.isFinal();
                if (isDecided) {
                    shop.apply(asked);
                }
                return isDecided;
            });
        }

        private void dispute(String capture, OperationRef ref) {
            long amount = random.nextBoolean() ? LEG.amount() : 1 + random.nextLong(LEG.amount());
            tell(new Movement("op" + operations++, Type.CHARGEBACK, "USD", amount, capture), ref);
            if (random.nextBoolean()) {
                tell(new Movement("op" + operations++, Type.CHARGEBACK_REVERSAL, "USD", amount, capture), ref);
            }
        }

        /** It is told once or twice, by its callback or its row, and must be booked then. */
        private void tell(Movement fact, OperationRef ref) {
            lateFacts.add(fact.id());
            heldOfA += fact.net();
            disputed -= fact.net();
            send(() -> shop.reconcile(new ReconcileCommand.TakeBack(fact, ref)));
        }

        /** As the leader does: a row waits for its saga's end, and is then matched or reported. */
        private boolean judge(Movement row, OperationRef ref) {
            if (shop.shard().isOpen(ref.kind() == Kind.REFUND ? Saga.key("c", ref.part()) : "c")) {
                return false;
            }
            List<Movement> records = new ArrayList<>();
            shop.history().scan(0, item -> {
                Booked.forEachIn(item, booked -> records.add(booked.movement()));
                return true;
            });
            Sums matched = new Sums();
            List<Difference> found = new ArrayList<>();
            if (records.contains(row)) {
                matched.add("USD", row.net());
            } else {
                String seller = ref.kind() == Kind.REFUND ? "" : ref.part();
                found.add(new Difference(
                        Difference.Cause.MISSING_IN_LEDGER, row, null, "", "c", seller, GatewayNumber.BY_HASH));
            }
            shop.reconcile(new ReconcileCommand.Advance(0, matched, found, new byte[0]));
            return true;
        }

        private void check() {
            String story = "seed " + seed;
            Checkout checkout = shop.checkout();
            assertThat(checkout.isFinal()).as(story).isTrue();
            long kept = checkout.isSold(0) && !captureFailed ? LEG.amount() - refunded : 0;
            long earned = Math.max(0, kept - disputed);
            long fee = shop.balance(Account.FEES);
            long tax = shop.balance(Account.TAX);
            assertThat(List.of(
                            -shop.balance(Account.CLEARING),
                            shop.payable() + fee + tax,
                            shop.balance(Account.SUSPENSE),
                            shop.balance(Account.REFUNDS_DUE)))
                    .as(story)
                    .containsExactly(heldOfA + heldOfB, earned, heldOfA - earned, 0L);
            var rounding = within(kept % LEG.amount() == 0 ? 0 : LEG.amount());
            assertThat(fee * LEG.amount()).as(story).isCloseTo(LEG.fee() * kept, rounding);
            assertThat(tax * LEG.amount()).as(story).isCloseTo(LEG.tax() * kept, rounding);
            if (!checkout.isSold(0)
                    && !reversalFailedAfterTheEnd
                    && lateFacts.stream().noneMatch(this::isWin)) {
                assertThat(heldOfA).as("what the shopper of %s is owed", story).isNotPositive();
            }
            Reconciliation state = shop.reconciliation();
            assertThat(state.lateFacts(0, 1000).stream()
                            .map(fact -> fact.booked().movement().id()))
                    .as(story)
                    .containsExactlyInAnyOrderElementsOf(lateFacts);
            // The rows of disputes aren't matched here.
            assertThat(List.of(state.atGateway().of("USD"), state.inLedger().of("USD")))
                    .as(story)
                    .allMatch(total -> total.longValueExact() == heldOfA + heldOfB + disputed);
            assertThat(state.breaks().openCount()).as(story).isEqualTo(heldOfA == earned ? 0 : 1);
        }

        private boolean isWin(String operation) {
            return LateFact.read(LateFact.find(shop.history(), OperationName.ofCheckout("c", operation), shop.shard())
                                    .value())
                            .booked()
                            .movement()
                            .type()
                    == Type.CHARGEBACK_REVERSAL;
        }
    }
}
