package pay.tessaly.money.finance;

import static java.util.Objects.requireNonNullElse;

import java.util.List;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.MalformedException;
import pay.tessaly.base.TaggedFields;
import pay.tessaly.money.journal.Entry;
import pay.tessaly.money.journal.GatewayFunds;
import pay.tessaly.money.journal.Holdings;
import pay.tessaly.money.journal.Loans;
import pay.tessaly.money.journal.Misplaced;
import pay.tessaly.money.journal.OldSums;
import pay.tessaly.money.saga.GatewaySet;
import pay.tessaly.money.saga.Origin;
import pay.tessaly.money.saga.Requester;
import pay.tessaly.money.saga.Verdict;

/** Everything that can change {@link Finance}. Each may arrive twice, or late. */
public sealed interface FinanceCommand extends Encodable {
    /** @param request for its audit record, if the command may arrive without its signature. Since V0_8 */
    record Adjust(Entry entry, String request) implements FinanceCommand {
        public Adjust(Entry entry) {
            this(entry, "");
        }

        @Override
        public FeatureLevel since() {
            return request.isEmpty() ? FeatureLevel.V0_2 : FeatureLevel.V0_8;
        }

        private static Adjust readTerms(boolean hasRequest, Decoder in) {
            String request = hasRequest ? in.text() : "";
            return new Adjust(Entry.read(in), request);
        }
    }

    /** An adjustment that debits tax, on its way through the home shard. */
    record ClaimTax(Adjust adjustment, HeldTax.Reading reading) implements FinanceCommand {
        @Override
        public FeatureLevel since() {
            return adjustment.request.isEmpty() ? FeatureLevel.V0_5 : FeatureLevel.V0_8;
        }
    }

    record Remit(String id, String currency, long amount, String keyName, HeldTax.Reading reading)
            implements FinanceCommand {
        @Override
        public FeatureLevel since() {
            return reading.delivered() == 0 ? FeatureLevel.V0_2 : FeatureLevel.V0_5;
        }

        private void writeTerms(Encoder out) {
            reading.write(out.text(id).text(currency).number(amount).text(keyName));
        }

        private static Remit readTerms(Decoder in) {
            return new Remit(in.text(), in.text(), in.number(), in.text(), HeldTax.Reading.read(in));
        }
    }

    /** The same request, except that a failure isn't saved, and is answered with {@link Verdict#WOULD_FAIL}. */
    record RemitIfHeld(Remit asked) implements FinanceCommand {
        @Override
        public FeatureLevel since() {
            return asked.since().atLeast(FeatureLevel.V0_5) ? FeatureLevel.V0_5 : FeatureLevel.V0_4;
        }
    }

    record PlaceHold(String seller, String id, String reason, String keyName) implements FinanceCommand {}

    record ReleaseHold(String seller, String id, Origin origin) implements FinanceCommand {
        private Encoder writeTerms(Encoder out) {
            return origin.writeIfKnown(out).text(seller).text(id);
        }

        private static ReleaseHold readTerms(Decoder in) {
            Origin origin = Origin.readIfKnown(in);
            return new ReleaseHold(in.text(), in.text(), origin);
        }
    }

    /** A release with a number that all copies of its request share. If one copy finds no hold, none does. Only 0.6 sends it. */
    record ReleaseHoldOnce(ReleaseHold asked, long request) implements FinanceCommand {
        @Override
        public FeatureLevel since() {
            return FeatureLevel.V0_6;
        }
    }

    record CopyHold(Hold hold) implements FinanceCommand {
        @Override
        public FeatureLevel since() {
            return hold.since();
        }
    }

    record StartRun(String id, Terms terms) implements FinanceCommand {}

    record CancelRun(String id) implements FinanceCommand {}

    record FinishRun(String id, Progress summary) implements FinanceCommand {}

    record StartSweep(String run, Terms terms) implements FinanceCommand {}

    record StopSweep(String run) implements FinanceCommand {}

