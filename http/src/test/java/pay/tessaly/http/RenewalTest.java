package pay.tessaly.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.KeyStore;
import java.time.Instant;
import java.util.Base64;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class RenewalTest {
    @TempDir
    private Path root;

    @ParameterizedTest
    @ValueSource(strings = {"EC", "RSA"})
    void aCertificateWithAnotherKeyIsNotLoaded(String algorithm) throws Exception {
        var identity = new Identity(issue("used", algorithm, "-1d"));
        Path renewed = issue("renewed", algorithm, "-1H");
        copy(renewed, identity, Identity.CERTIFICATE);
        assertThatThrownBy(identity::forHttp).hasMessageContaining("tls.key is not the key of tls.crt");

        copy(renewed, identity, Identity.KEY);
        assertThat(identity.forHttp().expiry()).isEqualTo(expiry(renewed));
    }

    @Test
    void aCertificateIsLoadedOnceItIsValid() throws Exception {
        var identity = new Identity(issue("used", "EC", "-1d"));
        ReloadingSslContext context = identity.forHttp();
        Path renewed = issue("renewed", "EC", "+5S");
        copy(renewed, identity, Identity.KEY);
        copy(renewed, identity, Identity.CERTIFICATE);
        for (int left = 300; left > 0 && !context.expiry().equals(expiry(renewed)); left--) {
            Thread.sleep(100);
        }
        assertThat(context.expiry()).isEqualTo(expiry(renewed));
    }

    private static Instant expiry(Path folder) {
        return Trust.certificates(folder.resolve(Identity.CERTIFICATE))
                .getFirst()
                .getNotAfter()
                .toInstant();
    }

    private static void copy(Path from, Identity to, String name) throws IOException {
        Files.copy(from.resolve(name), to.folder().resolve(name), StandardCopyOption.REPLACE_EXISTING);
    }

    private Path issue(String name, String algorithm, String start) throws Exception {
        Path folder = Files.createDirectory(root.resolve(name));
        KeyStore store = SelfSigned.make(folder.resolve("keys.p12"), algorithm, start);
        String alias = store.aliases().nextElement();
        writePem(
                folder.resolve(Identity.CERTIFICATE),
                "CERTIFICATE",
                store.getCertificate(alias).getEncoded());
        writePem(
                folder.resolve(Identity.KEY),
                "PRIVATE KEY",
                store.getKey(alias, "secret".toCharArray()).getEncoded());
        return folder;
    }

    private static void writePem(Path file, String label, byte[] bytes) throws IOException {
        String text = Base64.getMimeEncoder().encodeToString(bytes);
        Files.writeString(file, "-----BEGIN " + label + "-----\n" + text + "\n-----END " + label + "-----\n");
    }
}
