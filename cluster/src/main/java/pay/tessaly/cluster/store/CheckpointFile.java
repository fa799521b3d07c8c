package pay.tessaly.cluster.store;

import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.Pieces;
import pay.tessaly.cluster.host.Disk;

/**
 * A checkpoint as a node stores it: with whose it is, and what is needed to check the history beside it.
 *
 * @param owner null in the form of version 0.2, which backups have too
 */
record CheckpointFile(Checkpoint checkpoint, @Nullable Owner owner, HistoryChecksums.Plain plain) {
    /** Null if it is missing, damaged, or another shard's or node's. */
    static @Nullable CheckpointFile read(Disk disk, int shard, String node) {
        Format.Versioned file = Format.CHECKPOINT.readVersioned(disk, Storage.checkpointOf(shard));
        if (file == null) {
            return null;
        }
        Decoder in = file.payload();
        if (file.level() == FeatureLevel.V0_2) {
            return new CheckpointFile(Checkpoint.read(in), null, HistoryChecksums.Plain.ALL);
        }
        Owner owner = new Owner(in.number(), in.text(), file.level());
        if (in.count() != shard || !owner.node().equals(node)) {
            return null;
        }
        var plain = new HistoryChecksums.Plain(in.number(), in.number());
        Lineage lineage = Lineage.read(in);
        Checkpoint checkpoint = Checkpoint.read(in);
        checkpoint.log().lineage = lineage;
        checkpoint.log().noteCommitted(lineage.end());
        return new CheckpointFile(checkpoint, owner, plain);
    }

    /** Encodes the log's state now, on its loop. The rest is known only later. */
    static Draft draft(long walPosition, LogState log) {
        Encoder before = new Encoder();
        Encoder after = new Encoder();
        log.write(before);
        Checkpoint.writeAfterImage(log, after);
        return new Draft(walPosition, before, after, log.lineage.endingAt(log.committed()));
    }

    record Draft(long walPosition, Encoder before, Encoder after, Lineage lineage) {
        void write(Disk disk, int shard, Owner owner, HistoryChecksums.Plain plain, long historyEnd, Pieces image) {
            boolean namesOwner = !plain.equals(HistoryChecksums.Plain.ALL);
            Pieces payload = Pieces.of(out -> {
                if (namesOwner) {
                    out.number(owner.clusterId()).text(owner.node()).number(shard);
                    lineage.write(out.number(plain.from()).number(plain.upTo()));
                }
                image.write(
                        out.number(walPosition).number(historyEnd).raw(before).number(image.size()));
                out.raw(after);
            });
            Format.CHECKPOINT.write(
                    disk, Storage.checkpointOf(shard), namesOwner ? FeatureLevel.V0_3 : FeatureLevel.V0_2, payload);
        }
    }
}
