package pay.tessaly.simulation.world;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.simulation.fault.Upgrade;

/** A small cluster with a spare gateway, which a test calls once for each answer. A call is a method, a target and perhaps a body. */
final class ApiWorld {
    final Timeline time = new Timeline(1, null);
    final World world;

    ApiWorld() {
        this(3, FeatureLevel.LATEST);
    }

    ApiWorld(int nodes, FeatureLevel build) {
        this(nodes, build, _ -> {});
    }

    ApiWorld(int nodes, FeatureLevel build, Consumer<World> beforeFounding) {
        world = new World(time, new Shape(nodes, 0, 1, 2, 2, 20_000, 86_400_000, 0), build);
        world.addSpareGateway();
        beforeFounding.accept(world);
        world.found();
        world.endFaultyTime();
        world.gateways().forEach(gateway -> gateway.setWeather(Weather.INSTANT));
    }

    static String order(String id, long amount, String fields) {
        return "PUT /v1/checkouts/%s?wait=2 {'shopper':'u','currency':'USD','legs':[{'seller':'s','amount':%d}],%s}"
                .formatted(id, amount, fields);
    }

    /** The list gets the answer. */
    List<Reply> send(String key, Machine machine, String call) {
        String[] words = call.replace('\'', '"').split(" ", 3);
        List<Reply> replies = new ArrayList<>();
        world.client().callWithKey(key, machine, words[0], words[1], words.length > 2 ? words[2] : "", replies::add);
        return replies;
    }

    Reply await(List<Reply> replies) {
        assertThat(time.passUntil(() -> !replies.isEmpty(), 20_000)).isTrue();
        return replies.getFirst();
    }

    Reply call(String key, Machine machine, String call) {
        return await(send(key, machine, call));
    }

    Reply call(String key, String call) {
        return call(key, world.machine("n0"), call);
    }

    Reply call(Machine machine, String call) {
        return call(Client.ADMIN_KEY, machine, call);
    }

    Reply call(String call) {
        return call(Client.ADMIN_KEY, call);
    }

    Reply takes(Machine machine, String call) {
        Reply reply = call(machine, call);
        assertThat(reply.isSuccess()).as("%s", reply).isTrue();
        return reply;
    }

    Reply takes(String call) {
        return takes(world.machine("n0"), call);
    }

    void upgrade() {
        Upgrade.inTurns(world, () -> {});
        time.passMs(20_000);
        assertThat(world.placement().orElseThrow().featureLevel()).isEqualTo(FeatureLevel.LATEST);
    }

    Machine leaderOf(int shard) {
        return world.machines().stream()
                .filter(each -> each.leads(shard))
                .findFirst()
                .orElseThrow();
    }

    /** Returns what reconnects them. */
    Runnable cutOff(Machine... some) {
        Set<Machine> rest = new HashSet<>(world.machines());
        rest.removeAll(Set.of(some));
        Runnable out = world.wires().add(new Wires.Trouble(Set.of(some), rest, 1, 0, false));
        Runnable in = world.wires().add(new Wires.Trouble(rest, Set.of(some), 1, 0, false));
        return () -> {
            out.run();
            in.run();
        };
    }
}
