package pay.tessaly.engine.admission;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.cluster.gather.ScatterGather;
import pay.tessaly.cluster.gather.Topic;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.placement.Member;
import pay.tessaly.cluster.route.View;
import pay.tessaly.engine.admission.CallCounts.Count;

/**
 * One node's budgets, and the rounds in which each one's owner gives all nodes a lease and sums their reports.
 *
 * <p>A gateway has an owner only while it refuses calls, or is used under a declared rate. Any node that needs one and hears none takes the role,
 * and of two that hear each other the first by name keeps it. No safety rests on there being just one. The rounds run on the first reactor.
 */
public final class Budgets implements Topic<CallCounts> {
    private static final long ROUND_MS = 200;

    /** Those that didn't answer are called apart, this often, so that no round waits for a dead node twice. */
    private static final long ROLL_CALL_MS = 1000;

    /** The nodes that would become the owner double in this time, so that few of a thousand do before they hear of the first. */
    private static final long STAGGER_MS = 40;

    private final Loop loop;
    private final View view;
    private final ScatterGather tree;
    private final String self;
    private final IntFunction<BudgetLease> declared;
    private final AtomicLong openCalls = new AtomicLong();
    private final Map<Integer, Rounds> byPlace = new ConcurrentHashMap<>();

    /** @param declared by a gateway's place. Any reactor may call it */
    public Budgets(Loop first, View view, ScatterGather tree, String self, IntFunction<BudgetLease> declared) {
        loop = first;
        this.view = view;
        this.tree = tree;
        this.self = self;
        this.declared = declared;
    }

    public GatewayBudget at(int place) {
        return byPlace.computeIfAbsent(place, Rounds::new).budget;
    }

    private final class Rounds {
        final int place;
        final GatewayBudget budget;
        final Set<String> absent = new TreeSet<>();

        /** Null unless this node is the owner. */
        @Nullable
        Ratekeeper keeper;

        long neededMs = Long.MIN_VALUE;
        long nextRollCallMs = Long.MIN_VALUE;
        long heardMostMs;

        Rounds(int place) {
            this.place = place;
            budget = new GatewayBudget(
                    () -> declared.apply(place), () -> loop.execute(this::standSoon), openCalls, loop.nowMs());
        }

        void standSoon() {
            if (loop.nowMs() - GatewayBudget.OWNERLESS_MS > neededMs) {
                neededMs = loop.nowMs();
                int rank = loop.random().nextInt(Math.max(1, members().size()));
                loop.schedule(STAGGER_MS * (Integer.SIZE - Integer.numberOfLeadingZeros(rank)), () -> {
                    if (budget.isOwnerless(loop.nowMs())) {
                        keeper = new Ratekeeper(budget.lease(), declared.apply(place));
                        heardMostMs = loop.nowMs();
                        run(keeper, budget.lease(), Long.MIN_VALUE);
                    }
                });
            }
        }

        void run(Ratekeeper own, BudgetLease lease, long lastMs) {
            long nowMs = loop.nowMs();
            if (!own.equals(keeper) || nowMs - neededMs > RateController.STRAYS_FOR_MS) {
                return;
            }
            List<String> asked = new ArrayList<>(members());
            asked.removeAll(absent);
            // Its neighbours head the tree, so that a dead zone doesn't hide all nodes from every owner.
            Collections.rotate(asked, -asked.indexOf(self));
            tree.ask(Budgets.this, out -> lease.write(out.number(place).text(self)), asked, result -> {
                int nodes = result.answered().size();
                absent.addAll(asked);
                result.answered().forEach(absent::remove);
                callAbsent();
                BudgetLease most = declared.apply(place)
                        .times(
                                mayAbsentLead()
                                        ? Math.max(1.0, nodes) / members().size()
                                        : 1);
                neededMs = result.answer().sum(most.limitsAny() ? Count.SENT : Count.REFUSED, Priority.SERVICES) > 0
                        ? nowMs
                        : neededMs;
                heardMostMs = 2 * nodes > lease.nodes() || !lease.limitsAny() ? nowMs : heardMostMs;
                // The first round only starts the counts. And nodes that have just fallen silent still spend their
                // shares.
                boolean waits = lastMs == Long.MIN_VALUE
                        || (heardMostMs < nowMs && nowMs < heardMostMs + GatewayBudget.OWNERLESS_MS);
                BudgetLease next =
                        waits ? lease : own.next(result.answer(), nodes, areMost(nodes), nowMs - lastMs, most);
                loop.schedule(Math.max(0, nowMs + ROUND_MS - loop.nowMs()), () -> run(own, next, nowMs));
            });
        }

        /** They may be cut off and not dead, and then go on spending their part of a declared rate. */
        boolean mayAbsentLead() {
            return absent.size() > 1
                    && view.newest().shards().stream()
                            .anyMatch(shard -> IntStream.range(0, shard.replicas())
                                            .filter(replica -> absent.contains(shard.node(replica)))
                                            .count()
                                    >= shard.majority());
        }

        void callAbsent() {
            if (loop.nowMs() >= nextRollCallMs) {
                nextRollCallMs = loop.nowMs() + ROLL_CALL_MS;
                absent.removeIf(name -> view.newest().member(name) == null);
                List.copyOf(absent)
                        .forEach(name -> tree.ask(
                                Budgets.this,
                                _ -> {},
                                List.of(name),
                                back -> back.answered().forEach(absent::remove)));
            }
        }
    }

    private List<String> members() {
        return view.newest().members().stream().map(Member::name).toList();
    }

    private boolean areMost(int nodes) {
        return 2 * nodes > members().size();
    }

    @Override
    public List<Part<CallCounts>> parts(Decoder question) {
        if (question.remaining() == 0 || !view.hasPlacement()) {
            return List.of();
        }
        Rounds rounds = byPlace.computeIfAbsent(question.count(), Rounds::new);
        rounds.keeper = question.text().compareTo(self) < 0 ? null : rounds.keeper;
        CallCounts report = rounds.budget.renew(BudgetLease.read(question), loop);
        return List.of(then -> then.accept(report));
    }

    @Override
    public String name() {
        return "gateway-budget";
    }

    @Override
    public CallCounts nothing() {
        return new CallCounts();
    }

    @Override
    public CallCounts merge(CallCounts sum, CallCounts other, Decoder question) {
        return sum.add(other);
    }

    @Override
    public CallCounts read(Decoder answer) {
        return CallCounts.read(answer);
    }
}
