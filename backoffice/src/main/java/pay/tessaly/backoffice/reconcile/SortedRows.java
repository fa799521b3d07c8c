package pay.tessaly.backoffice.reconcile;

import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.MalformedException;
import pay.tessaly.base.Text;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.placement.Split;
import pay.tessaly.engine.gateway.References;
import pay.tessaly.engine.gateway.Settlements.Row;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.money.reconcile.Movement;
import pay.tessaly.money.reconcile.Sums;

/** Consecutive rows of a feed, {@link PackedRows packed} by the shard that they concern, and the net of them all. */
final class SortedRows {
    final Map<Integer, Encoder> byShard = new HashMap<>();
    final Sums net = new Sums();
    long lastSeq;

    private final Placement placement;
    private final FeatureLevel level;
    private final References references;
    private final boolean isSplitting;
    private final Map<Integer, Encoder> spare;
    private @Nullable Row ownRow;

    // Where the last row went. A checkout's rows mostly come together.
    private String lastKind = "";
    private Text lastId = Text.EMPTY;
    private Encoder ofOwner = new Encoder(0);
    private Encoder ofChild = ofOwner;

    /** @param spare buffers to use again, which have about the right size for their shards */
    SortedRows(long afterSeq, Placement placement, Map<Integer, Encoder> spare) {
        this.placement = placement;
        this.spare = spare;
        lastSeq = afterSeq;
        level = placement.featureLevel();
        references = new References(placement.clusterName());
        isSplitting = placement.splits().all().stream().anyMatch(split -> split.stage() == Split.Stage.FILLING);
    }

    /** @param wasBare whether it is one of the {@link BareFailures} that got a reference */
    void add(Row read, boolean wasBare) {
        Row row = !level.atLeast(FeatureLevel.V0_5) && read.isOfForeignType()
                ? new Row(read.seq(), read.movement(), read.reference())
                : read;
        Movement.Type type = row.type();
        if (!level.atLeast(type.rowSince())) {
            throw new MalformedException("row " + row.seq() + " can be booked once every node runs release "
                    + type.rowSince().release());
        }
        References.Parsed ref = type.isStandalone() ? null : references.parse(row.referenceText());
        // FailureTotals and ResolvedRows have the others.
        if (!type.isUnknown() && !type.isFailure()) {
            row.addNetTo(net);
        }
        turnTo(ref == null ? ShardKinds.CHECKOUT : ShardKinds.of(ref.kind()), ref == null ? row.id() : ref.owner());
        if (wasBare) {
            Stream<Encoder> ofReference = Stream.of(ofOwner, ofChild);
            turnTo(ShardKinds.CHECKOUT, row.id());
            Stream.concat(ofReference, Stream.of(ofOwner, ofChild))
                    .distinct()
                    .forEach(rows -> PackedRows.pack(row, rows));
        } else {
            PackedRows.pack(row, ofOwner);
            if (!ofChild.equals(ofOwner)) {
                PackedRows.pack(row, ofChild);
            }
        }
        lastSeq = row.seq();
        ownRow = ref == null || type.isLateFact() ? ownRow : row;
    }

    private void turnTo(String kind, Text subject) {
        if (!kind.equals(lastKind) || !subject.equals(lastId)) {
            String id = subject.toString();
            Shard shard = placement.owner(kind, id);
            // Only their logs know which of the two has the id by now.
            Shard child = isSplitting ? placement.nextOwner(kind, id) : shard;
            ofOwner = rowsOf(shard.id());
            ofChild = child.id() == shard.id() ? ofOwner : rowsOf(child.id());
            lastKind = kind;
            lastId = subject;
        }
    }

    private Encoder rowsOf(int shard) {
        return byShard.computeIfAbsent(
                shard, _ -> spare.getOrDefault(shard, new Encoder()).clear());
    }

    /** The id of the last that is one of the cluster's operations, or empty. */
    String ownOperation() {
        return ownRow == null ? "" : ownRow.id().toString();
    }
}
