package pay.tessaly.engine.gateway;

import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.money.saga.GatewayCall;
import pay.tessaly.money.saga.OperationRef;

/**
 * A gateway call as one array, beside the owner's id that it shares with its siblings. A busy node has tens of thousands open,
 * and a collection pauses for as long as it takes to copy their objects.
 */
class PackedCall {
    final OperationRef.Kind kind;
    final String owner;
    private final int hash;
    private final byte[] row;

    PackedCall(GatewayCall call, Encoder scratch) {
        OperationRef ref = call.ref();
        kind = ref.kind();
        owner = ref.owner();
        hash = ref.hashCode();
        call.writeTerms(scratch.clear().text(ref.part()).number(ref.attempt()));
        row = scratch.toBytes();
    }

    final OperationRef ref() {
        return readRef(new Decoder(row));
    }

    final GatewayCall call() {
        Decoder in = new Decoder(row);
        return GatewayCall.readTerms(readRef(in), in);
    }

    private OperationRef readRef(Decoder in) {
        return new OperationRef(kind, owner, in.text(), in.count());
    }

    /** For a ref with its own owner. */
    final boolean isNamedBy(OperationRef ref) {
        Decoder in = new Decoder(row);
        return kind == ref.kind() && in.takeTextEquals(ref.part()) && in.count() == ref.attempt();
    }

    @Override
    public final boolean equals(Object other) {
        return this == other;
    }

    /** That of its ref, so that a set of calls has the same order in every run. */
    @Override
    public final int hashCode() {
        return hash;
    }
}
