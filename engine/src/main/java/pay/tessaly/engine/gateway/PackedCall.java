package pay.tessaly.engine.gateway;

import java.util.Arrays;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.money.saga.GatewayCall;
import pay.tessaly.money.saga.OperationRef;

/**
 * A gateway call as one array. A busy node has tens of thousands open, and a collection pauses for as long as it takes
 * to copy their objects. Two are equal if their refs are.
 */
class PackedCall {
    final OperationRef.Kind kind;
    private final byte[] bytes;
    private final int refBytes;
    private final int hash;

    /** Stands for the ref's call in a look-up. */
    PackedCall(OperationRef ref, Encoder scratch) {
        this(ref, _ -> {}, scratch);
    }

    PackedCall(GatewayCall call, Encoder scratch) {
        this(call.ref(), call::writeTerms, scratch);
    }

    private PackedCall(OperationRef ref, Encodable rest, Encoder scratch) {
        ref.write(scratch.clear());
        refBytes = scratch.size();
        rest.write(scratch);
        bytes = scratch.toBytes();
        kind = ref.kind();
        hash = ref.hashCode();
    }

    final OperationRef ref() {
        return OperationRef.read(new Decoder(bytes));
    }

    final GatewayCall call() {
        Decoder in = new Decoder(bytes);
        return GatewayCall.readTerms(OperationRef.read(in), in);
    }

    @Override
    public final boolean equals(Object other) {
        return other instanceof PackedCall that
                && hash == that.hash
                && Arrays.equals(bytes, 0, refBytes, that.bytes, 0, that.refBytes);
    }

    @Override
    public final int hashCode() {
        return hash;
    }
}
