package pay.tessaly.money.journal;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;

/**
 * The hash chain over a journal. A seal is the SHA-256 of the seal before it and of a block of entries. The head is
 * the seal that the open block would get now, so it covers every entry.
 */
final class Chain implements Encodable {
    static final int HASH_BYTES = 32;
    private static final int BLOCK_BYTES = 16 << 10;

    private final MessageDigest sha256 = sha256();

    /** The last seal, at first zeros, and then the entries since. */
    private final Encoder block = new Encoder().raw(new byte[HASH_BYTES], 0, HASH_BYTES);

    private long entries;

    /** Returns the entry's binary form, good until the next call, so that it is encoded only once. */
    Encodable add(Encodable entry) {
        int start = block.size();
        entry.write(block);
        entries++;
        return out -> out.raw(block.array(), start, block.size() - start);
    }

    boolean isFull() {
        return block.size() >= BLOCK_BYTES;
    }

    byte[] seal() {
        byte[] seal = head();
        block.clear().raw(seal, 0, HASH_BYTES);
        return seal;
    }

    byte[] head() {
        sha256.update(block.array(), 0, block.size());
        return sha256.digest();
    }

    long entries() {
        return entries;
    }

    @Override
    public void write(Encoder out) {
        out.number(entries).bytes(block);
    }

    void load(Decoder in) {
        entries = in.number();
        byte[] open = in.bytes();
        block.clear().raw(open, 0, open.length);
    }

    private static MessageDigest sha256() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException impossible) {
            throw new IllegalStateException("every JDK has SHA-256", impossible);
        }
    }
}
