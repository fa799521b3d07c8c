package pay.tessaly.money.journal;

import java.security.MessageDigest;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.Sha256;
import pay.tessaly.money.saga.Stored;

/**
 * The hash chain over a journal. A seal is the SHA-256 of the seal before it and of a block of entries. The head is
 * the seal that the open block would get now, so it covers every entry.
 */
final class Chain implements Encodable {
    static final int HASH_BYTES = 32;
    private static final int BLOCK_BYTES = 16 << 10;

    private final MessageDigest sha256 = Sha256.newDigest();

    /** The last seal, at first zeros, and then the entries since. */
    private final Encoder block = new Encoder().raw(new byte[HASH_BYTES], 0, HASH_BYTES);

    private long entries;

    /** Returns the record's value, good until the next call, so that it is encoded only once. Where its kind and key have a meaning, they are hashed too. */
    Encodable add(int kind, String key, Encodable entry) {
        if (kind != Stored.JOURNAL_ENTRY) {
            block.number(kind).text(key);
        }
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
}
