package pay.tessaly.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.security.KeyStore;
import java.util.List;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.TrustManagerFactory;

/** Makes a key with a certificate for 127.0.0.1, under the password "secret". */
final class SelfSigned {
    /** A server's key, and a client's trust in it. */
    record Ends(KeyManagerFactory keys, TrustManagerFactory trust) {}

    private SelfSigned() {}

    static Ends ends(Path folder) throws Exception {
        KeyStore store = make(folder.resolve("keys.p12"), "EC", "+0S");
        var keys = KeyManagerFactory.getInstance("PKIX");
        keys.init(store, "secret".toCharArray());
        var trust = TrustManagerFactory.getInstance("PKIX");
        trust.init(store);
        return new Ends(keys, trust);
    }

    /** @param start when it becomes valid, as keytool's {@code -startdate} */
    static KeyStore make(Path file, String algorithm, String start) throws Exception {
        return make(file, algorithm, start, "-dname CN=test -ext san=ip:127.0.0.1");
    }

    /** @param naming keytool's options for its names and uses */
    static KeyStore make(Path file, String algorithm, String start, String naming) throws Exception {
        String keytool =
                Path.of(System.getProperty("java.home"), "bin", "keytool").toString();
        var command =
                new ProcessBuilder(keytool, "-keystore", file.toString(), "-keyalg", algorithm, "-startdate", start);
        String options = "-genkeypair -storepass secret " + naming;
        command.command().addAll(List.of(options.split(" ")));
        assertThat(command.start().waitFor()).isZero();
        return KeyStore.getInstance(file.toFile(), "secret".toCharArray());
    }
}
