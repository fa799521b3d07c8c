package pay.tessaly.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.security.KeyStore;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class RenewalTest {
    private static final String OWN_ADDRESS = "san=ip:127.0.0.1";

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
    void anRsaPssKeyIsRefusedByName() throws Exception {
        var identity = new Identity(issue("used", "RSASSA-PSS", "-1d"));
        assertThatThrownBy(identity::forHttp).hasMessageContaining("get one for a plain RSA or an EC key");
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

    @Test
    void aCertificateOfAnotherAuthorityIsLoadedOnlyWithThatAuthority() throws Exception {
        Path used = issueForPeers("used", "-1d", OWN_ADDRESS);
        Path renewed = issueForPeers("renewed", "-1H", OWN_ADDRESS);
        Instant before = expiry(used);
        var identity = new Identity(used, "127.0.0.1");
        List<ReloadingSslContext> contexts = contexts(identity);

        copy(renewed, identity, Identity.KEY);
        copy(renewed, identity, Identity.CERTIFICATE);
        assertThat(reloaded(contexts)).containsOnly(before);
        assertThatThrownBy(identity::forAcceptingPeers).hasMessageContaining("this ca.crt would turn it away");
        assertThat(new Identity(used).forHttp().expiry()).isEqualTo(expiry(renewed));

        copy(renewed, identity, Identity.AUTHORITY);
        assertThat(reloaded(contexts)).containsOnly(expiry(renewed));
    }

    @Test
    void anAuthorityIsChangedInStepsByTrustingBoth() throws Exception {
        Path used = issueForPeers("used", "-1d", OWN_ADDRESS);
        Path renewed = issueForPeers("renewed", "-1H", OWN_ADDRESS);
        var identity = new Identity(used, "127.0.0.1");
        List<ReloadingSslContext> contexts = contexts(identity);

        Files.write(
                used.resolve(Identity.AUTHORITY),
                Files.readAllBytes(renewed.resolve(Identity.AUTHORITY)),
                StandardOpenOption.APPEND);
        assertThat(reloaded(contexts)).containsOnly(expiry(used));
        copy(renewed, identity, Identity.KEY);
        copy(renewed, identity, Identity.CERTIFICATE);
        assertThat(reloaded(contexts)).containsOnly(expiry(renewed));
    }

    @ParameterizedTest
    @CsvSource({
        "127.0.0.1, san=ip:127.0.0.1, san=ip:127.0.0.2, false",
        "::1, san=ip:::1, san=ip:0:0:0:0:0:0:0:1, true",
        "n1.pay.test, san=dns:n1.pay.test, san=dns:n2.pay.test, false",
        "n1.pay.test, san=dns:n1.pay.test, san=dns:*.PAY.test, true",
        "n1.pay.test, san=dns:n1.pay.test, san=dns:*.test, false",
        "renewed, san=dns:renewed, san=ip:127.0.0.1, true",
        "127.0.0.1, san=dns:shop.test, san=dns:shop.test, true"
    })
    void aRenewalIsLoadedUnlessPeersWouldBeginToTurnItAway(String host, String was, String is, boolean isLoaded)
            throws Exception {
        Path used = issueForPeers("used", "-1d", was);
        Path renewed = issueForPeers("renewed", "-1H", is);
        Instant before = expiry(used);
        var identity = new Identity(used, host);
        List<ReloadingSslContext> contexts = contexts(identity);
        for (String name : List.of(Identity.KEY, Identity.CERTIFICATE, Identity.AUTHORITY)) {
            copy(renewed, identity, name);
        }
        assertThat(reloaded(contexts)).containsOnly(isLoaded ? expiry(renewed) : before);
    }

    private static List<ReloadingSslContext> contexts(Identity identity) {
        return List.of(identity.forHttp(), identity.forAcceptingPeers(), identity.forDiallingPeers());
    }

    private static List<Instant> reloaded(List<ReloadingSslContext> contexts) {
        contexts.forEach(ReloadingSslContext::reloadIfChanged);
        return contexts.stream().map(ReloadingSslContext::expiry).toList();
    }

    /** It is its own authority. Its files are dated back, so that a copy over them counts as a change. */
    private Path issueForPeers(String name, String start, String extension) throws Exception {
        Path folder = Files.createDirectory(root.resolve(name));
        String naming = "-dname CN=" + name + " -ext " + extension;
        write(SelfSigned.make(folder.resolve("keys.p12"), "EC", start, naming), folder);
        Files.copy(folder.resolve(Identity.CERTIFICATE), folder.resolve(Identity.AUTHORITY));
        for (String file : List.of(Identity.KEY, Identity.CERTIFICATE, Identity.AUTHORITY)) {
            Files.setLastModifiedTime(folder.resolve(file), FileTime.fromMillis(1000));
        }
        return folder;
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
        write(SelfSigned.make(folder.resolve("keys.p12"), algorithm, start), folder);
        return folder;
    }

    private static void write(KeyStore store, Path folder) throws Exception {
        String alias = store.aliases().nextElement();
        writePem(
                folder.resolve(Identity.CERTIFICATE),
                "CERTIFICATE",
                store.getCertificate(alias).getEncoded());
        writePem(
                folder.resolve(Identity.KEY),
                "PRIVATE KEY",
                store.getKey(alias, "secret".toCharArray()).getEncoded());
    }

    private static void writePem(Path file, String label, byte[] bytes) throws IOException {
        String text = Base64.getMimeEncoder().encodeToString(bytes);
        Files.writeString(file, "-----BEGIN " + label + "-----\n" + text + "\n-----END " + label + "-----\n");
    }
}
