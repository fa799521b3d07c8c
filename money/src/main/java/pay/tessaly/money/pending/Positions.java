package pay.tessaly.money.pending;

import java.util.ArrayList;
import java.util.List;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;

/**
 * Where a page starts in each of several lists. With none it is the first page, or there is no next one. All but the last are written
 * negated, so one or none is a single number, which is what release 0.4 sends and expects.
 */
public record Positions(List<Long> all) implements Encodable {
    public Positions {
        all = all.stream().filter(position -> position > 0).toList();
    }

    @Override
    public void write(Encoder out) {
        all.stream().skip(1).forEach(position -> out.number(-position));
        out.number(all.isEmpty() ? 0 : all.getFirst());
    }

    public static Positions read(Decoder in) {
        List<Long> all = new ArrayList<>();
        long next = in.number();
        for (; next < 0; next = in.number()) {
            all.add(-next);
        }
        all.addFirst(next);
        return new Positions(all);
    }
}
