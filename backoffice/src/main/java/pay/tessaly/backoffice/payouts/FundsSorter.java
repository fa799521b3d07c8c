package pay.tessaly.backoffice.payouts;

import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import pay.tessaly.backoffice.reconcile.ReconcileQuery;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Evicted;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.engine.gateway.GatewaySettings;
import pay.tessaly.engine.gateway.Settlements;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.money.finance.FinanceCommand;
import pay.tessaly.money.journal.GatewayFunds;
import pay.tessaly.money.journal.Misplaced;
import pay.tessaly.money.journal.OldSums;
import pay.tessaly.money.reconcile.MisplacedRows;
import pay.tessaly.money.saga.Reply;

/** Has a ledger shard sort its older entries by gateway. Where an entry doesn't tell, the checkout shard that booked its row does, or the feeds. */
final class FundsSorter {
    private final Reactor reactor;
    private final int shard;
    private final GatewayFunds funds;
    private final Consumer<FinanceCommand> propose;
    private final Set<Integer> shardsRead = new HashSet<>();
    private final RowOrigins origins;
    private List<Misplaced> found = List.of();
    private int shardAsked;
    private int readUpTo;
    private boolean asking;

    FundsSorter(
            Reactor reactor, int shard, GatewayFunds funds, List<Settlements> feeds, Consumer<FinanceCommand> propose) {
        origins = new RowOrigins(reactor, feeds);
        this.reactor = reactor;
        this.shard = shard;
        this.funds = funds;
        this.propose = propose;
    }

    void tick() {
        if (!funds.hasCountedAll()) {
            Evicted.interrupts(this::countOld);
        }
        if (funds.mayHaveMisplaced() && !asking && !askNext()) {
            List<Misplaced> byFeeds = origins.find();
            if (byFeeds != null) {
                propose.accept(new FinanceCommand.MoveMisplaced(
                        Misplaced.sum(Stream.concat(found.stream(), byFeeds.stream()))));
            }
        }
    }

    private void countOld() {
        OldSums sums = funds.sumOld();
        propose.accept(
                sums != null
                        ? new FinanceCommand.AddOldSums(sums)
                        : new FinanceCommand.CountGatewayFunds(
                                GatewaySettings.count(reactor.view().newest().settings())));
    }

    /** Returns false if nobody is left to ask. Entries without an owner are all on one ledger shard. */
    private boolean askNext() {
        Placement placement = reactor.view().newest();
        Optional<Integer> unread = placement.shards(ShardKinds.CHECKOUT).stream()
                .map(Shard::id)
                .filter(id -> !shardsRead.contains(id))
                .findFirst();
        if (unread.isEmpty() || placement.owner(ShardKinds.LEDGER, "").id() != shard) {
            return false;
        }
        shardAsked = readUpTo == 0 ? unread.get() : shardAsked;
        asking = true;
        reactor.router().read(shardAsked, new ReconcileQuery.ListMisplaced(readUpTo), 0, this::take);
        return true;
    }

    private void take(Answer answer) {
        asking = false;
        if (answer instanceof Answer.Ok ok) {
            Decoder page = Reply.valueOf(ok.body());
            found = Misplaced.sum(Stream.concat(found.stream(), page.list(Misplaced::read).stream()));
            page.list(MisplacedRows.Unplaced::read).forEach(origins::seek);
            readUpTo = page.count();
            if (readUpTo == 0) {
                shardsRead.add(shardAsked);
            }
            askNext();
        }
    }
}
