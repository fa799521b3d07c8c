package pay.tessaly.money.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.money.journal.Deferral;
import pay.tessaly.money.journal.Entry;
import pay.tessaly.money.journal.EntryKind;
import pay.tessaly.money.journal.EntryScan;
import pay.tessaly.money.journal.JournalCheck;
import pay.tessaly.money.journal.LegId;
import pay.tessaly.money.journal.Split;
import pay.tessaly.money.pending.Funds;
import pay.tessaly.money.pending.FundsCheck;
import pay.tessaly.money.pending.Positions;
import pay.tessaly.money.saga.Reply;
import pay.tessaly.money.saga.Stored;
import pay.tessaly.money.saga.Verdict;

/** Deferred legs without keys, from level 0.7 on. A ledger at level 0.6, where each has its keys, is the model. */
class PlainLegsTest {
    private static final Split LEG = new Split(1000, 100, 70);
    private static final long DAY_MS = 86_400_000;
    private static final int SELLERS = 20;

    private record Sold(LegId leg, long placedAtMs) {}

    private final Desk plain = new Desk();
    private final Desk keyed = new Desk();
    private final List<Sold> sold = new ArrayList<>();
    private final long startMs = plain.nowMs;
    private long posted;

    PlainLegsTest() {
        plain.ledger().upgrade(FeatureLevel.V0_7);
        keyed.ledger().upgrade(FeatureLevel.V0_6);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void everyReadAgreesWithALedgerThatKeepsKeys(int seed) {
        Random random = new Random(seed);
        for (int step = 1; step <= 30_000; step++) {
            // Now and then a new leader's clock is behind.
            passMs(random.nextInt(2000) == 0 ? -3000 : random.nextInt(12));
            act(random);
            if (step % 5000 == 0) {
                plain.restart();
                sold.forEach(each -> assertSame(desk -> fundsOf(desk, each)));
                assertSame(desk -> listAll(desk, "s0", 7));
            }
        }

        assertThat(plain.run(new JournalCheck(plain.image(), Set.of(), 1 << 20)).faults())
                .isEmpty();
        FundsCheck check = new FundsCheck(new EntryScan(), 1 << 20);
        plain.records.keySet().forEach(position -> check.add(plain.read(position)));
        assertThat(check.startNextPass()).isFalse();
        assertThat(check.faults()).isEmpty();
        assertThat(keysOf(plain, Stored.DEFERRED_SALE)).isBetween(100L, sold.size() / 5L);
    }

    private void act(Random random) {
        Sold any = sold.isEmpty() ? null : sold.get(sold.size() - 1 - random.nextInt(Math.min(sold.size(), 4000)));
        int draw = random.nextInt(100);
        if (any == null || draw < 80) {
            long dueMs = switch (random.nextInt(5)) {
                case 0 -> Long.MAX_VALUE;
                case 1, 2 -> (plain.nowMs / 20_000 + 1) * 20_000;
                default -> plain.nowMs + random.nextInt(-100, 20_000);
            };
            long ageMs = random.nextInt(20) == 0 ? random.nextInt(-20_000, 20_000) : random.nextInt(2000);
            sell("s" + random.nextInt(SELLERS), plain.nowMs - ageMs, dueMs);
        } else if (draw < 90) {
            post(any, draw % 3 == 0 ? EntryKind.CHARGEBACK_REVERSED : EntryKind.REFUND_RESERVED, null);
        } else if (draw < 95) {
            assertSame(desk -> {
                Decoder reply = Desk.open(desk.apply(
                        new LedgerCommand.Release(any.leg.checkout(), any.leg.seller(), hintFor(desk, any))));
                return List.of(reply.flag(), Funds.read(reply), reply.remaining());
            });
        } else {
            releaseDue(random.nextInt(1, 300));
            if (draw == 99) {
                assertSame(desk -> desk.applyTo(desk.ledger().pending().untold(), out -> out.number(desk.end())));
            }
        }
    }

    @Test
    void usualLegsTakeAlmostNoKeys() {
        for (int leg = 0; leg < 100_000; leg++) {
            passMs(leg % 4 == 0 ? 1 : 0);
            sell("s" + leg % SELLERS, plain.nowMs - leg % 1000, startMs + DAY_MS);
        }
        passMs(DAY_MS);
        releaseDue(512);

        assertThat(keysOf(plain, Stored.DEFERRED_SALE) + keysOf(plain, Stored.RELEASE))
                .isZero();
        assertThat(keysOf(plain, Stored.SALE_PAGE) + keysOf(plain, Stored.RELEASE_MARK))
                .isBetween(200L, 300L);
        sold.stream().filter(each -> each.leg.hash() % 100 == 0).forEach(each -> {
            assertSame(desk -> fundsOf(desk, each));
        });
    }

    @Test
    void aListReadsNoFurtherThanTheOldestPendingLeg() {
        for (int leg = 0; leg < 50_000; leg++) {
            passMs(1);
            sell("hot", plain.nowMs, plain.nowMs + 3000);
            releaseDue(512);
        }
        Positions second =
                Positions.read(skipFunds(plain.ledger().pending().pageOf("hot", new Positions(List.of()), 10)));
        passMs(1000);
        releaseDue(512);

        plain.reads = 0;
        assertThat(list(plain, "hot", second, 100)).hasSize(1990);
        assertThat(plain.reads).isLessThan(8000);

        passMs(DAY_MS);
        releaseDue(512);
        plain.reads = 0;
        assertThat(listAll(plain, "hot", 100)).isEmpty();
        assertThat(plain.reads).isZero();
    }

    @Test
    void aNodeThatLacksTheCheckoutsTimeIsNotToldThatThereAreNoFunds() {
        Sold only = sell("s", plain.nowMs, Long.MAX_VALUE);

        assertThat(plain.ledger().pending().show(only.leg, 0)).isEqualTo(Verdict.JUST_UPGRADED);
        assertThat(plain.ledger().pending().show(new LegId("other", "s"), only.placedAtMs))
                .isEqualTo(Verdict.NOT_FOUND);
    }

    private void assertSame(Function<Desk, Object> read) {
        assertThat(read.apply(plain)).isEqualTo(read.apply(keyed));
    }

    private long hintFor(Desk desk, Sold leg) {
        return desk == plain ? leg.placedAtMs : 0;
    }

    private void passMs(long ms) {
        plain.nowMs += ms;
        keyed.nowMs += ms;
    }

    private Sold sell(String seller, long placedAtMs, long dueMs) {
        String id = sold.size() % 2 == 0 ? "c" + sold.size() : new UUID(-sold.size(), sold.size()).toString();
        sold.add(new Sold(new LegId(id, seller), placedAtMs));
        post(sold.getLast(), EntryKind.SALE, new Deferral(dueMs));
        return sold.getLast();
    }

    /** The model names a refund's untold release only at its last entry. */
    private void post(Sold of, EntryKind kind, @Nullable Deferral deferral) {
        Split split = kind == EntryKind.SALE ? LEG : LEG.share(400);
        Entry entry = new Entry(kind, of.leg.seller(), "USD", split, of.leg.checkout(), "", "op", deferral);
        assertSame(desk -> {
            Decoder reply = Desk.open(
                    desk.apply(new LedgerCommand.Post(0, posted, List.of(entry.placedAt(hintFor(desk, of))))));
            reply.number();
            if (desk == plain || kind != EntryKind.REFUND_RESERVED) {
                return reply.remaining() == 0 ? List.of() : reply.list(Funds::read);
            }
            Entry paid = new Entry(EntryKind.REFUND_PAID, of.leg.seller(), "USD", split, of.leg.checkout(), "", "");
            return desk.ledger().pending().untoldBefore(List.of(paid));
        });
        posted++;
    }

    private void releaseDue(int legsAStep) {
        for (Desk desk : List.of(plain, keyed)) {
            while (desk.ledger().pending().nextDueMs() <= desk.nowMs) {
                desk.apply(new LedgerCommand.ReleaseDue(legsAStep));
            }
        }
    }

    private List<Object> fundsOf(Desk desk, Sold of) {
        Decoder shown = Desk.open(desk.ledger().pending().show(of.leg, hintFor(desk, of)));
        return List.of(Funds.read(shown), shown.remaining());
    }

    private static List<Funds> listAll(Desk desk, String seller, int limit) {
        return list(desk, seller, new Positions(List.of()), limit);
    }

    private static List<Funds> list(Desk desk, String seller, Positions start, int limit) {
        List<Funds> listed = new ArrayList<>();
        Positions from = start;
        do {
            Decoder page = Desk.open(desk.ledger().pending().pageOf(seller, from, limit));
            listed.addAll(page.list(Funds::read));
            from = Positions.read(page);
        } while (!from.all().isEmpty());
        return listed;
    }

    private static Decoder skipFunds(Reply reply) {
        Decoder page = Desk.open(reply);
        page.list(Funds::read);
        return page;
    }

    private static long keysOf(Desk desk, int kind) {
        return desk.records.values().stream()
                .filter(kept -> kept.kind() == kind && !kept.key().isEmpty())
                .count();
    }
}