    /**
     * Starts payouts that have waited, and then examines more accounts if the sweep has examined exactly {@code from}.
     *
     * @param shut the gateways whose payouts must wait. Since V0_6
     */
    record Advance(String run, int from, int maxPayouts, Holdings elsewhere, GatewaySet shut, Ceiling ceiling)
            implements FinanceCommand {
        /** As {@code from}, for a step that examines no account. */
        static final int NOWHERE = Integer.MAX_VALUE;

        private static final int ELSEWHERE = 1;
        private static final int SHUT = 2;
        private static final int CEILING = 3;

        public Advance(String run, int from, int maxPayouts, Holdings elsewhere, GatewaySet shut) {
            this(run, from, maxPayouts, elsewhere, shut, Ceiling.NONE);
        }

        @Override
        public FeatureLevel since() {
            return ceiling.isNone() ? FinanceCommand.super.since() : FeatureLevel.V0_8;
        }

        public Advance(String run, int from, int maxPayouts) {
            this(run, from, maxPayouts, Holdings.NONE, GatewaySet.NONE);
        }

        private void writeTerms(Encoder out) {
            out.text(run).number(from).number(maxPayouts);
            TaggedFields.writeIfAny(out)
                    .nested(ELSEWHERE, elsewhere.orNull())
                    .nested(SHUT, shut.isEmpty() ? null : shut)
                    .nested(CEILING, ceiling.isNone() ? null : ceiling)
                    .end();
        }

        private static Advance readTerms(Decoder in) {
            var plain = new Advance(in.text(), in.count(), in.count());
            TaggedFields fields = TaggedFields.readIfAny(in, CEILING);
            return new Advance(
                    plain.run,
                    plain.from,
                    plain.maxPayouts,
                    Holdings.in(fields, ELSEWHERE),
                    requireNonNullElse(fields.nested(SHUT, GatewaySet::read), GatewaySet.NONE),
                    requireNonNullElse(fields.nested(CEILING, Ceiling::read), Ceiling.NONE));
        }
    }

    /** See {@link GatewayFunds#countOld}. */
    record CountGatewayFunds(int gateways) implements FinanceCommand {
        @Override
        public FeatureLevel since() {
            return FeatureLevel.V0_5;
        }
    }

    record AddOldSums(OldSums sums) implements FinanceCommand {
        @Override
        public FeatureLevel since() {
            return FeatureLevel.V0_7;
        }
    }

    /** See {@link GatewayFunds#move}. */
    record MoveMisplaced(List<Misplaced> all) implements FinanceCommand {
        @Override
        public FeatureLevel since() {
            return FeatureLevel.V0_6;
        }
    }

    /** Asks the shard to raise what it has lent to another, as far as its allowance goes. The reply is the total that it has lent. */
    record Lend(long clusterId, String currency, Loans.Total asked) implements FinanceCommand {
        @Override
        public FeatureLevel since() {
            return FeatureLevel.V0_7;
        }
    }

    /** Totals that their lenders have committed. With none, it only makes the shard forget another cluster's {@link Loans}. */
    record TakeLoans(long clusterId, String currency, List<Loans.Total> totals) implements FinanceCommand {
        @Override
        public FeatureLevel since() {
            return FeatureLevel.V0_7;
        }
    }

    /** The shard is part of this restored cluster, so it may book payouts of a run that the run itself never starts. */
    record Restored(long clusterId) implements FinanceCommand {
        @Override
        public FeatureLevel since() {
            return FeatureLevel.V0_7;
        }
    }

    record FollowRestore(RestoreProgress progress) implements FinanceCommand {
        @Override
        public FeatureLevel since() {
            return FeatureLevel.V0_8;
        }
    }

    /** One step of {@link Sweeps#countRecovered}. Every payout of the lost cluster's must be booked by now. */
    record CountRecovered(String run) implements FinanceCommand {
        @Override
        public FeatureLevel since() {
            return FeatureLevel.V0_7;
        }
    }

    /** @param chosenAtMs the first time of a plan that states none. Below V0_8 only one with a cron expression has it */
    record AddSchedule(String id, Schedule.Plan plan, long chosenAtMs) implements FinanceCommand {
        @Override
        public FeatureLevel since() {
            return plan.isCron() || chosenAtMs == 0 ? FeatureLevel.V0_2 : FeatureLevel.V0_8;
        }

        public AddSchedule(String id, Schedule.Plan plan) {
            this(id, plan, 0);
        }

