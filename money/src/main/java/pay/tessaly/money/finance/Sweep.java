package pay.tessaly.money.finance;

import static java.util.Objects.requireNonNull;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.money.finance.Progress.Fate;
import pay.tessaly.money.journal.Draw;
import pay.tessaly.money.journal.Holdings;
import pay.tessaly.money.saga.GatewayNumber;
import pay.tessaly.money.saga.GatewaySet;
import pay.tessaly.money.saga.Saga;

/** One shard's share of a run: a single pass over its accounts, in the order that they were opened. */
public final class Sweep {
    final String run;
    final Terms terms;
    final Progress progress;

    /** The sellers whose payouts await the gateway, or their start. */
    final Set<String> pending = new LinkedHashSet<>();

    /**
     * A balance that isn't paid by one payout at once.
     *
     * @param payoutId that of the pending payout, or of the next if the seller is {@link #waiting}
     * @param later the parts that have yet to start, whose gateways' funds are set aside
     * @param dropped what the run will not pay after all
     * @param why the last reason for that, or {@link Fate#PAID}
     */
    record Divided(String payoutId, List<Draw> later, long dropped, Fate why) {
        Divided(String payoutId, List<Draw> later) {
            this(payoutId, later, 0, Fate.PAID);
        }

        Divided at(String id, List<Draw> parts) {
            return new Divided(id, List.copyOf(parts), dropped, why);
        }

        Divided cutTo(List<Draw> parts, Fate reason) {
            long less = Draw.sum(later) - Draw.sum(parts);
            return new Divided(payoutId, List.copyOf(parts), dropped + less, less > 0 ? reason : why);
        }
    }

    final Map<String, Divided> divided = new LinkedHashMap<>();

    /** The sellers whose next part waits for a step. Since V0_6. */
    final Set<String> waiting = new LinkedHashSet<>();

    /** Those of the pending sellers whose payouts the bank has. It follows from the payouts, and isn't saved. */
    final Set<String> withBank = new HashSet<>();

    /**
     * A payout that couldn't start, since the shard's allowance lacks money that its gateway has.
     *
     * @param number tells it from the same shortfall in an earlier step
     */
    public record Shortfall(long number, String seller, List<Draw> lacking) {}

    /** The latest. It isn't saved, since any step finds it again. */
    private @Nullable Shortfall shortfall;

    final Postponed postponed = new Postponed();

    /** On this shard, or 0 if that was below V0_8. */
    long startedMs;

    boolean canceled;

    /** In a restored shard: whether it has yet to count what the lost cluster paid under its ids. Since V0_7. */
    boolean awaitsRecovered;

    /** How many accounts beyond the examined ones that count has passed. */
    int recounted;

    Sweep(String run, Terms terms, Progress progress) {
        this.run = run;
        this.terms = terms;
        this.progress = progress;
    }

    public boolean hasAccountsLeft() {
        return !canceled && progress.examined < progress.accounts;
    }

    public boolean hasPayoutsToStart() {
        return hasAccountsLeft() || (!canceled && (!waiting.isEmpty() || postponed.size() > 0));
    }

    public Postponed postponed() {
        return postponed;
    }

    public long startedMs() {
        return startedMs;
    }

    /** Runs that start in one commit go by their ids. */
    boolean isBefore(String otherRun, long otherStartedMs) {
        return startedMs == otherStartedMs ? run.compareTo(otherRun) < 0 : startedMs < otherStartedMs;
    }

    /** Of its paid and pending payouts. */
    public long sumOfPayouts() {
        return progress.of(Fate.PAID)
                .amount()
                .add(progress.of(Fate.PENDING).amount())
                .longValue();
    }

    boolean fits(long amount, Ceiling ceiling) {
        return ceiling.isNone() || amount <= ceiling.now() - sumOfPayouts();
    }

    public boolean hasRecoveredToCount() {
        return awaitsRecovered && !hasAccountsLeft();
    }

    public @Nullable Shortfall shortfall() {
        return shortfall;
    }

