package pay.tessaly.cluster.replica;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.cluster.statemachine.Reactor;

/**
 * Gets a moved assignment's {@link HandoffState} from its last host. With it the new host simply carries on, so a peer may fail
 * in the middle of a planned move. Without it, or if either host has restarted, the {@link RestartRule} applies: see {@link Heir}.
 *
 * <p>Witnesses must know the new epoch first: one peer of a group of three, and two of five. Otherwise the old host could
 * come back from an old disk after it has answered, and make a second majority with the other peers. To start it has to
 * hear from every peer that is in, or from a leader whom a majority of them follow, and either way from a witness. If
 * that one has an old disk too, it needs the other's word to start, or the old host's. The witnesses and the old host must
 * have each other in, or the old host could start again without hearing from them, or they from its heir.
 * A witness must know of no loss of its own, or it may have taken the old host's word already.
 */
final class ReplicaHandoff {
    /** @param isCertain whether the old host had passed the restart rule when it retired */
    record Found(HandoffState state, boolean isCertain, boolean isWitnessed) {}

    private static final long PATIENCE_MS = 2000;
    private static final long RETRY_MS = 25;

    private final Reactor reactor;
    private final int shard;
    private final int replicaId;
    private final int epoch;
    private final String lastHost;
    private final Consumer<@Nullable Found> done;
    private final int witnessesNeeded;
    private final Set<Integer> witnesses = new TreeSet<>();
    private boolean over;

    /** @param done given null if there is none to be had in time */
    ReplicaHandoff(Reactor reactor, Shard shard, int replicaId, String lastHost, Consumer<@Nullable Found> done) {
        this.reactor = reactor;
        this.shard = shard.id();
        this.replicaId = replicaId;
        this.epoch = shard.assignments().get(replicaId).epoch();
        witnessesNeeded = Shard.minorityOf(shard.replicas());
        this.lastHost = lastHost;
        this.done = done;
    }

    void start(boolean needsWitnesses) {
        reactor.loop().schedule(PATIENCE_MS, () -> end(null));
        Placement placement = reactor.view().placement();
        if (needsWitnesses) {
            placement
                    .shard(shard)
                    .peers(replicaId)
                    .forEach(peer -> ask(placement.address(shard, peer), Export.FENCE, _ -> onFenced(peer)));
        } else {
            askLastHost(this::end);
        }
    }

    private void onFenced(int witness) {
        witnesses.add(witness);
        if (witnesses.size() >= witnessesNeeded) {
            askLastHost(found -> {
                if (found.isWitnessed) {
                    end(found);
                }
            });
        }
    }

    private void askLastHost(Consumer<Found> then) {
        List<Integer> fenced = List.copyOf(witnesses);

        ask(lastHost, Export.KEPT_STATE, answer -> {
            boolean isCertain = answer.flag();
            HandoffState handoffState = HandoffState.read(answer);
            long in = fenced.stream()
                    .filter(each -> !handoffState.mark().excludes(each))
                    .count();
            then.accept(new Found(handoffState, isCertain, in >= witnessesNeeded));
        });
    }

    void stop() {
        over = true;
    }

    private void ask(String address, int type, Consumer<Decoder> then) {
        if (!over) {
            reactor.router()
                    .fetch(
                            shard,
                            address,
                            out -> out.number(type).number(replicaId).number(epoch),
                            answer -> {
                                if (answer instanceof Answer.Ok ok) {
                                    then.accept(ok.body());
                                } else {
                                    reactor.loop().schedule(RETRY_MS, () -> ask(address, type, then));
                                }
                            });
        }
    }

    private void end(@Nullable Found found) {
        if (!over) {
            over = true;
            done.accept(found);
        }
    }
}
