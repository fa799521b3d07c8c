package pay.tessaly.money.finance;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.money.finance.FinanceCommand.AddSchedule;
import pay.tessaly.money.finance.FinanceCommand.Advance;
import pay.tessaly.money.finance.FinanceCommand.CopyHold;
import pay.tessaly.money.finance.FinanceCommand.FinishRun;
import pay.tessaly.money.finance.FinanceCommand.PlaceHold;
import pay.tessaly.money.finance.FinanceCommand.ReleaseHold;
import pay.tessaly.money.finance.FinanceCommand.Remit;
import pay.tessaly.money.finance.FinanceCommand.StartDueRuns;
import pay.tessaly.money.finance.FinanceCommand.StartSweep;
import pay.tessaly.money.finance.FinanceCommand.StopSweep;
import pay.tessaly.money.finance.Progress.Fate;
import pay.tessaly.money.journal.Account;
import pay.tessaly.money.journal.Adjustment;
import pay.tessaly.money.journal.Entry;
import pay.tessaly.money.journal.EntryKind;
import pay.tessaly.money.journal.Split;
import pay.tessaly.money.journal.Totals;
import pay.tessaly.money.ledger.Desk;
import pay.tessaly.money.ledger.LedgerCommand;
import pay.tessaly.money.saga.Command;
import pay.tessaly.money.saga.GatewayCall;
import pay.tessaly.money.saga.Origin;
import pay.tessaly.money.saga.Outcome;
import pay.tessaly.money.saga.Reply;
import pay.tessaly.money.saga.Verdict;

class FinanceTest {
    private static final Terms TERMS = new Terms("USD", 100);

    private final Desk desk = new Desk();

    /** Every command comes twice, with a crash after each. */
    private void apply(FinanceCommand... commands) {
        for (FinanceCommand command : commands) {
            for (int copy = 0; copy < 2; copy++) {
                desk.apply(command);
                desk.restart();
            }
        }
    }

    private void earn(String seller, long amount) {
        desk.sell(seller, "USD", "c", Split.whole(amount));
    }

    private void settle(GatewayCall call, Outcome.Result result) {
        desk.apply(Command.settle(new Outcome(call.ref(), result, "op")));
    }

    private Finance finance() {
        return desk.ledger().finance();
    }

    private Progress progress() {
        return finance().sweeps().progress("r");
    }

    private static Tally tally(long count, long amount) {
        return new Tally(count, BigInteger.valueOf(amount));
    }

    @Test
    void aSweepGivesEachSellerAboveTheMinimumOneFate() {
        earn("paid", 101);
        earn("at-minimum", 100);
        earn("declined", 200);
        earn("held", 300);
        earn("taken", 401);
        earn("huge", Split.MAX_AMOUNT);
        earn("huge", 5);
        desk.sell("euro", "EUR", "c", Split.whole(500));
        desk.apply(new LedgerCommand.PayOut("taken", "run-r", "USD", 1));

        apply(new PlaceHold("held", "h", "why", "key"), new StartSweep("r", TERMS), new Advance("r", 0, 1));
        earn("paid", 1000);
        apply(new Advance("r", 0, 1), new Advance("r", 1, 10));
        List<GatewayCall> calls = List.copyOf(desk.calls);
        calls.forEach(call -> settle(call, call.amount() == 200 ? Outcome.Result.DECLINED : Outcome.Result.SUCCEEDED));
        apply(new StartSweep("r", TERMS), new Advance("r", 0, 10));

        assertThat(desk.calls).extracting(GatewayCall::amount).containsExactly(1L, 101L, 200L, Split.MAX_AMOUNT);
        assertThat(progress().isOver()).isTrue();
        assertThat(Stream.of(Fate.CANCELED, Fate.INSUFFICIENT_FUNDS, Fate.LATER_RUN)
                        .map(progress()::of))
                .containsOnly(Tally.ZERO);
        assertThat(Fate.ALL.stream().limit(5).map(progress()::of))
                .containsExactly(
                        Tally.ZERO, tally(2, 101 + Split.MAX_AMOUNT), tally(1, 200), tally(1, 300), tally(1, 400));
    }

