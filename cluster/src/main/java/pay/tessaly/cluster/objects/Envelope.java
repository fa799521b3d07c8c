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
 * those. Then each 64 KiB of the content follow, compressed and encrypted by themselves, after their stored length. A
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
        out.writeBytes(header.array());
        byte[] packed = new byte[(int) Zstd.compressBound(Math.min(content.length, BLOCK_BYTES))];
        try (ZstdCompressCtx zstd = new ZstdCompressCtx().setLevel(ZSTD_LEVEL)) {
            Blocks blocks = new Blocks(Cipher.ENCRYPT_MODE, key.forObject(name, salt), header.array());
            int from = 0;
            do {
                int length = Math.min(content.length - from, BLOCK_BYTES);
                byte[] block =
                        blocks.next(packed, 0, zstd.compressByteArray(packed, 0, packed.length, content, from, length));
                out.writeBytes(
                        ByteBuffer.allocate(Integer.BYTES).putInt(block.length).array());
                out.writeBytes(block);
                from += length;
            } while (from < content.length);
        } catch (GeneralSecurityException impossible) {
            throw new IllegalStateException(impossible);
        }
        return out.toByteArray();
    }

    static byte[] unwrap(ArchiveKey key, String name, byte[] stored) {
        ByteBuffer in = ByteBuffer.wrap(stored);
        if (stored.length < HEADER_BYTES || in.getInt(HEADER_BYTES - Integer.BYTES) != checksum(stored)) {
            throw damaged(name);
        }
        if (in.getInt() != FORM) {
            throw new StoreException(Kind.UNREADABLE, "the object " + name + " was written by a later release");
        }
        if (in.getLong() != key.id()) {
            throw new StoreException(
                    Kind.UNREADABLE,
                    "the object " + name + " is encrypted under another key than this " + key.source()
                            + ": use the " + ArchiveKey.VARIABLE
                            + " of the nodes that wrote it, or their TPAY_CLUSTER_SECRET if they had none");
        }
        byte[] salt = new byte[SALT_BYTES];
        byte[] content = new byte[in.get(salt).getInt()];
        in.position(HEADER_BYTES);
        try (ZstdDecompressCtx zstd = new ZstdDecompressCtx()) {
            Blocks blocks =
                    new Blocks(Cipher.DECRYPT_MODE, key.forObject(name, salt), Arrays.copyOf(stored, HEADER_BYTES));
            int filled = 0;
            do {
                int length = in.remaining() < Integer.BYTES ? 0 : in.getInt();
                if (length < TAG_BYTES || length > in.remaining()) {
                    throw damaged(name);
                }
                byte[] packed = blocks.next(stored, in.position(), length);
                in.position(in.position() + length);
                filled += zstd.decompressByteArray(content, filled, content.length - filled, packed, 0, packed.length);
            } while (filled < content.length);
        } catch (AEADBadTagException _) {
            throw damaged(name);
        } catch (GeneralSecurityException impossible) {
            throw new IllegalStateException(impossible);
        }
        if (in.hasRemaining()) {
            throw damaged(name);
        }
        return content;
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

        Blocks(int mode, SecretKey key, byte[] header) throws GeneralSecurityException {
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