    /** Returns whether the seller's payout lacks anything. */
    boolean isShort(String seller, List<Draw> lacking) {
        if (!lacking.isEmpty()) {
            shortfall = new Shortfall(shortfall == null ? 0 : shortfall.number + 1, seller, lacking);
        }
        return !lacking.isEmpty();
    }

    public String run() {
        return run;
    }

    public GatewayNumber gateway() {
        return terms.gateway();
    }

    public String currency() {
        return terms.currency();
    }

    /** A bank may take days, so this leaves out those that it has. */
    public int payoutsUnderWay() {
        return pending.size() - withBank.size();
    }

    boolean awaits(String seller, String payoutId) {
        Divided parts = divided.get(seller);
        return pending.contains(seller)
                && !waiting.contains(seller)
                && payoutId.equals(parts == null ? Run.PAYOUT_PREFIX + run : parts.payoutId);
    }

    Divided partsOf(String seller) {
        return requireNonNull(divided.get(seller));
    }

    /** The first of the waiting sellers whose gateway isn't shut. */
    public List<String> ready(GatewaySet shut, int limit) {
        return waiting.stream()
                .filter(seller ->
                        !canceled && !shut.has(partsOf(seller).later.getFirst().place()))
                .limit(limit)
                .toList();
    }

    /** The key of a payout that it has yet to start at this gateway. */
    public Optional<String> plannedAt(int place) {
        return divided.entrySet().stream()
                .filter(each -> each.getValue().later.stream().anyMatch(part -> part.place() == place))
                .map(each -> Saga.key(each.getKey(), each.getValue().payoutId))
                .findFirst();
    }

    /** The command for the next step, which may be only for those who wait. */
    public FinanceCommand advance(
            int maxPayouts, boolean examines, Holdings elsewhere, GatewaySet shut, Ceiling ceiling) {
        return new FinanceCommand.Advance(
                run,
                examines ? progress.examined : FinanceCommand.Advance.NOWHERE,
                maxPayouts,
                elsewhere,
                shut,
                ceiling);
    }

    void write(Encoder out, FeatureLevel level) {
        terms.write(out.text(run));
        progress.write(out);
        out.flag(canceled).list(pending, (seller, to) -> to.text(seller));
        if (level.atLeast(FeatureLevel.V0_5)) {
            out.list(
                    divided.entrySet(),
                    (each, to) -> to.text(each.getKey())
                            .text(each.getValue().payoutId)
                            .list(each.getValue().later, Draw::write));
        }
        if (level.atLeast(FeatureLevel.V0_6)) {
            divided.values().forEach(parts -> out.number(parts.dropped).choice(parts.why));
            out.list(waiting, (seller, to) -> to.text(seller));
        }
        if (level.atLeast(FeatureLevel.V0_7)) {
            out.flag(awaitsRecovered).number(recounted);
        }
        if (level.atLeast(FeatureLevel.V0_8)) {
            postponed.write(out.number(startedMs));
        }
    }

    static Sweep read(Decoder in, FeatureLevel level) {
        Sweep sweep = new Sweep(in.text(), Terms.read(in), Progress.read(in));
        sweep.canceled = in.flag();
        sweep.pending.addAll(in.list(Decoder::text));
        for (int left = level.atLeast(FeatureLevel.V0_5) ? in.count() : 0; left > 0; left--) {
            sweep.divided.put(in.text(), new Divided(in.text(), in.list(Draw::read)));
        }
        if (level.atLeast(FeatureLevel.V0_6)) {
            sweep.divided.replaceAll(
                    (_, parts) -> new Divided(parts.payoutId, parts.later, in.number(), in.choice(Fate.ALL)));
            sweep.waiting.addAll(in.list(Decoder::text));
        }
        if (level.atLeast(FeatureLevel.V0_7)) {
            sweep.awaitsRecovered = in.flag();
            sweep.recounted = in.count();
        }
        if (level.atLeast(FeatureLevel.V0_8)) {
            sweep.startedMs = in.number();
            sweep.postponed.load(in);
        }
        return sweep;
    }
}
