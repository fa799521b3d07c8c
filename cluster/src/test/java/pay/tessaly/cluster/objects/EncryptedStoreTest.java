package pay.tessaly.cluster.objects;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import pay.tessaly.cluster.host.ObjectStore;
import pay.tessaly.cluster.host.StoreException;
import pay.tessaly.cluster.host.StoreException.Kind;
import pay.tessaly.cluster.io.FolderStore;

class EncryptedStoreTest {
    private static final ArchiveKey KEY = new ArchiveKey("the right secret", "TPAY_CLUSTER_SECRET");

    /** Three blocks, which compress to little. */
    private static final byte[] TOKENS = "tok_visa ".repeat(20_000).getBytes(ISO_8859_1);

    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 65_535, 65_536, 65_537, 5_000_000})
    void returnsWhatWasWritten(int length) {
        byte[] content = new byte[length];
        new Random(length).nextBytes(content);
        store(KEY).put("a/b", content).join();
        assertThat(store(KEY).get("a/b").join().orElseThrow()).isEqualTo(content);
    }

    @ParameterizedTest
    @CsvSource({"0, 1", "65535, 2", "65536, 65536", "70000, 200000", "299999, 1", "299000, 5000", "400000, 10"})
    void returnsARange(int from, int length) {
        byte[] content = new byte[300_000];
        new Random(from).nextBytes(content);
        store(KEY).put("a", content).join();

        assertThat(store(KEY).get("a", from, length).join().orElseThrow())
                .isEqualTo(Arrays.copyOfRange(
                        content, Math.min(from, content.length), Math.min(from + length, content.length)));
        assertThat(store(KEY).get("b", from, length).join()).isEmpty();
    }

    @Test
    void storesLessAndNothingInTheClear() throws IOException {
        store(KEY).putIfAbsent("a", TOKENS).join();
        assertThat(Files.readString(folder.resolve("a"), ISO_8859_1))
                .hasSizeLessThan(TOKENS.length / 100)
                .doesNotContain("tok_visa");
    }

    @Test
    void namesTheVariableOfAWrongKey() {
        store(KEY).put("a", TOKENS).join();
        StoreException failure = failureOfReading(new ArchiveKey("another secret", "TPAY_ARCHIVE_KEY"), "a");
        assertThat(failure.kind()).isEqualTo(Kind.UNREADABLE);
        assertThat(failure).hasMessageContaining("another key than this TPAY_ARCHIVE_KEY");
    }

    @Test
    void butANewlineAtTheEndMakesNoOtherKey() {
        store(new ArchiveKey("the right secret\n", "TPAY_ARCHIVE_KEY"))
                .put("a", TOKENS)
                .join();
        assertThat(store(KEY).get("a").join()).hasValue(TOKENS);
    }

    @Test
    void callsEveryChangedByteAndEveryOtherLengthDamage() throws IOException {
        byte[] stored = Envelope.wrap(KEY, "a", TOKENS);
        for (int at = 0; at < stored.length; at++) {
            byte[] changed = stored.clone();
            changed[at] ^= 0x40;
            assertDamaged("a", changed);
            assertDamaged("a", Arrays.copyOf(stored, at));
        }
        assertDamaged("a", Arrays.copyOf(stored, stored.length + 1));
    }

    @Test
    void takesNoObjectForAnother() throws IOException {
        assertDamaged("b", Envelope.wrap(KEY, "a", TOKENS));
    }

    private void assertDamaged(String name, byte[] stored) throws IOException {
        Files.write(folder.resolve(name), stored);
        assertThat(failureOfReading(KEY, name).kind()).isEqualTo(Kind.DAMAGED);
    }

    private StoreException failureOfReading(ArchiveKey key, String name) {
        return StoreException.behind(catchThrowable(() -> store(key).get(name).join()));
    }

    private ObjectStore store(ArchiveKey key) {
        return new EncryptedStore(new FolderStore(folder), key, Runnable::run);
    }
}