        private static AddSchedule readTerms(boolean hasTime, Decoder in) {
            String id = in.text();
            Schedule.Plan plan = Schedule.Plan.read(in);
            return new AddSchedule(id, plan, hasTime || plan.isCron() ? in.number() : 0);
        }
    }

    /**
     * @param timeMs the latest of the schedule's times that has come
     * @param through see {@link Schedules#anyDue}
     */
    record StartCronRun(String schedule, long timeMs, long nextAtMs, List<String> through) implements FinanceCommand {
        @Override
        public FeatureLevel since() {
            return through.isEmpty() ? FeatureLevel.V0_7 : FeatureLevel.V0_8;
        }
    }

    record SetSettings(String seller, SellerTerms terms, long ifVersion, Requester requester)
            implements FinanceCommand {
        @Override
        public FeatureLevel since() {
            return FeatureLevel.V0_7;
        }
    }

    /** Looks at the reserves of so many sellers at most. */
    record ReleaseReserves(int limit) implements FinanceCommand {
        @Override
        public FeatureLevel since() {
            return FeatureLevel.V0_7;
        }
    }

    /** @param entry a repayment or a write-off */
    record SettleDebt(Entry entry, String reason) implements FinanceCommand {
        @Override
        public FeatureLevel since() {
            return FeatureLevel.V0_7;
        }
    }

    record StopSchedule(String id) implements FinanceCommand {}

    /** @param through see {@link Schedules#anyDue} */
    record StartDueRuns(List<String> through) implements FinanceCommand {
        @Override
        public FeatureLevel since() {
            return through.isEmpty() ? FeatureLevel.V0_2 : FeatureLevel.V0_8;
        }
    }

    /** Every ledger shard has this one of the {@link Notices}. */
    record Delivered(long number) implements FinanceCommand {}

    /** Several {@link Notices} in one commit, so that a run takes no step between its start and its cancel. */
    record Notify(List<FinanceCommand> notices) implements FinanceCommand {
        @Override
        public FeatureLevel since() {
            return notices.stream()
                    .map(FinanceCommand::since)
                    .reduce(FeatureLevel.V0_4, (one, other) -> one.atLeast(other) ? one : other);
        }
    }

    /** A shard below this level can't read it. */
    default FeatureLevel since() {
        return FeatureLevel.V0_2;
    }

    @Override
    default void write(Encoder out) {
        switch (this) {
            case Adjust(Entry entry, String request) ->
                entry.write(request.isEmpty() ? out.number(0) : out.number(44).text(request));
            case ClaimTax(Adjust(Entry entry, String request), HeldTax.Reading reading) -> {
                entry.write(request.isEmpty() ? out.number(17) : out.number(45).text(request));
                reading.write(out);
            }
            case Remit remit -> remit.writeTerms(out.number(1));
            case RemitIfHeld(Remit asked) -> asked.writeTerms(out.number(16));
            case PlaceHold(String seller, String id, String reason, String keyName) ->
                out.number(2).text(seller).text(id).text(reason).text(keyName);
            case ReleaseHold release -> release.writeTerms(out.number(3));
            case ReleaseHoldOnce(ReleaseHold asked, long request) ->
                asked.writeTerms(out.number(19)).number(request);
            case CopyHold(Hold hold) -> hold.write(out.number(4));
            case StartRun(String id, Terms terms) -> terms.write(out.number(5).text(id));
            case CancelRun(String id) -> out.number(6).text(id);
            case FinishRun(String id, Progress summary) ->
                summary.write(out.number(7).text(id));
            case StartSweep(String run, Terms terms) ->
                terms.write(out.number(8).text(run));
            case StopSweep(String run) -> out.number(9).text(run);
            case Advance step -> step.writeTerms(out.number(10));
            case CountGatewayFunds(int gateways) -> out.number(18).number(gateways);
            case AddOldSums(OldSums sums) -> sums.write(out.number(26));
            case MoveMisplaced(List<Misplaced> all) -> out.number(25).list(all, Misplaced::write);
            case AddSchedule(String id, Schedule.Plan plan, long chosenAtMs) -> {
                plan.write(
                        out.number(plan.isCron() || chosenAtMs == 0 ? 11 : 46).text(id));
                if (plan.isCron() || chosenAtMs != 0) {
                    out.number(chosenAtMs);
                }
            }
            case StartCronRun(String schedule, long timeMs, long nextAtMs, List<String> through) ->
                writeStart(40, 63, through, out).text(schedule).number(timeMs).number(nextAtMs);
            case SetSettings set -> {
                set.terms.write(out.number(41).text(set.seller));
                set.requester.write(out.number(set.ifVersion));
            }
            case ReleaseReserves(int limit) -> out.number(42).number(limit);
            case SettleDebt(Entry entry, String reason) -> {
                entry.write(out.number(43));
                out.text(reason);
            }
            case Restored(long clusterId) -> out.number(30).number(clusterId);
            case FollowRestore(RestoreProgress progress) -> progress.write(out.number(47));
            case CountRecovered(String run) -> out.number(31).text(run);
            case Lend(long clusterId, String currency, Loans.Total asked) ->
                asked.write(out.number(60).number(clusterId).text(currency));
            case TakeLoans(long clusterId, String currency, List<Loans.Total> totals) ->
                out.number(61).number(clusterId).text(currency).list(totals, Loans.Total::write);
            case StopSchedule(String id) -> out.number(12).text(id);
            case StartDueRuns(List<String> through) -> writeStart(13, 62, through, out);
            case Delivered(long number) -> out.number(14).number(number);
            case Notify(List<FinanceCommand> notices) -> out.number(15).list(notices, FinanceCommand::write);
        }
    }

