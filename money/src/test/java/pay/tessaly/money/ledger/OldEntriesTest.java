package pay.tessaly.money.ledger;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Evicted;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.money.finance.FinanceCommand;
import pay.tessaly.money.finance.SellerTerms;
import pay.tessaly.money.journal.Balances;
import pay.tessaly.money.journal.Deferral;
import pay.tessaly.money.journal.Entry;
import pay.tessaly.money.journal.EntryKind;
import pay.tessaly.money.journal.GatewayFunds;
import pay.tessaly.money.journal.JournalCheck;
import pay.tessaly.money.journal.LegId;
import pay.tessaly.money.journal.PlacedEntry;
import pay.tessaly.money.journal.Split;
import pay.tessaly.money.saga.GatewayNumber;
import pay.tessaly.money.saga.Reply;
import pay.tessaly.money.saga.Requester;
import pay.tessaly.money.statement.LedgerQuery;
import pay.tessaly.money.statement.Span;
import pay.tessaly.money.statement.Statement;

/** A ledger that evicts all that its rule allows, and has no store, must do the same as one that keeps everything. */
class OldEntriesTest {
    private static final Split LEG = new Split(1000, 100, 70);
    private static final int SELLERS = Balances.ROWS_PER_PAGE + 50;

    private record Leg(LegId id, long placedAtMs, long dueMs) {}

    private final Desk whole = new Desk(Balances.ROWS_PER_PAGE);
    private final Desk evicting = new Desk(Balances.ROWS_PER_PAGE);
    private final List<Leg> legs = new ArrayList<>();
    private long posted;

