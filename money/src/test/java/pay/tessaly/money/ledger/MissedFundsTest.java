package pay.tessaly.money.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.money.journal.Deferral;
import pay.tessaly.money.journal.Entry;
import pay.tessaly.money.journal.EntryKind;
import pay.tessaly.money.journal.Split;
import pay.tessaly.money.pending.MissedFunds;
import pay.tessaly.money.pending.UntoldReleases;
import pay.tessaly.money.saga.Stored;

/** Two ledgers get the same commands, and one of them lacks some sales. */
class MissedFundsTest {
    private static final int TRIALS = 1000;
    private static final int LEGS = 12;
    private static final Split LEG = new Split(1000, 100, 70);

    private record Verdict(Optional<String> againstWrong, Optional<String> againstRight) {}

    @Test
    void theReplicaThatLackedSalesIsProvedWrongAndTheOtherIsNot() {
        List<Verdict> verdicts = trials(false);

        assertThat(verdicts).hasSizeGreaterThan(TRIALS / 2);
        assertThat(verdicts).allMatch(each -> each.againstWrong.isPresent() && each.againstRight.isEmpty());
    }

    @Test
    void aClockThatGoesBackMayCostTheProofButNeverTurnsItAround() {
        assertThat(trials(true)).noneMatch(each -> each.againstRight.isPresent() && each.againstWrong.isEmpty());
    }

    @Test
    void aReplicaThatMayOnlyLagIsNotProvedWrong() {
        Pair pair = new Pair();
        long end = pair.right.end();
        pair.apply(new LedgerCommand.Release("c1", "ann", pair.placedAtMs));
        List<ShardHistory.Item> released = recordsFrom(pair.right, end);

        assertThat(MissedFunds.between(released, List.of(), false)).isEmpty();
        assertThat(MissedFunds.between(released, List.of(), true))
                .hasValue("the release of the funds of seller ann in checkout c1");
    }

    @Test
    void releasesAreStillToldAfterAWrongLeaderHasLoggedAPositionInsideOne() {
        Pair pair = new Pair();
        UntoldReleases untold = pair.right.ledger().pending().untold();
        pair.apply(new LedgerCommand.Release("c1", "ann", pair.placedAtMs));
        pair.apply(new LedgerCommand.Release("c2", "ann", pair.placedAtMs));
        long insideFirst = untold.toldUpTo() + 1;
        pair.right.applyTo(untold, out -> out.number(insideFirst));

        List<String> checkouts = new ArrayList<>();
        untold.read(0, 100, (funds, _) -> checkouts.add(funds.checkout()));

        assertThat(checkouts).containsExactly("c2");
    }

    private static List<Verdict> trials(boolean clockGoesBack) {
        List<Verdict> verdicts = new ArrayList<>();
        for (int seed = 0; seed < TRIALS; seed++) {
            Random random = new Random(seed);
            Pair pair = new Pair();
            pair.wrong.records.forEach((position, record) -> {
                if (record.kind() == Stored.DEFERRED_SALE && random.nextInt(3) == 0) {
                    pair.wrong.evicted.add(position);
                }
            });
            for (int step = random.nextInt(1, 30); step > 0; step--) {
                pair.right.nowMs += random.nextInt(clockGoesBack ? -2 : 0, 3);
                pair.act(random);
            }
            pair.fork().ifPresent(fork -> {
                List<ShardHistory.Item> right = recordsFrom(pair.right, fork);
                List<ShardHistory.Item> wrong = recordsFrom(pair.wrong, fork);
                verdicts.add(
                        new Verdict(MissedFunds.between(right, wrong, true), MissedFunds.between(wrong, right, true)));
            });
        }
        return verdicts;
    }

    private static List<ShardHistory.Item> recordsFrom(Desk desk, long position) {
        return desk.records.tailMap(position).keySet().stream().map(desk::read).toList();
    }

    private static final class Pair {
        final Desk right = new Desk();
        final Desk wrong = new Desk();
        final long placedAtMs = right.nowMs;
        private long posted;

        Pair() {
            right.ledger().upgrade(FeatureLevel.V0_7);
            wrong.ledger().upgrade(FeatureLevel.V0_7);
            for (int leg = 0; leg < LEGS; leg++) {
                post(new Entry(EntryKind.SALE, "ann", "USD", LEG, "c" + leg, "", "op", Deferral.UNTIL_RELEASE));
            }
        }

        void act(Random random) {
            String checkout = "c" + random.nextInt(LEGS);
            switch (random.nextInt(4)) {
                case 0 -> post(new Entry(EntryKind.SALE, "bob", "USD", LEG, "later" + posted, "", "op"));
                case 1 -> post(new Entry(EntryKind.REFUND_RESERVED, "ann", "USD", LEG.share(400), checkout, "", "op"));
                case 2 ->
                    post(new Entry(EntryKind.CHARGEBACK_REVERSED, "ann", "USD", LEG.share(400), checkout, "", "op"));
                default -> apply(new LedgerCommand.Release(checkout, "ann", placedAtMs));
            }
        }

        private void post(Entry entry) {
            apply(new LedgerCommand.Post(0, posted++, List.of(entry.placedAt(placedAtMs))));
        }

        void apply(LedgerCommand command) {
            wrong.nowMs = right.nowMs;
            right.apply(command);
            wrong.apply(command);
        }

        Optional<Long> fork() {
            return right.records.keySet().stream()
                    .filter(position -> !isSame(right.records.get(position), wrong.records.get(position)))
                    .findFirst();
        }

        private static boolean isSame(Desk.Kept one, Desk.Kept other) {
            return other != null && one.kind() == other.kind() && Arrays.equals(one.bytes(), other.bytes());
        }
    }
}
