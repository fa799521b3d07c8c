package pay.tessaly.engine.gateway;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Locale;
import pay.tessaly.base.ByteHash;
import pay.tessaly.base.Text;
import pay.tessaly.engine.gateway.GatewayOperation.Field;
import pay.tessaly.money.saga.GatewayCall;
import pay.tessaly.money.saga.OperationRef;

/**
 * Stands for an operation's type, reference, amount, currency and parent, so that a call need keep nothing else while it
 * waits for its answer. Two that differ in any of these collide about once in 2^64.
 */
enum Fingerprint {
    /** Nodes exchange this one, so it can never change. */
    SHARED,
    /** Compares a request with its own answer, and takes eight bytes at a step. */
    LOCAL;

    long of(GatewayOperation made) {
        long hash = mix(mix(HashCommon.mix(made.amount()), made, Field.TYPE), made, Field.REFERENCE);
        return mix(mix(hash, made.currency().toUpperCase(Locale.ROOT)), made, Field.PARENT);
    }

    /** That of the operation which this call makes. */
    long of(GatewayCall call, String reference) {
        OperationRef.Kind kind = call.ref().kind();
        long hash = HashCommon.mix(kind == OperationRef.Kind.VOID ? 0 : call.amount());
        hash = mix(mix(hash, GatewayOperation.typeOf(kind)), reference);
        return mix(mix(hash, call.currency()), kind == OperationRef.Kind.AUTHORIZATION ? "" : call.subject());
    }

    /** Empty terms leave it as releases before 0.5 know it. */
    static long withHoldTerms(long shared, String terms) {
        return terms.isEmpty() ? shared : SHARED.mix(shared, terms);
    }

    private long mix(long hash, GatewayOperation made, Field field) {
        return this == SHARED
                ? mix(hash, made.text(field))
                : ByteHash.of(made.fields().slice(field.ordinal()), hash);
    }

    private long mix(long hash, String text) {
        return this == SHARED ? mixCharacters(hash, text.toCharArray()) : ByteHash.of(Text.of(text), hash);
    }

    private static long mixCharacters(long hash, char[] text) {
        long mixed = HashCommon.mix(hash + text.length);
        for (char next : text) {
            mixed = HashCommon.mix(mixed ^ next);
        }
        return mixed;
    }
}
