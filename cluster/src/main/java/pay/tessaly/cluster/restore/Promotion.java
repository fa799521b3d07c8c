package pay.tessaly.cluster.restore;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import pay.tessaly.base.Decoder;
import pay.tessaly.cluster.archive.layout.Base;
import pay.tessaly.cluster.archive.layout.Mark;
import pay.tessaly.cluster.archive.layout.Names;
import pay.tessaly.cluster.archive.upload.StoreCalls;
import pay.tessaly.cluster.archive.upload.Uplink;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Shard;

/**
 * Makes a standby the successor of the cluster that it was restored from: see {@link Succession}. From then on a restore reads
 * the standby's archive, so that must be whole first.
 */
public final class Promotion {
    private static final int LISTINGS_AT_ONCE = 64;

    public enum Outcome {
        CLAIMED,
        /** Its first bases, or its first cut, are still being stored. */
        ARCHIVE_NOT_WHOLE,
        /** Another restore of the same archive was promoted. */
        SUPERSEDED
    }

    private final Uplink uplink;
    private final StoreCalls calls;
    private final Placement placement;
    private int stored;

    public Promotion(Uplink uplink, StoreCalls calls, Placement placement) {
        this.uplink = uplink;
        this.calls = calls;
        this.placement = placement;
    }

    /** It can be repeated. Its outcome comes with the number of shards that it found stored. */
    public void claim(long predecessor, long wallMs, ObjIntConsumer<Outcome> then) {
        String name = new Names(predecessor).successor();
        checkFrom(0, isWhole -> {
            if (!isWhole || !uplink.setting().stage().protects()) {
                then.accept(Outcome.ARCHIVE_NOT_WHOLE, stored);
                return;
            }
            calls.putIfAbsent(
                    name,
                    new Mark(wallMs, placement.clusterId()).toBytes(),
                    () -> calls.get(name, mark -> mark.ifPresent(found -> then.accept(outcomeOf(found), stored))));
        });
    }

    private Outcome outcomeOf(byte[] mark) {
        return Mark.read(new Decoder(mark)).by() == placement.clusterId() ? Outcome.CLAIMED : Outcome.SUPERSEDED;
    }

    /** @param then is given whether every shard from this one on is stored */
    private void checkFrom(int first, Consumer<Boolean> then) {
        List<Shard> shards = placement.workingShards().stream()
                .skip(first)
                .limit(LISTINGS_AT_ONCE)
                .toList();
        if (shards.isEmpty()) {
            then.accept(true);
        }
        List<Boolean> answers = new ArrayList<>();
        for (Shard shard : shards) {
            check(shard.id(), isStored -> {
                answers.add(isStored);
                stored += isStored ? 1 : 0;
                if (answers.size() == shards.size() && answers.contains(false)) {
                    then.accept(false);
                } else if (answers.size() == shards.size()) {
                    checkFrom(first + shards.size(), then);
                }
            });
        }
    }

    private void check(int shard, Consumer<Boolean> then) {
        if (shard == Shard.DIRECTORY_ID) {
            calls.list(
                    uplink.epoch().placements(),
                    listing -> then.accept(!Names.numbersIn(listing).isEmpty()));
        } else {
            calls.list(
                    uplink.epoch().bases(shard),
                    listing -> then.accept(!Base.Name.allIn(listing, shard).isEmpty()));
        }
    }
}
