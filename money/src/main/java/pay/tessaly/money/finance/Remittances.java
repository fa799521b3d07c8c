package pay.tessaly.money.finance;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.money.journal.Entry;
import pay.tessaly.money.journal.EntryKind;
import pay.tessaly.money.journal.Journal;
import pay.tessaly.money.journal.Split;
import pay.tessaly.money.journal.Trail;
import pay.tessaly.money.saga.Act;
import pay.tessaly.money.saga.Effects;
import pay.tessaly.money.saga.Reply;
import pay.tessaly.money.saga.Verdict;

/** Posts each remittance of {@link HeldTax} once, or saves that it failed. */
final class Remittances {
    private final Filed<Remittance> filed;
    private final Supplier<FeatureLevel> level;
    private final Journal journal;
    private final HeldTax held;
    final Trail ids;

    Remittances(ShardHistory history, Supplier<FeatureLevel> level, Journal journal, HeldTax held) {
        filed = new Filed<>(history, "tax", Remittance::read);
        ids = Trail.named(history, "tax");
        this.level = level;
        this.journal = journal;
        this.held = held;
    }

    @Nullable
    Remittance find(String id) {
        return filed.find(id);
    }

    Reply remit(FinanceCommand.Remit asked, boolean mayFail, long nowMs, Effects effects) {
        Remittance known = filed.find(asked.id());
        if (known != null) {
            return known.currency().equals(asked.currency()) && known.amount() == asked.amount()
                    ? Reply.of(known)
                    : Verdict.ID_REUSED;
        }
        Verdict verdict = held.check(asked.currency(), asked.amount(), asked.reading());
        if (verdict == Verdict.READ_AGAIN) {
            return verdict;
        }
        long position = Remittance.REFUSED;
        if (verdict == Verdict.OK) {
            Split amount = Split.whole(asked.amount());
            position = journal.post(
                    new Entry(EntryKind.TAX_REMITTED, "", asked.currency(), amount, "", asked.id(), ""), nowMs);
        } else if (!mayFail) {
            return Verdict.WOULD_FAIL;
        }
        var remittance = new Remittance(asked.id(), asked.currency(), asked.amount(), asked.keyName(), nowMs, position);
        filed.add(asked.id(), remittance);
        ids.add(out -> out.text(asked.id()));
        Act act = Act.of(verdict == Verdict.OK ? "remittance.posted" : "remittance.refused", asked.id())
                .worth(asked.currency(), asked.amount());
        if (verdict == Verdict.OK || !level.get().atLeast(FeatureLevel.V0_8)) {
            effects.accepted(act);
        } else {
            effects.failed(act);
        }
        return Reply.of(remittance);
    }
}
