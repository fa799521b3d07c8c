package pay.tessaly.cluster.replica;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.cluster.service.Lane;

/**
 * Gets a moved seat's {@link Testament} from its last host. With it the new host simply carries on, so a peer may fail
 * in the middle of a planned move. Without it, the {@link RestartRule} applies.
 *
 * <p>One peer must know the new epoch first. Otherwise the old host could come back from an old disk after it has
 * answered, and make a second majority with the other peer. That witness and the old host must have each other in,
 * or the old host could start again without hearing from it, or it from the old host's heir.
 */
final class Inheritance {
    private static final long PATIENCE_MS = 2000;
    private static final long RETRY_MS = 25;

    private final Lane lane;
    private final int shard;
    private final int slot;
    private final int epoch;
    private final String lastHost;
    private final Consumer<@Nullable Testament> done;
    private boolean over;

    /** @param done given null if there is none to be had in time */
    Inheritance(Lane lane, Shard shard, int slot, String lastHost, Consumer<@Nullable Testament> done) {
        this.lane = lane;
        this.shard = shard.id();
        this.slot = slot;
        this.epoch = shard.seats().get(slot).epoch();
        this.lastHost = lastHost;
        this.done = done;
    }

    void start() {
        lane.loop().schedule(PATIENCE_MS, () -> end(null));
        Placement placement = lane.view().placement();
        placement
                .shard(shard)
                .peers(slot)
                .forEach(peer -> ask(placement.address(shard, peer), Export.FENCE, _ -> onFenced(peer)));
    }

    private void onFenced(int witness) {
        ask(lastHost, Export.TESTAMENT, answer -> {
            Testament testament = Testament.read(answer);
            if (!testament.mark().excludes(witness)) {
                end(testament);
            }
        });
    }

    void stop() {
        over = true;
    }

    private void ask(String address, int type, Consumer<Decoder> then) {
        if (!over) {
            lane.router()
                    .fetch(shard, address, out -> out.number(type).number(slot).number(epoch), answer -> {
                        if (answer instanceof Answer.Ok ok) {
                            then.accept(ok.body());
                        } else {
                            lane.loop().schedule(RETRY_MS, () -> ask(address, type, then));
                        }
                    });
        }
    }

    private void end(@Nullable Testament testament) {
        if (!over) {
            over = true;
            done.accept(testament);
        }
    }
}
