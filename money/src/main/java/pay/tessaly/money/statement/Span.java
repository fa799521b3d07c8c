package pay.tessaly.money.statement;

import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;

/** Times, or numbers of a seller's entries, from {@code from} to just before {@code to}. */
public record Span(long from, long to) implements Encodable {
    /** In a query: this is the first of several calls. */
    public static final Span UNSET = new Span(0, 0);

    public long size() {
        return to - from;
    }

    boolean contains(Span other) {
        return from <= other.from && other.from <= other.to && other.to <= to;
    }

    @Override
    public void write(Encoder out) {
        out.number(from).number(to);
    }

    public static Span read(Decoder in) {
        return new Span(in.number(), in.number());
    }
}