    @ParameterizedTest
    @EnumSource(FeatureLevel.class)
    void aPreviewForetellsASweepWhichThenNamesWhomItLeftUnpaid(FeatureLevel level) {
        desk.ledger().upgrade(level);
        earn("at-minimum", 100);
        earn("declined", 200);
        earn("held", 300);
        desk.apply(new PlaceHold("held", "h", "why", "key"));
        Progress preview = finance().sweeps().dues().preview(TERMS, 0);
        assertThat(List.of(preview.of(Fate.PENDING), preview.of(Fate.HELD)))
                .containsExactly(tally(1, 200), tally(1, 300));

        for (FinanceCommand command :
                List.of(new StartSweep("r", TERMS), new Advance("r", 0, 10), new Advance("r", 0, 10))) {
            desk.apply(command);
        }
        settle(desk.calls.getFirst(), Outcome.Result.DECLINED);
        settle(desk.calls.getFirst(), Outcome.Result.DECLINED);

        List<Unpaid> unpaid = new ArrayList<>();
        finance().sweeps().unpaidBy("r").forEach(link -> unpaid.add(Unpaid.read(link)));
        assertThat(unpaid)
                .isEqualTo(
                        level == FeatureLevel.V0_2
                                ? List.of()
                                : List.of(
                                        new Unpaid("declined", Fate.DECLINED, 200),
                                        new Unpaid("held", Fate.HELD, 300)));
    }

    @Test
    void aHoldOnAllPausesASweepAndACancelLetsPendingPayoutsFinish() {
        List.of("a", "b", "c").forEach(seller -> earn(seller, 500));
        apply(new StartSweep("r", TERMS), new PlaceHold(Hold.ALL_SELLERS, "h", "why", "key"), new Advance("r", 0, 1));
        assertThat(progress().examined()).isZero();

        apply(
                new ReleaseHold(Hold.ALL_SELLERS, "h", Origin.UNKNOWN),
                new Advance("r", 0, 1),
                new StopSweep("r"),
                new Advance("r", 1, 5));
        assertThat(desk.calls).hasSize(1);
        assertThat(progress().isOver()).isFalse();

        settle(desk.calls.getFirst(), Outcome.Result.SUCCEEDED);
        assertThat(progress().isOver()).isTrue();
    }

    @Test
    void lateCommandsNeitherReviveAnOldHoldNorLiftANewOne() {
        var first = new PlaceHold("s", "first", "why", "key");
        apply(first, new ReleaseHold("s", "first", Origin.UNKNOWN), first);
        assertThat(finance().holds().stop("s")).isFalse();

        apply(new PlaceHold("s", "second", "why", "key"), new ReleaseHold("s", "first", Origin.UNKNOWN));
        assertThat(finance().holds().stop("s")).isTrue();
        assertThat(List.of("s1", "s.", "r")).noneMatch(finance().holds()::stop);

        Hold onAll = new Hold(Hold.ALL_SELLERS, "h", "why", "key", 1, null);
        apply(new CopyHold(onAll.with(Hold.Release.UNRECORDED)), new CopyHold(onAll));
        assertThat(finance().holds().stopAll()).isFalse();
    }

    @ParameterizedTest
    @EnumSource(names = {"V0_4", "V0_5"})
    void aHoldKeepsWhoReleasedItFirstAndWhen(FeatureLevel level) {
        desk.ledger().upgrade(level);
        apply(new PlaceHold(Hold.ALL_SELLERS, "h", "why", "ann"));
        long releasedAtMs = desk.nowMs + 5000;
        for (String key : List.of("bob", "eve")) {
            desk.nowMs += 5000;
            apply(new ReleaseHold(Hold.ALL_SELLERS, "h", Origin.by(key)));
        }

        Hold hold = finance().holds().find(Hold.ALL_SELLERS, "h");
        assertThat(hold.keyName()).isEqualTo("ann");
        assertThat(hold.release())
                .isEqualTo(
                        level == FeatureLevel.V0_5 ? new Hold.Release("bob", releasedAtMs) : Hold.Release.UNRECORDED);
        assertThat(finance().notices().after(1)).containsExactly(new CopyHold(hold));
    }

    @Test
    void runsThatOnlyWaitHoldTheirScheduleUpOnceTheyTakeHalfOfAllPlaces() {
        apply(new AddSchedule("hourly", new Schedule.Plan(TERMS, 3_600_000, 0)));
        for (int hour = 0; hour < 60; hour++) {
            desk.nowMs += 3_600_000;
            apply(new StartDueRuns(finance().runs().open().stream().map(Run::id).toList()));
        }
        assertThat(finance().runs().open()).hasSize(50);
    }

