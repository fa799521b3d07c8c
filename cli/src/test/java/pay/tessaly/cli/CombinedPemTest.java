package pay.tessaly.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPairGenerator;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import pay.tessaly.cli.local.Authority;
import pay.tessaly.http.Trust;

class CombinedPemTest {
    @Test
    void aCertificateIsReadBesideAnRsaKey(@TempDir Path folder) throws Exception {
        String certificate = Files.readString(new Authority(folder).certificateFile());
        byte[] secret = KeyPairGenerator.getInstance("RSA")
                .generateKeyPair()
                .getPrivate()
                .getEncoded();
        String key = "-----BEGIN PRIVATE KEY-----\n%s\n-----END PRIVATE KEY-----\n"
                .formatted(Base64.getMimeEncoder().encodeToString(secret));

        for (String both : List.of(certificate + key, key + certificate)) {
            assertThat(Trust.certificates(Files.writeString(folder.resolve("both.pem"), both)))
                    .hasSize(1);
        }
    }
}