    OldEntriesTest() {
        whole.ledger().upgrade(FeatureLevel.V0_7);
        evicting.ledger().upgrade(FeatureLevel.V0_7);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void everyCommandDoesTheSameWithoutTheStore(int seed) {
        Random random = new Random(seed);
        apply(new FinanceCommand.CountGatewayFunds(2));
        var reserve = new SellerTerms(2000, 20_000, new TreeMap<>(), "", false);
        apply(new FinanceCommand.SetSettings("s0", reserve, 0, Requester.UNKNOWN));
        for (int step = 1; step <= 20_000; step++) {
            // Now and then a new leader's clock is behind.
            whole.nowMs += random.nextInt(2000) == 0 ? -3000 : random.nextInt(12);
            evicting.nowMs = whole.nowMs;
            act(random);
            if (step % 500 == 0) {
                evicting.evict();
                evicting.restart();
            }
        }

        assertThat(evicting.image()).isEqualTo(whole.image());
        assertThat(whole.run(new JournalCheck(whole.image(), Set.of(), 1 << 20)).faults())
                .isEmpty();
        assertThat(evicting.evicted).hasSizeGreaterThan(whole.records.size() / 2);
    }

    private void act(Random random) {
        int back = random.nextInt(random.nextBoolean() ? 300 : 20_000);
        Leg any = legs.isEmpty() ? null : legs.get(legs.size() - 1 - back % legs.size());
        int draw = random.nextInt(100);
        if (any == null || draw < 70) {
            Leg leg = place(random);
            // The others are captured late, after whatever else has happened to their checkouts.
            if (draw > 3) {
                post(leg, EntryKind.SALE);
            }
        } else if (draw < 74) {
            post(any, EntryKind.SALE);
        } else if (draw < 84) {
            post(any, draw % 3 == 0 ? EntryKind.CHARGEBACK_REVERSED : EntryKind.REFUND_RESERVED);
        } else if (draw < 90) {
            release(any);
        } else if (draw < 92) {
            assertSame(desk -> Reply.of(out -> out.number(
                    funds(desk).homeOf(desk.ledger().journal().balances().find(any.id.seller(), "USD")) + 1)));
        } else if (draw < 98) {
            apply(new LedgerCommand.ReleaseDue(random.nextInt(1, 300)));
            apply(new FinanceCommand.ReleaseReserves(2));
        } else {
            tellSome(random);
        }
    }

    private Leg place(Random random) {
        long dueMs = random.nextInt(8) == 0 ? Long.MAX_VALUE : whole.nowMs + random.nextInt(-100, 20_000);
        String seller = "s" + random.nextInt(random.nextBoolean() ? 3 : SELLERS);
        legs.add(new Leg(new LegId("c" + legs.size(), seller), whole.nowMs - random.nextInt(2000), dueMs));
        return legs.getLast();
    }

    /** As the leader does it, which may fetch. */
    private void release(Leg leg) {
        evicting.fetchesLeft = Long.MAX_VALUE;
        Reply repeat = evicting.ledger().pending().repeatOfRelease(leg.id, leg.placedAtMs);
        evicting.fetchesLeft = 0;
        var command = new LedgerCommand.Release(leg.id.checkout(), leg.id.seller(), leg.placedAtMs);
        assertSame(desk -> desk == evicting && repeat != null ? repeat : desk.apply(command));
    }

    /** It may stop in the middle of one command's releases. */
    private void tellSome(Random random) {
        long upTo = whole.ledger().pending().untold().read(0, random.nextInt(1, 600), (_, _) -> {});
        assertSame(desk -> desk.applyTo(desk.ledger().pending().untold(), out -> out.number(upTo)));
    }

    @Test
    void aStatementEndsItsPageAtAnEvictedEntryAndThenGoesOn() {
        for (int sale = 0; sale < 200; sale++) {
            evicting.sell("s", "USD", "c" + sale, LEG);
        }
        evicting.evict();
        for (int sale = 200; sale < 330; sale++) {
            evicting.sell("s", "USD", "c" + sale, LEG);
        }

        Statement recent = statement(null);
        assertThat(recent.left()).isEqualTo(new Span(0, 256));
        assertThatThrownBy(() -> statement(recent)).isInstanceOf(Evicted.class);
        evicting.fetchesLeft = 80;
        Statement older = statement(recent);

        assertThat(older.left()).isEqualTo(new Span(0, 128));
        assertThat(older.entries())
                .extracting(each -> each.entry().checkout())
                .startsWith("c128")
                .endsWith("c255");
        assertThat(older.entries()).extracting(PlacedEntry::position).isSorted();
    }

    private Statement statement(@Nullable Statement before) {
        var query = new LedgerQuery.StatementPage(
                "s",
                "USD",
                new Span(Long.MIN_VALUE, Long.MAX_VALUE),
                before == null ? Span.UNSET : before.whole(),
                before == null ? Span.UNSET : before.left(),
                1000,
                true);
        return Statement.read(Desk.open(query.answer(evicting.ledger())));
    }

    @Test
    void aSecondGatewayLeavesTheReadingOfOldEntriesToTheLeader() {
        for (int sale = 0; sale < 3000; sale++) {
            evicting.sell("s", "USD", "c" + sale, LEG);
        }
        evicting.evict();

        evicting.apply(new FinanceCommand.CountGatewayFunds(1));
        assertThatThrownBy(() -> funds(evicting).sumOld()).isInstanceOf(Evicted.class);
        while (!funds(evicting).hasCountedAll()) {
            evicting.fetchesLeft = Long.MAX_VALUE;
            var step =
                    new FinanceCommand.AddOldSums(requireNonNull(funds(evicting).sumOld()));
            evicting.fetchesLeft = 0;
            evicting.apply(step);
            evicting.apply(step);
        }

        Encodable allAtTheFirst = out -> evicting.ledger()
                .journal()
                .shardTotals()
                .get("USD")
                .write(out.flag(true).number(1));
        assertThat(funds(evicting).postedIn("USD").toBytes()).isEqualTo(allAtTheFirst.toBytes());
    }

    private static GatewayFunds funds(Desk desk) {
        return desk.ledger().journal().gatewayFunds();
    }

    private void post(Leg leg, EntryKind kind) {
        boolean isSale = kind == EntryKind.SALE;
        Entry entry = new Entry(
                        kind,
                        leg.id.seller(),
                        "USD",
                        isSale ? LEG : LEG.share(400),
                        leg.id.checkout(),
                        "",
                        "op",
                        isSale ? new Deferral(leg.dueMs) : null)
                .at(GatewayNumber.of(1 + (int) (posted % 2)));
        apply(new LedgerCommand.Post(0, posted++, List.of(entry.placedAt(leg.placedAtMs))));
    }

    private void apply(Encodable command) {
        assertSame(desk -> desk.apply(command));
    }

    private void assertSame(Function<Desk, Reply> call) {
        Encodable expected = call.apply(whole)::writeReply;
        Encodable actual = call.apply(evicting)::writeReply;
        assertThat(actual.toBytes()).isEqualTo(expected.toBytes());
        assertThat(evicting.end()).isEqualTo(whole.end());
    }
}