    private static Encoder writeStart(int tag, int tagWithRuns, List<String> through, Encoder out) {
        return through.isEmpty() ? out.number(tag) : out.number(tagWithRuns).list(through, (run, to) -> to.text(run));
    }

    static FinanceCommand read(Decoder in) {
        return in.skipIf(15) ? new Notify(in.list(FinanceCommand::readSingle)) : readSingle(in);
    }

    private static FinanceCommand readSingle(Decoder in) {
        int tag = in.count();
        return switch (tag) {
            case 0, 44 -> Adjust.readTerms(tag == 44, in);
            case 1 -> Remit.readTerms(in);
            case 2 -> new PlaceHold(in.text(), in.text(), in.text(), in.text());
            case 3 -> ReleaseHold.readTerms(in);
            case 4 -> new CopyHold(Hold.read(in));
            case 5 -> new StartRun(in.text(), Terms.read(in));
            case 6 -> new CancelRun(in.text());
            case 7 -> new FinishRun(in.text(), Progress.read(in));
            case 8 -> new StartSweep(in.text(), Terms.read(in));
            case 9 -> new StopSweep(in.text());
            case 10 -> Advance.readTerms(in);
            case 11, 46 -> AddSchedule.readTerms(tag == 46, in);
            case 12 -> new StopSchedule(in.text());
            case 13, 62 -> new StartDueRuns(tag == 13 ? List.of() : in.list(Decoder::text));
            case 14 -> new Delivered(in.number());
            case 16 -> new RemitIfHeld(Remit.readTerms(in));
            case 17, 45 -> new ClaimTax(Adjust.readTerms(tag == 45, in), HeldTax.Reading.read(in));
            case 18 -> new CountGatewayFunds(in.count());
            case 26 -> new AddOldSums(OldSums.read(in));
            case 19 -> new ReleaseHoldOnce(ReleaseHold.readTerms(in), in.number());
            case 25 -> new MoveMisplaced(in.list(Misplaced::read));
            case 30 -> new Restored(in.number());
            case 47 -> new FollowRestore(RestoreProgress.read(in));
            case 31 -> new CountRecovered(in.text());
            case 60 -> new Lend(in.number(), in.text(), Loans.Total.read(in));
            case 61 -> new TakeLoans(in.number(), in.text(), in.list(Loans.Total::read));
            case 40, 63 -> {
                List<String> through = tag == 40 ? List.of() : in.list(Decoder::text);
                yield new StartCronRun(in.text(), in.number(), in.number(), through);
            }
            case 41 -> new SetSettings(in.text(), SellerTerms.read(in), in.number(), Requester.read(in));
            case 42 -> new ReleaseReserves(in.count());
            case 43 -> new SettleDebt(Entry.read(in), in.text());
            default -> throw MalformedException.unknown("finance command", tag);
        };
    }
}
