package pay.tessaly.engine.backup;

import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import pay.tessaly.base.Decoder;
import pay.tessaly.cluster.store.SealedCopy;
import pay.tessaly.cluster.store.SegmentId;
import pay.tessaly.cluster.store.SegmentPiece;

/**
 * A shard's history, as a backup reads it through the API.
 *
 * @param get gives the data that a path and its query answer with
 */
public record BackupSource(int shard, Function<String, byte[]> get) implements SealedCopy.Source {
    @Override
    public byte[] recordsFrom(long position) {
        return fetch("history?from=" + position);
    }

    @Override
    public List<SegmentId> segmentsFrom(long position) {
        return list("from=" + position);
    }

    @Override
    public Optional<SegmentId> unsealedFrom(long position) {
        return list("unsealed=1&from=" + position).stream().findFirst();
    }

    private List<SegmentId> list(String query) {
        return new Decoder(fetch("segments?" + query)).list(SegmentId::read);
    }

    @Override
    public SegmentPiece piece(SegmentId id, int offset) {
        return SegmentPiece.read(new Decoder(fetch("segment?from=" + id.from() + "&to=" + id.to() + "&digest="
                + HexFormat.of().toHexDigits(id.digest()) + "&offset=" + offset)));
    }

    private byte[] fetch(String call) {
        return get.apply("/v1/backup/" + shard + '/' + call);
    }
}
