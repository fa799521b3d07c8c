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
 * Gets a moved assignment's {@link HandoffState} from its last host. With it the new host simply carries on, so a peer
 * may fail in the middle of a planned move. Without it, or if either host has restarted, the {@link RestartRule}
 * applies: see {@link Heir}.
 *
 * <p>The old host may come back on an old disk after it has answered, knowing nothing of the move, and form a second
 * majority with peers that don't know of it either. So some peers, the <em>witnesses</em>, must learn the new epoch
 * first: one in a group of three, and two in a group of five. To start, the old host must hear from every peer that is
 * in, or from a leader whom a majority of them follow. Either way it hears from a witness, and is shut out. If that
 * witness is on an old disk too, it can't start without a report from the other witness or the old host.
 *
 * <p>The witnesses and the old host must not have each other marked as out. Otherwise the old host could start without
 * hearing from them, or they without hearing from the new host. A witness that knows of a loss of its own doesn't
 * count, since it may already have started on the old host's report.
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
