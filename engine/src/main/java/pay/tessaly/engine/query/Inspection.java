package pay.tessaly.engine.query;

import java.util.List;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.engine.gateway.CallProgress;
import pay.tessaly.money.checkout.Checkout;

/** A checkout, and what its shard's leader is doing about each of its open calls. */
public record Inspection(Checkout checkout, List<CallProgress> calls) implements Encodable {
    @Override
    public void write(Encoder out) {
        checkout.write(out.text(checkout.key()));
        out.list(calls, CallProgress::write);
    }

    public static Inspection read(Decoder in) {
        return new Inspection(Checkout.read(in.text(), in), in.list(CallProgress::read));
    }
}
