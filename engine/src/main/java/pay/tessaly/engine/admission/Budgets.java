package pay.tessaly.engine.admission;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.FeatureLevel;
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

    /** Those that didn't answer are called apart, once in so many rounds, so that no round waits for a dead node twice. */
    private static final int ROUNDS_PER_ROLL_CALL = 5;

    /** The nodes that would become the owner double in this time, so that few of a thousand do before they hear of the first. */
    private static final long STAGGER_MS = 40;

    private final Loop loop;
    private final View view;
    private final ScatterGather tree;
    private final String self;
    private final IntFunction<Lease> declared;
    private final Map<Integer, Rounds> byPlace = new ConcurrentHashMap<>();

    /** @param declared by a gateway's place. Any reactor may call it */
    public Budgets(Loop first, View view, ScatterGather tree, String self, IntFunction<Lease> declared) {
        loop = first;
        this.view = view;
        this.tree = tree;
        this.self = self;
        this.declared = declared;
    }

    public GatewayCapacity at(int place) {
        return byPlace.computeIfAbsent(place, Rounds::new).budget;
    }

    private final class Rounds {
        final int place;
        final GatewayCapacity budget;
        final Set<String> absent = new TreeSet<>();

        /** Null unless this node is the owner. */
        @Nullable
        Ratekeeper keeper;

        long neededMs;

        Rounds(int place) {
            this.place = place;
            budget =
                    new GatewayCapacity(() -> declared.apply(place), () -> loop.execute(this::standSoon), loop.nowMs());
        }

        void standSoon() {
            if (loop.nowMs() - GatewayCapacity.OWNERLESS_MS > neededMs || neededMs == 0) {
                neededMs = loop.nowMs();
                int rank = loop.random().nextInt(Math.max(1, members().size()));
                loop.schedule(STAGGER_MS * (Integer.SIZE - Integer.numberOfLeadingZeros(rank)), () -> {
                    if (budget.isOwnerless(loop.nowMs())) {
                        keeper = new Ratekeeper(budget.lease());
                        run(keeper, budget.lease(), 0, loop.nowMs());
                    }
                });
            }
        }

        /** The first round's counts are of an unknown time, so only its readings are used. */
        void run(Ratekeeper own, Lease lease, int round, long lastMs) {
            long nowMs = loop.nowMs();
            if (!own.equals(keeper) || nowMs - neededMs > RateController.STRAYS_FOR_MS) {
                return;
            }
            if (round % ROUNDS_PER_ROLL_CALL == 0 && !absent.isEmpty()) {
                absent.removeIf(name -> view.newest().member(name) == null);
                absent.forEach(name -> tree.ask(
                        Budgets.this,
                        _ -> {},
                        List.of(name),
                        back -> loop.execute(() -> back.answered().forEach(absent::remove))));
            }
            List<String> asked =
                    members().stream().filter(name -> !absent.contains(name)).toList();
            tree.ask(Budgets.this, out -> lease.write(out.number(place).text(self)), asked, result -> {
                absent.addAll(asked);
                result.answered().forEach(absent::remove);
                CallCounts total = result.answer();
                Lease least = declared.apply(place);
                neededMs =
                        total.sum(least.limitsAny() ? Count.SENT : Count.REFUSED, Priority.ALL) > 0 ? nowMs : neededMs;
                int nodes = result.answered().size();
                Lease next = round == 0
                        ? new Lease(lease.whole(), lease.lanes(), nodes, total)
                        : own.next(total, nodes, nowMs - lastMs, least);
                loop.schedule(Math.max(0, nowMs + ROUND_MS - loop.nowMs()), () -> run(own, next, round + 1, nowMs));
            });
        }
    }

    /** Until all run 0.5, each node is the owner of a budget of its own. */
    private List<String> members() {
        return view.placement().featureLevel().atLeast(FeatureLevel.V0_5)
                ? view.newest().members().stream().map(Member::name).toList()
                : List.of(self);
    }

    @Override
    public List<Part<CallCounts>> parts(Decoder question) {
        if (question.remaining() == 0 || !view.hasPlacement()) {
            return List.of();
        }
        Rounds rounds = byPlace.computeIfAbsent(question.count(), Rounds::new);
        rounds.keeper = question.text().compareTo(self) < 0 ? null : rounds.keeper;
        CallCounts report = rounds.budget.renew(Lease.read(question), loop);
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
