package pay.tessaly.backoffice.payouts;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.cluster.statemachine.Gate;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.money.finance.FinanceCommand;
import pay.tessaly.money.finance.Notices;
import pay.tessaly.money.ledger.LedgerCommand;

/** Takes the home shard's notices to each ledger shard in order, and at that shard's own pace: one that is down holds up no other. */
final class NoticeCourier {
    private final Reactor reactor;
    private final Gate gate;
    private final Notices notices;
    private final Consumer<FinanceCommand> propose;
    private final Map<Integer, Long> takenByShard = new HashMap<>();
    private final Set<Integer> asked = new HashSet<>();
    private long proposed;

    NoticeCourier(Reactor reactor, Gate gate, Notices notices, Consumer<FinanceCommand> propose) {
        this.reactor = reactor;
        this.gate = gate;
        this.notices = notices;
        this.propose = propose;
    }

    /** Only a leader that holds its lease may call it. */
    void deliver() {
        proposed = Math.max(proposed, notices.delivered());
        if (proposed == notices.last()) {
            return;
        }
        Placement placement = reactor.view().placement();
        long takenByAll = notices.last();
        for (Shard shard : placement.shards(ShardKinds.LEDGER)) {
            long taken = Math.max(proposed, takenByShard.getOrDefault(shard.id(), 0L));
            takenByAll = Math.min(takenByAll, taken);
            if (taken < notices.last() && asked.add(shard.id())) {
                List<FinanceCommand> lacking = notices.after(taken).stream()
                        .filter(notice -> concerns(notice, shard, placement))
                        .toList();
                long upTo = notices.last();
                gate.whenArchived(() -> send(shard.id(), new FinanceCommand.Notify(lacking), upTo));
            }
        }
        while (proposed < takenByAll) {
            propose.accept(new FinanceCommand.Delivered(++proposed));
        }
    }

    private static boolean concerns(FinanceCommand notice, Shard shard, Placement placement) {
        return !(notice instanceof FinanceCommand.Adjust adjust)
                || placement.owner(ShardKinds.LEDGER, adjust.entry().seller()).id() == shard.id();
    }

    private void send(int shard, FinanceCommand command, long upTo) {
        reactor.router().write(shard, new LedgerCommand.OfFinance(command), answer -> {
            asked.remove(shard);
            if (answer instanceof Answer.Ok) {
                takenByShard.put(shard, upTo);
            }
        });
    }
}
