package pay.tessaly.simulation.network;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.route.Message;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;

/** Plays a sale on a near network, and measures the packets between nodes and the wait that a checkout costs. */
public final class PacketCensus implements Scenario {
    private static final long MAX_ADDED_P99_MS = 40;
    private static final long SYNC_US = 500;
    private static final long WARM_MS = 1500;
    private static final long MEASURED_MS = 1000;
    private static final List<Integer> CART_SIZES = List.of(1, 2, 2, 3, 3, 4, 4, 5, 6, 10);

    private final World world;
    private final Timeline time;
    private final Map<String, Long> counts = new TreeMap<>();
    private final Map<Machine, Long> handled = new HashMap<>();
    private final Set<List<Machine>> links = new HashSet<>();
    private final List<Long> completionsMs = new ArrayList<>();
    private final Set<Integer> ledgers;
    private long atLedgerLeaders;
    private int checkouts;
    private boolean selling = true;
    private boolean counting;

    public static Shape shape(int nodes) {
        return new Shape(nodes, 0, 1, 0, 0, 16 << 20, 86_400_000, 0);
    }

    public PacketCensus(World world, int checkoutsANodePerS, int maxPacketsACheckout) {
        this.world = world;
        time = world.time();
        ledgers = world.placement().orElseThrow().shards(ShardKinds.LEDGER).stream()
                .map(Shard::id)
                .collect(Collectors.toSet());
        world.wires().keepOrder();
        world.machines().forEach(machine -> machine.disk().setSyncUs(SYNC_US));
        // A hand-over costs the gateway calls that are under way a retry.
        world.awaitLeadersInPlace();
        time.passMs(1000);
        world.gateway().setWeather(Weather.parse("{\"latency_ms\": {\"p50\": 100, \"p99\": 100}}"));
        world.machines().forEach(_ -> time.repeat(1000 / checkoutsANodePerS, () -> selling, this::checkOut));
        time.passMs(WARM_MS);

        int before = checkouts;
        counting = true;
        world.wires().censorWith(this::count);
        time.passMs(MEASURED_MS);
        world.wires().censorWith((_, _, packet) -> packet);
        counting = false;
        selling = false;
        int sold = checkouts - before;
        time.passMs(1000);
        report(sold, maxPacketsACheckout);
    }

    static String order(Timeline time) {
        String legs = IntStream.range(0, time.any(CART_SIZES))
                .mapToObj(
                        leg -> "{\"seller\": \"s" + leg + '-' + time.random().nextInt(10_000) + "\", \"amount\": 1000}")
                .collect(Collectors.joining(","));
        return "{\"shopper\": \"u\", \"currency\": \"USD\", \"payment_method\": \"tok\", \"legs\": [" + legs + "]}";
    }

    private void checkOut() {
        String path = "/v1/checkouts/c" + checkouts++;
        String order = order(time);
        boolean timed = counting && time.chance(0.2);
        world.client().call("PUT", timed ? path + "?wait=5" : path, order, reply -> {
            Violation.unless(reply.isSuccess(), "a checkout wasn't accepted: %s", reply);
            if (timed) {
                completionsMs.add((reply.receivedUs() - reply.sentUs()) / 1000 - 200);
            }
            read(path);
            read(path);
        });
        if (time.chance(0.1)) {
            read("/v1/accounts/" + (time.chance(0.02) ? "platform:fees" : "seller:s0-" + checkouts + ":payable")
                    + "?currency=USD");
        }
    }

    private void read(String target) {
        time.afterMs(time.random().nextLong(300), () -> world.client().call("GET", target, "", _ -> {}));
    }

    private byte[] count(Machine from, Machine to, byte[] packet) {
        List<Message> messages = Packets.messages(packet);
        messages.forEach(message -> counts.merge(message.type() + " messages", 1L, Long::sum));
        boolean replicates = messages.stream().anyMatch(message -> message.type() == Message.Type.PEER);
        counts.merge(replicates ? "packets with consensus" : "packets without consensus", 1L, Long::sum);
        handled.merge(from, 1L, Long::sum);
        handled.merge(to, 1L, Long::sum);
        if (to.node().view().replicas().keySet().stream()
                .anyMatch(shard -> ledgers.contains(shard) && to.leads(shard))) {
            atLedgerLeaders += messages.size();
        }
        links.add(List.of(from, to));
        return packet;
    }

    private void report(int sold, int maxPacketsACheckout) {
        long packets = handled.values().stream().mapToLong(Long::longValue).sum() / 2;
        counts.put("packets", packets);
        counts.forEach((what, count) -> time.count(what + " for 100 checkouts", 100 * count / sold));
        time.count("peers a node", links.size() / world.machines().size());
        time.count(
                "packets a second to and from the busiest node",
                1000 * Collections.max(handled.values()) / MEASURED_MS);
        time.count(
                "messages a second to a ledger leader's node",
                1000
                        * atLedgerLeaders
                        / MEASURED_MS
                        / Math.min(ledgers.size(), world.machines().size()));
        Collections.sort(completionsMs);
        time.count("ms added to the gateway's, at the median", completionsMs.get(completionsMs.size() / 2));
        long p99Ms = completionsMs.get(completionsMs.size() * 99 / 100);
        time.count("ms added to the gateway's, at p99", p99Ms);
        time.count("ms added to the gateway's, at most", completionsMs.getLast());
        Violation.unless(p99Ms <= MAX_ADDED_P99_MS, "checkouts added %s ms at p99", p99Ms);
        Violation.unless(packets <= (long) maxPacketsACheckout * sold, "%s checkouts cost %s packets", sold, packets);
    }
}