    @Test
    void missedTimesMakeOneRunAndRunsOfAScheduleDontOverlap() {
        apply(new AddSchedule("hourly", new Schedule.Plan(TERMS, 3_600_000, 0)), new StartDueRuns(List.of()));
        assertThat(finance().runs().open()).isEmpty();

        desk.nowMs += 5 * 3_600_000 + 1;
        apply(new StartDueRuns(List.of()));
        desk.nowMs += 3_600_000;
        apply(new StartDueRuns(List.of()));
        assertThat(finance().runs().open()).extracting(Run::id).containsExactly("hourly-20270115T130000Z");

        apply(new FinishRun("hourly-20270115T130000Z", Progress.sum(List.of())), new StartDueRuns(List.of()));
        assertThat(finance().runs().open()).extracting(Run::id).containsExactly("hourly-20270115T140000Z");
    }

    @Test
    void remittancesThatSawTheSameTaxCantBothTakeIt() {
        assertThat(remit("first", 60, 100)).isTrue();
        assertThat(remit("second", 41, 100)).isFalse();
        assertThat(remit("third", 40, 100)).isTrue();
        assertThat(remit("second", 41, 1000)).as("a refusal is saved").isFalse();
    }

    private boolean remit(String id, long amount, long collected) {
        var command = new Remit(id, "USD", amount, "key", reading(collected, 0));
        apply(command);
        return Remittance.read(Desk.open(desk.apply(command))).position() != Remittance.REFUSED;
    }

    @Test
    void anAdjustmentUnderWayDelaysWhoeverWantsTheSameTaxAndFailsNobody() {
        desk.ledger().upgrade(FeatureLevel.V0_5);
        assertThat(claim("big", 101, reading(100, 0))).isEqualTo(Verdict.EXCEEDS_HELD);
        assertThat(claim("first", 60, reading(100, 0))).isEqualTo(Verdict.OK);
        desk.restart();
        assertThat(claim("second", 41, reading(100, 0))).isEqualTo(Verdict.READ_AGAIN);
        assertThat(desk.apply(new Remit("r", "USD", 41, "key", reading(100, 0))))
                .isEqualTo(Verdict.READ_AGAIN);
        assertThat(claim("second", 40, reading(40, 0)))
                .as("first is counted twice")
                .isEqualTo(Verdict.READ_AGAIN);
        assertThat(deliveredClaims()).isZero();

        apply(finance().notices().after(0).getFirst(), new FinanceCommand.Delivered(1));
        assertThat(deliveredClaims()).isEqualTo(60);
        assertThat(claim("second", 41, reading(100, 0))).as("a late copy").isEqualTo(Verdict.READ_AGAIN);
        assertThat(claim("second", 41, reading(40, 60))).isEqualTo(Verdict.EXCEEDS_HELD);
        assertThat(claim("second", 40, reading(40, 60))).isEqualTo(Verdict.OK);
    }

    private Reply claim(String id, long amount, HeldTax.Reading reading) {
        var note = new Adjustment(Account.TAX, Account.FEES, "why", "key");
        var entry = new Entry(EntryKind.ADJUSTMENT, "s", "USD", Split.whole(amount), "", id, "", note);
        return desk.apply(new FinanceCommand.ClaimTax(new FinanceCommand.Adjust(entry), reading));
    }

    private long deliveredClaims() {
        return Desk.open(finance().answer(FinanceQuery.Subject.DELIVERED_TAX_CLAIMS.of("USD")))
                .number();
    }

    private static HeldTax.Reading reading(long collected, long delivered) {
        return new HeldTax.Reading(BigInteger.valueOf(collected), delivered);
    }

    @Test
    void collectedTaxCountsLaterRefundsButNotLaterSalesOrRemittances() {
        Totals earlier = Totals.ofAllAccounts();
        earlier.post(entry(EntryKind.SALE, 100));
        Totals later = Totals.ofAllAccounts().add(earlier);
        later.post(entry(EntryKind.SALE, 1000));
        later.post(entry(EntryKind.REFUND_RESERVED, 30));
        later.post(entry(EntryKind.TAX_REMITTED, 5));

        assertThat(HeldTax.collected(earlier, later)).isEqualTo(70);
    }

    private static Entry entry(EntryKind kind, long tax) {
        return new Entry(kind, "s", "USD", new Split(tax, 0, tax), "", "", "");
    }
}
