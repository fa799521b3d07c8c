package pay.tessaly.backoffice.search;

import java.util.List;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;

/**
 * Asks a shard which of these sagas, that a split has since taken from it, it had shown when a search got this far. The
 * answer lists their keys. Since V0_6.
 */
public record ShownQuery(SearchQuery reached, List<Candidate> candidates) implements Encodable {
    public record Candidate(String key, long createdAtMs) {
        static Candidate read(Decoder in) {
            return new Candidate(in.text(), in.number());
        }
    }

    @Override
    public void write(Encoder out) {
        reached.write(out);
        out.list(candidates, (each, to) -> to.text(each.key).number(each.createdAtMs));
    }
}
