package pay.tessaly.cluster.store;

import java.util.Arrays;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.Pieces;

/**
 * A replica at one moment. With the write-ahead log from {@code walPosition} on, it is all that a restart needs.
 *
 * @param image the state machine as of {@code log.applied}, or empty if nothing is applied
 */
record Checkpoint(long walPosition, long historyEnd, LogState log, Pieces image) implements Encodable {
    @Override
    public void write(Encoder out) {
        log.write(out.number(walPosition).number(historyEnd));
        image.write(out.number(image.size()));
        writeAfterImage(log, out);
    }

    static void writeAfterImage(LogState log, Encoder out) {
        if (log.knowsHolders()) {
            FeatureLevel.V0_7.writeMark(out);
            Arrays.stream(log.claims).forEach(out::number);
            log.holders.forEach(holder -> holder.write(out));
        } else if (log.knowsClaims()) {
            FeatureLevel.V0_6.writeMark(out);
            Arrays.stream(log.claims).forEach(out::number);
        }
        // A group of three with every replica in keeps the form of version 0.2.
        if (!log.furtherEpochs().isEmpty() || !log.appliedMark.isAllIn()) {
            log.appliedMark.write(out.list(log.furtherEpochs(), (epoch, to) -> to.number(epoch)));
        }
    }

    static Checkpoint read(Decoder in) {
        Checkpoint checkpoint = new Checkpoint(in.number(), in.number(), LogState.read(in), Pieces.restOf(in.nested()));
        FeatureLevel level = FeatureLevel.readMark(in);
        if (level.atLeast(FeatureLevel.V0_6)) {
            Arrays.setAll(checkpoint.log.claims, _ -> in.number());
        }
        if (level.atLeast(FeatureLevel.V0_7)) {
            checkpoint.log.holders.replaceAll(_ -> Holder.read(in));
        }
        if (in.remaining() > 0) {
            checkpoint.log.setFurtherEpochs(in.list(Decoder::count));
            checkpoint.log.appliedMark = QuorumMark.read(in);
        }
        return checkpoint;
    }
}
