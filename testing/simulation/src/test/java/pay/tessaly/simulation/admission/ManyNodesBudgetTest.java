package pay.tessaly.simulation.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.gather.ScatterGather;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.placement.ClusterLevel;
import pay.tessaly.cluster.placement.Member;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.route.Message;
import pay.tessaly.cluster.route.MessageBatcher;
import pay.tessaly.cluster.route.Relay;
import pay.tessaly.cluster.route.Router;
import pay.tessaly.cluster.route.View;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.engine.admission.BudgetLease;
import pay.tessaly.engine.admission.Budgets;
import pay.tessaly.engine.admission.CallCounts;
import pay.tessaly.engine.admission.CallCounts.Count;
import pay.tessaly.engine.admission.GatewayBudget;
import pay.tessaly.engine.admission.Priority;
import pay.tessaly.engine.admission.Work;
import pay.tessaly.simulation.world.Timeline;

/** The real budgets and their rounds, on more nodes than a whole simulation can run. A checkout is just its two calls. */
class ManyNodesBudgetTest implements Loop {
    private final Timeline time = new Timeline(1, null);
    private final List<ScatterGather> trees = new ArrayList<>();
    private final List<GatewayBudget> budgets = new ArrayList<>();

    private int owner;
    private int firstDead;
    private int dead;
    private int capacity;
    private double tokens;
    private long refilledMs;
    private long offered;
    private long accepted;
    private long open;
    private long sent;
    private long refused;
    private long longestMs;
    private long packets;

    @ParameterizedTest
    @CsvSource({"12, 100, false", "100, 3000, false", "1000, 3000, false", "1000, 1000, true"})
    void anOverloadedGatewayIsSharedThoughItsOwnerDiesWithHalfOfTheNodes(int nodes, int perS, boolean isDeclared) {
        expectSharing(nodes, perS, isDeclared);
    }

    @Test
    void aGatewayIsSharedByMoreNodesThanItTakesCallsASecond() {
        expectSharing(1000, 100, false);
    }

    private void overload(int nodes, int perS, boolean isDeclared) {
        start(nodes, perS, isDeclared);
        sell(1.5 * perS, 10_000);
        sent = 0;
        refused = 0;
        sell(1.5 * perS, 10_000);
    }

    private void expectSharing(int nodes, int perS, boolean isDeclared) {
        overload(nodes, perS, isDeclared);
        firstDead = owner;
        dead = nodes / 2;
        sell(1.5 * perS, 15_000);
        expectShared(perS);
    }

    private void expectShared(int perS) {
        double used = (sent - refused) / 25.0 / perS;
        time.passUntil(() -> open == 0, 15_000);

        assertThat(open).isZero();
        assertThat(used).isGreaterThan(0.85);
        assertThat((double) refused / sent).isLessThan(0.1);
        assertThat(longestMs).isLessThan(30_000);
    }

    @ParameterizedTest
    @CsvSource({"3, true", "1000, true", "1000, false"})
    void aGatewayWithRoomRefusesNoCheckout(int nodes, boolean isDeclared) {
        start(nodes, 100, isDeclared);
        sell(25, 15_000);

        assertThat(accepted).isEqualTo(offered);
        assertThat(longestMs).isLessThan(3000);
        assertThat(packets > 0).as("rounds were run").isEqualTo(isDeclared);
    }

    private void start(int nodes, int perS, boolean isDeclared) {
        capacity = perS;
        tokens = perS;
        List<Member> members = IntStream.range(0, nodes)
                .mapToObj("%04d"::formatted)
                .map(name -> new Member(name, name, "", List.of(), 1, Member.State.ACTIVE))
                .toList();
        View view = new View();
        view.adopt(new Placement(
                1,
                1,
                true,
                members,
                List.of(),
                ClusterLevel.at(FeatureLevel.LATEST).addTo(Map.of())));
        BudgetLease declared = BudgetLease.declared(isDeclared ? perS : 0, 0, 0, nodes);
        for (Member member : members) {
            String name = member.name();
            var batcher = new MessageBatcher(this, view, (to, packet) -> carry(name, Integer.parseInt(to), packet));
            var relay = new Relay(0, this, batcher, view, new Relay.Owner(name, _ -> true, (_, _) -> {}));
            var tree = new ScatterGather(
                    new Reactor(0, this, batcher, new Router(0, this, batcher, relay, view), view, Runnable::run),
                    name);
            var own = new Budgets(this, view, tree, name, _ -> declared);
            tree.offer(own);
            trees.add(tree);
            budgets.add(own.at(0));
        }
    }

