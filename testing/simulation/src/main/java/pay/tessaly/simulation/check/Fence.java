package pay.tessaly.simulation.check;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.replica.Inspection;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.http.HttpClient;
import pay.tessaly.http.Request;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.World;

/**
 * A node starts no gateway call for an id that it has given away, or for a shard that another leader has taken over. One that was
 * deposed early may call for one lease from its successor's election, and meanwhile its successor calls only for what it has started itself.
 */
public final class Fence implements Scenario {
    /** The kind and the owner in the reference of a write or a search. */
    private static final Pattern REFERENCE = Pattern.compile("reference(?:\":\"|=)[^:]+:(\\w):([^:]+):");

    private static final long LONGEST_OVERLAP_MS = 530;

    /** With an allowance for a slow clock. */
    private static final long LATEST_LEAVING_MS = HttpClient.UNWRITTEN_MS_MAX * 102 / 100;

    private final World world;
    private final TrueOwners owners;
    private final Map<Integer, Integer> latestTermTakenOver = new HashMap<>();
    private final Elections elections;
    private final Map<String, Canaries.Term> firstCaller = new HashMap<>();
    private final IdentityHashMap<Request, Long> startedMs = new IdentityHashMap<>();
    private final Canaries canaries = new Canaries(this::termsOf);
    private boolean hasSeenEarlyLevel;

    public Fence(World world) {
        this.world = world;
        owners = new TrueOwners(world);
        elections = new Elections(world);
        world.gateway().onStart(this::onCall);
        world.gateway()
                .onStart((_, request) -> startedMs.put(request, world.time().nowMs()));
        world.gateway().onCall(this::onLeaving);
        world.gateway().onStart(canaries::started);
        world.gateway().onExchange(canaries);
    }

    /** The fence is checked where a call starts, and the proofs allow it only so long to leave. */
    private void onLeaving(Machine caller, Request request) {
        Long sinceMs = startedMs.remove(request);
        if (sinceMs != null && world.time().nowMs() - sinceMs > LATEST_LEAVING_MS) {
            world.time()
                    .fail(caller + " sent a call " + (world.time().nowMs() - sinceMs) + " ms after its start", null);
        }
    }

    private void onCall(Machine caller, Request request) {
        Matcher reference =
                REFERENCE.matcher(request.body().length == 0 ? request.target() : new String(request.body(), UTF_8));
        if (!reference.find()) {
            return;
        }
        String kind = reference.group(1).equals("p") ? ShardKinds.LEDGER : ShardKinds.CHECKOUT;
        int shard = owners.of(caller.node().view().placement(), kind, reference.group(2));
        String wrong = "";
        if (!leads(caller, shard)) {
            wrong = " after it was deposed";
        } else if (!isOwnCheckout(termOf(caller, shard), reference, request)) {
            wrong = hasRivalWithLease(caller, shard) ? " within an earlier leader's lease" : "";
            if (!request.method().equals("GET")) {
                // Whatever the nodes say of their leases, no earlier leader may call after an inherited write.
                latestTermTakenOver.merge(shard, termOf(caller, shard).number(), Math::max);
            }
        }
        if (!wrong.isEmpty() && !canaries.allows(caller, request)) {
            world.time().fail(caller + " called the gateway for shard " + shard + wrong, null);
        }
    }

    /** Whether the first request for this checkout was this term's authorization. An earlier term must then never call for it. */
    private boolean isOwnCheckout(Canaries.Term term, Matcher reference, Request request) {
        if (reference.group(1).equals("p")) {
            return false;
        }
        boolean writes = !request.method().equals("GET");
        if (writes && request.target().startsWith("/v1/authorizations")) {
            firstCaller.putIfAbsent(reference.group(2), term);
        }
        Canaries.Term first = firstCaller.get(reference.group(2));
        if (writes
                && first != null
                && first.shard() == term.shard()
                && first.number() > term.number()
                && elections.deposedAtMs(term).isPresent()) {
            world.time().fail("two leaders of shard " + term.shard() + " called the gateway for one checkout", null);
        }
        return term.equals(first);
    }

    private boolean hasRivalWithLease(Machine caller, int shard) {
        int term = termOf(caller, shard).number();
        return world.machines().stream()
                .map(machine -> machine.inspect(shard))
                .anyMatch(replica -> replica != null && replica.term() < term && replica.leasedForNewWork());
    }

    private static Canaries.Term termOf(Machine caller, int shard) {
        return new Canaries.Term(
                shard, requireNonNull(caller.node().inspect(shard)).term());
    }

    private boolean leads(Machine caller, int shard) {
        for (Machine machine : world.machines()) {
            Inspection replica = machine.inspect(shard);
            if (replica != null && replica.leading()) {
                elections.noteLeader(shard, replica.term());
                latestTermTakenOver.merge(shard, replica.leased() ? replica.term() : 0, Math::max);
            }
        }
        Inspection own = caller.node().inspect(shard);
        if (own == null || !own.leading() || own.term() < latestTermTakenOver.getOrDefault(shard, 0)) {
            return false;
        }
        OptionalLong deposedMs = elections.deposedAtMs(termOf(caller, shard));
        return deposedMs.isEmpty()
                || (electsEarly() && world.time().nowMs() - deposedMs.getAsLong() < LONGEST_OVERLAP_MS);
    }

    private boolean electsEarly() {
        hasSeenEarlyLevel |= world.placement().orElseThrow().featureLevel().atLeast(FeatureLevel.V0_5);
        return hasSeenEarlyLevel;
    }

    private Set<Canaries.Term> termsOf(Machine caller) {
        return caller.node().view().placement().shards().stream()
                .map(Shard::id)
                .filter(shard -> shard != Shard.DIRECTORY_ID && leads(caller, shard))
                .map(shard -> termOf(caller, shard))
                .collect(Collectors.toSet());
    }
}
