package pay.tessaly.money.finance;

import java.util.LinkedHashSet;
import java.util.Set;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.money.journal.Holdings;

/** One shard's share of a run: a single pass over its accounts, in the order that they were opened. */
public final class Sweep implements Encodable {
    final String run;
    final Terms terms;
    final Progress progress;

    /** The sellers whose payouts await the gateway. */
    final Set<String> pending = new LinkedHashSet<>();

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

    public String currency() {
        return terms.currency();
    }

    public int pendingPayouts() {
        return pending.size();
    }

    /** The command for the next step. */
    public FinanceCommand advance(int maxPayouts, Holdings elsewhere) {
        return new FinanceCommand.Advance(run, progress.examined, maxPayouts, elsewhere);
    }

    @Override
    public void write(Encoder out) {
        terms.write(out.text(run));
        progress.write(out);
        out.flag(canceled).list(pending, (seller, to) -> to.text(seller));
    }

    static Sweep read(Decoder in) {
        Sweep sweep = new Sweep(in.text(), Terms.read(in), Progress.read(in));
        sweep.canceled = in.flag();
        sweep.pending.addAll(in.list(Decoder::text));
        return sweep;
    }
}
