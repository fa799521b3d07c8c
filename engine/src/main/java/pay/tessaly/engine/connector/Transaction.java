package pay.tessaly.engine.connector;

import java.util.List;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;

/**
 * One change of the account's balance at the provider.
 *
 * @param rows what it adds to the settlement feed, such as a capture and its fee
 * @param reserved what it moves into a reserve, as a transfer, which changes the balance and not the books. The log doesn't keep it
 */
public record Transaction(String id, long createdS, List<Row> rows, List<Row> reserved) implements Encodable {
    public Transaction(String id, long createdS, List<Row> rows) {
        this(id, createdS, rows, List.of());
    }

    /** The cells of the gateway protocol's feed. */
    public record Row(String id, String type, String reference, String parent, String currency, long amount)
            implements Encodable {
        @Override
        public void write(Encoder out) {
            out.text(id).text(type).text(reference).text(parent).text(currency).number(amount);
        }

        static Row read(Decoder in) {
            return new Row(in.text(), in.text(), in.text(), in.text(), in.text(), in.number());
        }
    }

    @Override
    public void write(Encoder out) {
        out.text(id).number(createdS).list(rows, Row::write);
    }

    static Transaction read(Decoder in) {
        return new Transaction(in.text(), in.number(), in.list(Row::read));
    }
}
