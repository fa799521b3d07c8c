package pay.tessaly.cluster.objects;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.zip.CRC32C;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.SecretKey;
import javax.crypto.spec.GCMParameterSpec;
import pay.tessaly.cluster.host.StoreException;
import pay.tessaly.cluster.host.StoreException.Kind;

/**
 * An object's stored form. Its header is the form's number, the key's id, a salt, the content's length and a checksum of
 * those. Each 64 KiB of the content are a block, compressed and encrypted by itself. A table of their stored lengths comes before them. A
 * block's tag covers the header and the block's number, so no block can be changed, moved or left out.
 */
final class Envelope {
    private static final int FORM = 1;
    private static final int SALT_BYTES = 24;
    private static final int HEADER_BYTES = Integer.BYTES + Long.BYTES + SALT_BYTES + 2 * Integer.BYTES;
    private static final int BLOCK_BYTES = 64 << 10;
    private static final int NONCE_BYTES = 12;
    private static final int TAG_BYTES = 16;
    private static final int ZSTD_LEVEL = 1;
    private static final SecureRandom RANDOM = new SecureRandom();

    private Envelope() {}

    static byte[] wrap(ArchiveKey key, String name, byte[] content) {
        byte[] salt = new byte[SALT_BYTES];
        RANDOM.nextBytes(salt);
        ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
        header.putInt(FORM).putLong(key.id()).put(salt).putInt(content.length).putInt(checksum(header.array()));
        var out = new ByteArrayOutputStream(HEADER_BYTES + content.length / 2);
        ByteBuffer head = ByteBuffer.allocate(headBytes(content.length)).put(header.array());
        out.writeBytes(head.array());
        byte[] packed = new byte[(int) Zstd.compressBound(Math.min(content.length, BLOCK_BYTES))];
        try (ZstdCompressCtx zstd = new ZstdCompressCtx().setLevel(ZSTD_LEVEL)) {
            Blocks blocks = new Blocks(Cipher.ENCRYPT_MODE, key.forObject(name, salt), header.array(), 0);
            int from = 0;
            do {
                int length = Math.min(content.length - from, BLOCK_BYTES);
                byte[] block =
                        blocks.next(packed, 0, zstd.compressByteArray(packed, 0, packed.length, content, from, length));
                head.putInt(block.length);
                out.writeBytes(block);
                from += length;
            } while (from < content.length);
        } catch (GeneralSecurityException impossible) {
            throw new IllegalStateException(impossible);
        }
        return ByteBuffer.wrap(out.toByteArray()).put(head.array()).array();
    }

    static byte[] unwrap(ArchiveKey key, String name, byte[] stored) {
        Range whole = new Range(key, name, stored, 0, Integer.MAX_VALUE);
        return whole.unwrap(stored, whole.storedFrom());
    }

    /** So many first bytes of an object say where its content lies, as far as this offset. */
    static int headBytes(int contentUpTo) {
        return HEADER_BYTES + Integer.BYTES * blocksFor(contentUpTo);
    }

    private static int blocksFor(int contentBytes) {
        return Math.max(1, Math.ceilDiv(contentBytes, BLOCK_BYTES));
    }

    /** The blocks that have a range of an object's content. */
    static final class Range {
        private final String name;
        private final SecretKey objectKey;
        private final byte[] header;
        private final int contentBytes;
        private final int start;
        private final int end;
        private final int firstBlock;

        /** Where in the object each of its blocks starts, and where the last one ends. */
        private final int[] bounds;

