package pay.tessaly.engine.leader;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.cluster.route.View;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.engine.extension.ReadBarrier;
import pay.tessaly.money.checkout.Checkout;
import pay.tessaly.money.checkout.CheckoutCommand;
import pay.tessaly.money.checkout.Orchestrator;

/**
 * Keeps the rules of level V0_3, at which a checkout is shown as completed once the ledger has its sales, a commit before
 * its own shard knows. A new leader that can't reach the ledger then can't tell what was shown, so from V0_4 on nothing
 * is shown early. Until then:
 *
 * <ol>
 *   <li>The acknowledgement is proposed first, so a command that follows the answer is applied after it.
 *   <li>A backup's hold stops the proposal, and with it the answer.
 *   <li>An earlier leader may have shown any checkout that this one <em>inherits</em> while it waits for the ledger.
 *       Nothing is said of it until its sales are posted again. Merely asking the ledger wouldn't do, since the earlier
 *       leader's batch may land just after.
 *   <li>Lists and the event feed read committed state, and so first wait for all of these to commit.
 * </ol>
 */
final class EarlyCompletions implements ReadBarrier {
    static final Answer UNCONFIRMED =
            Answer.unavailable("this checkout's shard has a new leader, which is waiting for the ledger");

    /** From the term's start. A ledger shard that lost its leader at the same moment has a new one by then. */
    private static final long INHERITED_WAIT_MS = 2000;

    /** A checkout with sales whose acknowledgement is proposed. */
    private static final class Progress {
        final Checkout checkout;
        int salesLeft;

        Progress(Checkout checkout) {
            this.checkout = checkout;
            salesLeft = checkout.unposted();
        }
    }

    private record Waiter(Consumer<Answer> reply, Read read, long commits, boolean caughtUp) {}

    private final Loop loop;
    private final View view;
    private final Orchestrator orchestrator;
    private final Consumer<String> onCompleted;
    private final Map<String, Progress> byId = new HashMap<>();
    private final Set<String> inherited = new HashSet<>();
    private final long inheritedUntilMs;
    private final List<Waiter> awaitingLedger = new ArrayList<>();
    private final ArrayDeque<Waiter> awaitingCommit = new ArrayDeque<>();

    /** Counts of early completions, which commit in the order of their proposals. */
    private long proposed;

    private long committed;

    /** @param onCompleted is given the id of each checkout that can now be shown */
    EarlyCompletions(Reactor reactor, Orchestrator orchestrator, Consumer<String> onCompleted) {
        loop = reactor.loop();
        view = reactor.view();
        this.orchestrator = orchestrator;
        this.onCompleted = onCompleted;
        inheritedUntilMs = loop.nowMs() + INHERITED_WAIT_MS;
        if (orchestrator.level() == FeatureLevel.V0_3) {
            orchestrator.postingCheckouts().forEach(checkout -> inherited.add(checkout.key()));
        }
    }

    /** No leader at another level waits for what it inherits. The cluster's level rises before the shard's is proposed. */
    private boolean isEnabled() {
        return orchestrator.level() == FeatureLevel.V0_3
                && !view.placement().featureLevel().atLeast(FeatureLevel.V0_4);
    }

    /** Takes an acknowledgement that has just been proposed, for the entries after number {@code after}. */
    void proposed(CheckoutCommand.Posted posted, long after) {
        if (!isEnabled()) {
            return;
        }
        orchestrator.forEachSale(posted.ledgerShard(), after, posted.upTo(), checkout -> {
            Progress progress = byId.computeIfAbsent(checkout.key(), _ -> new Progress(checkout));
            if (--progress.salesLeft == 0) {
                proposed++;
                inherited.remove(checkout.key());
                onCompleted.accept(checkout.key());
            }
        });
        release();
    }

    /** The checkout as it will be once the acknowledgement commits, or null if it isn't completed early. */
    @Nullable
    Checkout find(String id) {
        Progress progress = byId.get(id);
        return progress == null || progress.salesLeft > 0 ? null : progress.checkout.asCompleted();
    }

    /** Whether an earlier leader may have shown it as completed, which this one can't yet. */
    boolean isUnconfirmed(String id) {
        return inherited.contains(id);
    }

    void committed(Checkout completed) {
        inherited.remove(completed.key());
        Progress progress = byId.remove(completed.key());
        if (progress != null && progress.salesLeft == 0) {
            committed++;
            release();
        }
    }

    @Override
    public void await(Consumer<Answer> reply, Read read) {
        awaitingLedger.add(new Waiter(reply, read, 0, false));
        release();
    }

    /** Runs the reads that have nothing left to wait for. */
    void release() {
        if (!awaitingLedger.isEmpty() && (inherited.isEmpty() || loop.nowMs() >= inheritedUntilMs)) {
            awaitingLedger.forEach(
                    each -> awaitingCommit.add(new Waiter(each.reply, each.read, proposed, inherited.isEmpty())));
            awaitingLedger.clear();
        }
        while (!awaitingCommit.isEmpty() && awaitingCommit.getFirst().commits <= committed) {
            Waiter waiter = awaitingCommit.remove();
            waiter.read.run(waiter.caughtUp);
        }
    }

    void end() {
        awaitingCommit.addAll(awaitingLedger);
        awaitingCommit.forEach(each -> each.reply.accept(new Answer.NotLeader(Shard.NO_REPLICA_ID)));
        awaitingCommit.clear();
        awaitingLedger.clear();
    }
}