    private void carry(String from, int to, byte[] packet) {
        if (!isDead(Integer.parseInt(from)) && !isDead(to)) {
            packets++;
            schedule(1, () -> {
                Decoder in = new Decoder(packet);
                in.number();
                while (in.remaining() > 0) {
                    Decoder body = Message.read(in).body();
                    noteOwner(body.fork());
                    trees.get(to).receive(from, body);
                }
            });
        }
    }

    private void noteOwner(Decoder message) {
        if (message.flag()) {
            message.number();
            Decoder question = new Decoder(message.skipText().bytes());
            if (question.remaining() > 0) {
                question.number();
                owner = Integer.parseInt(question.text());
            }
        }
    }

    private boolean isDead(int node) {
        return Math.floorMod(node - firstDead, budgets.size()) < dead;
    }

    private void sell(double perS, long forMs) {
        for (int i = 0; i < perS * forMs / 1000; i++) {
            schedule(random().nextLong(forMs), () -> {
                GatewayBudget budget =
                        budgets.get((firstDead + random().nextInt(dead, budgets.size())) % budgets.size());
                offered++;
                if (budget.admit(Work.CHECKOUT, 2, 900_000, nowMs()) == null) {
                    accepted++;
                    open++;
                    open(budget, Priority.AUTHORIZATION, nowMs());
                }
            });
        }
        time.passMs(forMs);
    }

    private void open(GatewayBudget budget, Priority lane, long sinceMs) {
        report(budget, Count.OPENED, lane, 1);
        enqueue(budget, lane, sinceMs);
    }

    private void enqueue(GatewayBudget budget, Priority lane, long sinceMs) {
        budget.enqueue(lane, false, this, () -> {
            if (isDead(budgets.indexOf(budget))) {
                open--;
                return;
            }
            sent++;
            report(budget, Count.SENT, lane, 0);
            tokens = Math.min(capacity, tokens + capacity * (nowMs() - refilledMs) / 1000.0);
            refilledMs = nowMs();
            if (tokens < 1) {
                refused++;
                report(budget, Count.REFUSED, lane, 0);
                schedule(random().nextLong(200, 1000), () -> enqueue(budget, lane, sinceMs));
            } else {
                tokens--;
                schedule(200, () -> settle(budget, lane, sinceMs));
            }
        });
    }

    private void settle(GatewayBudget budget, Priority lane, long sinceMs) {
        report(budget, Count.SETTLED, lane, -1);
        if (lane == Priority.AUTHORIZATION) {
            open(budget, Priority.CAPTURE, sinceMs);
        } else {
            open--;
            longestMs = Math.max(longestMs, nowMs() - sinceMs);
        }
    }

    private void report(GatewayBudget budget, Count count, Priority lane, int moreActive) {
        CallCounts counts = new CallCounts();
        counts.add(count, lane, 1);
        counts.add(CallCounts.State.ACTIVE, lane, moreActive);
        budget.report(counts, nowMs());
    }

    @Override
    public long nowMs() {
        return time.nowMs();
    }

    @Override
    public long wallMs() {
        return nowMs();
    }

    @Override
    public long cpuUs() {
        return 0;
    }

    @Override
    public void schedule(long delayMs, Runnable task) {
        time.afterMs(delayMs, task);
    }

    @Override
    public void execute(Runnable task) {
        schedule(0, task);
    }

    @Override
    public RandomGenerator random() {
        return time.random();
    }
}
