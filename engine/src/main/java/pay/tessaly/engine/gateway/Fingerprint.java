package pay.tessaly.engine.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import it.unimi.dsi.fastutil.HashCommon;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Locale;
import pay.tessaly.money.saga.GatewayCall;
import pay.tessaly.money.saga.OperationRef;

/**
 * Stands for an operation's type, reference, amount, currency and parent, so that a call need keep nothing else while it
 * waits for its answer. Two that differ in any of these collide once in 2^64.
 */
enum Fingerprint {
    /** Nodes exchange this one, so it can never change. */
    SHARED,
    /** Compares a request with its own answer, and takes eight bytes at a step. */
    LOCAL;

    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    long of(GatewayOperation made) {
        return of(
                made.type(), made.reference(), made.amount(), made.currency().toUpperCase(Locale.ROOT), made.parent());
    }

    /** That of the operation which this call makes. */
    long of(GatewayCall call, String reference) {
        OperationRef.Kind kind = call.ref().kind();
        return of(
                GatewayOperation.typeOf(kind),
                reference,
                kind == OperationRef.Kind.VOID ? 0 : call.amount(),
                call.currency(),
                kind == OperationRef.Kind.AUTHORIZATION ? "" : call.subject());
    }

    /** Empty terms leave it as releases before 0.5 know it. */
    static long withHoldTerms(long shared, String terms) {
        return terms.isEmpty() ? shared : SHARED.mix(shared, terms);
    }

    private long of(String type, String reference, long amount, String currency, String parent) {
        return mix(mix(mix(mix(HashCommon.mix(amount), type), reference), currency), parent);
    }

    private long mix(long hash, String text) {
        return this == SHARED ? mixCharacters(hash, text.toCharArray()) : mixWords(hash, text.getBytes(UTF_8));
    }

    private static long mixCharacters(long hash, char[] text) {
        long mixed = HashCommon.mix(hash + text.length);
        for (char next : text) {
            mixed = HashCommon.mix(mixed ^ next);
        }
        return mixed;
    }

    private static long mixWords(long hash, byte[] text) {
        long mixed = hash;
        int at = 0;
        for (; at <= text.length - Long.BYTES; at += Long.BYTES) {
            mixed = HashCommon.mix(mixed ^ (long) WORD.get(text, at));
        }
        long rest = at > 0 ? (long) WORD.get(text, text.length - Long.BYTES) : text.length;
        for (int i = 0; at == 0 && i < text.length; i++) {
            rest = rest << Byte.SIZE | (text[i] & 0xFF);
        }
        return HashCommon.murmurHash3(mixed ^ rest) + text.length;
    }
}
