package pay.tessaly.money.finance;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.money.journal.Draw;
import pay.tessaly.money.journal.Holdings;
import pay.tessaly.money.saga.GatewayNumber;

/** One shard's share of a run: a single pass over its accounts, in the order that they were opened. */
public final class Sweep {
    final String run;
    final Terms terms;
    final Progress progress;

    /** The sellers whose payouts await the gateway. */
    final Set<String> pending = new LinkedHashSet<>();

    /**
     * A balance that is drawn on several gateways.
     *
     * @param later the parts that follow the pending payout, whose gateways' funds are set aside
     */
    record Divided(String pendingId, List<Draw> later) {}

    final Map<String, Divided> divided = new LinkedHashMap<>();

    boolean canceled;

    Sweep(String run, Terms terms, Progress progress) {
        this.run = run;
        this.terms = terms;
        this.progress = progress;
    }

    public boolean hasAccountsLeft() {
        return !canceled && progress.examined < progress.accounts;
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

    public int pendingPayouts() {
        return pending.size();
    }

    boolean awaits(String seller, String payoutId) {
        Divided parts = divided.get(seller);
        return pending.contains(seller) && payoutId.equals(parts == null ? Run.PAYOUT_PREFIX + run : parts.pendingId);
    }

    /** The command for the next step. */
    public FinanceCommand advance(int maxPayouts, Holdings elsewhere) {
        return new FinanceCommand.Advance(run, progress.examined, maxPayouts, elsewhere);
    }

    void write(Encoder out, FeatureLevel level) {
        terms.write(out.text(run));
        progress.write(out);
        out.flag(canceled).list(pending, (seller, to) -> to.text(seller));
        if (level.atLeast(FeatureLevel.V0_5)) {
            out.list(
                    divided.entrySet(),
                    (each, to) -> to.text(each.getKey())
                            .text(each.getValue().pendingId)
                            .list(each.getValue().later, Draw::write));
        }
    }

    static Sweep read(Decoder in, FeatureLevel level) {
        Sweep sweep = new Sweep(in.text(), Terms.read(in), Progress.read(in));
        sweep.canceled = in.flag();
        sweep.pending.addAll(in.list(Decoder::text));
        for (int left = level.atLeast(FeatureLevel.V0_5) ? in.count() : 0; left > 0; left--) {
            sweep.divided.put(in.text(), new Divided(in.text(), in.list(Draw::read)));
        }
        return sweep;
    }
}