        /** @param head the object's {@linkplain #headBytes first bytes} */
        Range(ArchiveKey key, String name, byte[] head, int from, int length) {
            ByteBuffer in = ByteBuffer.wrap(head);
            if (head.length < HEADER_BYTES || in.getInt(HEADER_BYTES - Integer.BYTES) != checksum(head)) {
                throw damaged(name);
            }
            if (in.getInt() != FORM) {
                throw new StoreException(Kind.UNREADABLE, "the object " + name + " was written by a later release");
            }
            ArchiveKey writers = key.withId(in.getLong())
                    .orElseThrow(() -> new StoreException(
                            Kind.UNREADABLE,
                            "the object " + name + " is encrypted under another key than this " + key.source()
                                    + ": use the " + ArchiveKey.VARIABLE
                                    + " of the nodes that wrote it, or their TPAY_CLUSTER_SECRET if they had none"));

            byte[] salt = new byte[SALT_BYTES];
            this.name = name;
            contentBytes = in.get(salt).getInt();
            objectKey = writers.forObject(name, salt);
            header = Arrays.copyOf(head, HEADER_BYTES);
            start = Math.min(from, contentBytes);
            end = start + Math.min(length, contentBytes - start);
            firstBlock = Math.min(start / BLOCK_BYTES, blocksFor(end) - 1);
            int[] all = new int[blocksFor(end) + 1];
            all[0] = headBytes(contentBytes);
            in.position(HEADER_BYTES);
            for (int block = 1; block < all.length; block++) {
                int storedBytes = in.remaining() < Integer.BYTES ? 0 : in.getInt();
                if (storedBytes < TAG_BYTES || storedBytes > 2 * BLOCK_BYTES) {
                    throw damaged(name);
                }
                all[block] = all[block - 1] + storedBytes;
            }
            bounds = Arrays.copyOfRange(all, firstBlock, all.length);
        }

        int storedFrom() {
            return bounds[0];
        }

        int storedBytes() {
            return bounds[bounds.length - 1] - bounds[0];
        }

        /** @param offset from where these bytes are its blocks, and nothing else */
        byte[] unwrap(byte[] stored, int offset) {
            if (stored.length - offset != storedBytes()) {
                throw damaged(name);
            }
            int skipped = firstBlock * BLOCK_BYTES;
            byte[] content = new byte[Math.min(contentBytes - skipped, (bounds.length - 1) * BLOCK_BYTES)];
            try (ZstdDecompressCtx zstd = new ZstdDecompressCtx()) {
                Blocks blocks = new Blocks(Cipher.DECRYPT_MODE, objectKey, header, firstBlock);
                for (int block = 0, filled = 0; block < bounds.length - 1; block++) {
                    byte[] packed =
                            blocks.next(stored, offset + bounds[block] - bounds[0], bounds[block + 1] - bounds[block]);
                    filled += zstd.decompressByteArray(
                            content, filled, content.length - filled, packed, 0, packed.length);
                }
            } catch (AEADBadTagException _) {
                throw damaged(name);
            } catch (GeneralSecurityException impossible) {
                throw new IllegalStateException(impossible);
            }
            return end - start == content.length
                    ? content
                    : Arrays.copyOfRange(content, start - skipped, end - skipped);
        }
    }

    private static int checksum(byte[] header) {
        CRC32C crc = new CRC32C();
        crc.update(header, 0, HEADER_BYTES - Integer.BYTES);
        return (int) crc.getValue();
    }

    private static StoreException damaged(String name) {
        return new StoreException(Kind.DAMAGED, "the object " + name + " is damaged, or was stored under another name");
    }

    /** Encrypts or decrypts an object's blocks in their order. No other object has the key, so a count is a safe nonce. */
    private static final class Blocks {
        private final Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
        private final int mode;
        private final SecretKey key;
        private final byte[] header;
        private int number;

        Blocks(int mode, SecretKey key, byte[] header, int first) throws GeneralSecurityException {
            number = first;
            this.mode = mode;
            this.key = key;
            this.header = header;
        }

        byte[] next(byte[] bytes, int from, int length) throws GeneralSecurityException {
            byte[] nonce = ByteBuffer.allocate(NONCE_BYTES).putInt(number++).array();
            cipher.init(mode, key, new GCMParameterSpec(Byte.SIZE * TAG_BYTES, nonce));
            cipher.updateAAD(header);
            return cipher.doFinal(bytes, from, length);
        }
    }
}
