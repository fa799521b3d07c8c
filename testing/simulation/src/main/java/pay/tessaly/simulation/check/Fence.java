package pay.tessaly.simulation.check;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.replica.Inspection;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.http.Request;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.World;

/** A node starts no gateway call for a shard once another has been elected to lead it, or for an id that it has given away. */
public final class Fence implements Scenario {
    /** The kind and the owner in the reference of a write or a search. */
    private static final Pattern REFERENCE = Pattern.compile("reference(?:\":\"|=)[^:]+:(\\w):([^:]+):");

    private final World world;
    private final TrueOwners owners;
    private final Map<Integer, Integer> latestTermLed = new HashMap<>();
    private final Canaries canaries = new Canaries(this::termsOf);

    public Fence(World world) {
        this.world = world;
        owners = new TrueOwners(world);
        world.gateway().onCall(this::onCall);
        world.gateway().onExchange(canaries);
    }

    private void onCall(Machine caller, Request request) {
        Matcher reference =
                REFERENCE.matcher(request.body().length == 0 ? request.target() : new String(request.body(), UTF_8));
        if (!reference.find()) {
            return;
        }
        String kind = reference.group(1).equals("p") ? ShardKinds.LEDGER : ShardKinds.CHECKOUT;
        int shard = owners.of(caller.node().view().placement(), kind, reference.group(2));
        if (!leads(caller, shard) && !canaries.allows(caller, request)) {
            world.time().fail(caller + " called the gateway for shard " + shard + " after it was deposed", null);
        }
    }

    private boolean leads(Machine caller, int shard) {
        for (Machine machine : world.machines()) {
            Inspection replica = machine.inspect(shard);
            if (replica != null && replica.leading()) {
                latestTermLed.merge(shard, replica.term(), Math::max);
            }
        }
        Inspection own = caller.node().inspect(shard);
        return own != null && own.leading() && own.term() >= latestTermLed.getOrDefault(shard, 0);
    }

    private Set<Canaries.Term> termsOf(Machine caller) {
        return caller.node().view().placement().shards().stream()
                .map(Shard::id)
                .filter(shard -> shard != Shard.DIRECTORY_ID && leads(caller, shard))
                .map(shard -> new Canaries.Term(
                        shard, requireNonNull(caller.node().inspect(shard)).term()))
                .collect(Collectors.toSet());
    }
}
