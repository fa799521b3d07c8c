package pay.tessaly.engine.gateway;

import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.Text;
import pay.tessaly.money.saga.GatewayCall;
import pay.tessaly.money.saga.OperationRef;

/** A gateway call as one array. In an outage a node has tens of thousands awake, and a collection pauses for each of their objects. */
class PackedCall {
    private static final int KIND_BITS = 3;

    final OperationRef.Kind kind;

    /** The same for a saga's calls of one kind, which open together and are settled together. Two sagas may share one. */
    final int key;

    final byte[] packed;
    private final int hash;

    PackedCall(int key, int hash, byte[] packed) {
        kind = kindOf(key);
        this.key = key;
        this.hash = hash;
        this.packed = packed;
    }

    PackedCall(PackedCall same) {
        this(same.key, same.hash, same.packed);
    }

    static PackedCall of(GatewayCall call, Encoder scratch) {
        OperationRef ref = call.ref();
        call.writeTerms(scratch.clear().text(ref.owner()).text(ref.part()).number(ref.attempt()));
        return new PackedCall(keyOf(ref), ref.hashCode(), scratch.toBytes());
    }

    static int keyOf(OperationRef ref) {
        return ref.sagaKey().hashCode() << KIND_BITS | ref.kind().ordinal();
    }

    static OperationRef.Kind kindOf(int key) {
        return OperationRef.Kind.ALL.get(key & ((1 << KIND_BITS) - 1));
    }

    final String owner() {
        return ownerText().toString();
    }

    final Text ownerText() {
        return Text.at(packed, 0);
    }

    final Text partText() {
        return new Decoder(packed).skipText().slice();
    }

    final OperationRef ref() {
        return readRef(kind, new Decoder(packed));
    }

    final GatewayCall call() {
        return read(kind, new Decoder(packed));
    }

    static GatewayCall read(OperationRef.Kind kind, Decoder packed) {
        return GatewayCall.readTerms(readRef(kind, packed), packed);
    }

    private static OperationRef readRef(OperationRef.Kind kind, Decoder in) {
        return new OperationRef(kind, in.text(), in.text(), in.count());
    }

    final boolean isNamedBy(OperationRef ref) {
        return hash == ref.hashCode() && kind == ref.kind() && isNamedBy(new Decoder(packed), ref);
    }

    /** For a call of the ref's kind. */
    static boolean isNamedBy(Decoder packed, OperationRef ref) {
        return packed.takeTextEquals(ref.owner())
                && packed.takeTextEquals(ref.part())
                && packed.count() == ref.attempt();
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
