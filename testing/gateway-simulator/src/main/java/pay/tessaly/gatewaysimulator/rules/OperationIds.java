package pay.tessaly.gatewaysimulator.rules;

import static java.nio.charset.StandardCharsets.US_ASCII;

import it.unimi.dsi.fastutil.HashCommon;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Turns a handle into an id that looks random, and back, so that ids need no index. The salt keeps the ids of different
 * gateway processes apart, and makes an id that this one never issued fail to decode.
 */
final class OperationIds {
    private static final String DIGITS = "0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz";
    private static final int BASE = 62;
    private static final String PREFIX = "op_";
    private static final int NUMBER_END = PREFIX.length() + 11;
    private static final int LENGTH = PREFIX.length() + 16;
    private static final int LENGTH_MAX = 1000;

    private final long salt;
    private final OperationLog log;
    private final Map<Integer, String> names = new ConcurrentHashMap<>();
    private final Map<String, Integer> named = new ConcurrentHashMap<>();
    private volatile int length = LENGTH;
    private volatile @Nullable String otherPrefix;

    OperationIds(long salt, OperationLog log) {
        this.log = log;
        this.salt = salt;
    }

    long salt() {
        return salt;
    }

    /** Pads every id, also those that have been shown already. */
    void lengthenTo(int chars) {
        if (chars < LENGTH || chars > LENGTH_MAX) {
            throw Refusal.badRequest("length must be from " + LENGTH + " to " + LENGTH_MAX);
        }
        length = chars;
    }

    /** From now on ids have this prefix, unless they are given a {@link #name}. */
    void rename(String prefix) {
        otherPrefix = prefix;
    }

    boolean isRenamed() {
        return otherPrefix != null;
    }

    void name(int handle, String id) {
        names.put(handle, id);
        named.put(id, handle);
    }

    String id(int handle) {
        String prefix = otherPrefix;
        if (prefix == null) {
            return ownId(handle);
        }
        String name = names.get(handle);
        return name == null ? prefix + digits(handle) : name;
    }

    String digits(int handle) {
        return ownId(handle).substring(PREFIX.length());
    }

    private String ownId(int handle) {
        long number = HashCommon.mix(salt ^ log.serialOf(handle));
        long check = HashCommon.murmurHash3(number);
        byte[] id = Arrays.copyOf(PREFIX.getBytes(US_ASCII), length);
        Arrays.fill(id, LENGTH, id.length, (byte) 'x');
        writeDigits(id, PREFIX.length(), NUMBER_END, number);
        writeDigits(id, NUMBER_END, LENGTH, check);
        return new String(id, US_ASCII);
    }

    /** Returns 0 unless the id is one of this gateway's. */
    int handle(String id) {
        String prefix = otherPrefix;
        if (prefix == null) {
            return ownHandle(id);
        }
        return id.startsWith(prefix) && !named.containsKey(id)
                ? ownHandle(PREFIX + id.substring(prefix.length()))
                : named.getOrDefault(id, 0);
    }

    private int ownHandle(String id) {
        if (id.length() != length) {
            return 0;
        }
        long number = 0;
        for (int i = NUMBER_END - 1; i >= PREFIX.length(); i--) {
            number = number * BASE + DIGITS.indexOf(id.charAt(i));
        }
        int handle = (int) (HashCommon.invMix(number) ^ salt);
        return ownId(handle).equals(id) ? handle : 0;
    }

    void saveNames(DataOutput out) throws IOException {
        out.writeInt(names.size());
        for (var name : names.entrySet()) {
            out.writeInt(name.getKey());
            out.writeUTF(name.getValue());
        }
    }

    void loadNames(DataInput in) throws IOException {
        for (int left = in.readInt(); left > 0; left--) {
            name(in.readInt(), in.readUTF());
        }
    }

    private static void writeDigits(byte[] id, int from, int to, long value) {
        for (int i = from; i < to; i++) {
            id[i] = (byte) DIGITS.charAt((int) Long.remainderUnsigned(value, BASE));
            value = Long.divideUnsigned(value, BASE);
        }
    }
}
