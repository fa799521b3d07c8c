package pay.tessaly.engine.secret;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SealTest {
    @Test
    void aNewlineAtTheEndMakesNoOtherSecret() {
        assertThat(new Seal("secret").open(new Seal("secret\n").close("key"))).isEqualTo("key");
        assertThat(new Seal("secret\r\n").open(new Seal("secret").close("key"))).isEqualTo("key");
        assertThat(new Seal("secrets").open(new Seal("secret").close("key"))).isNull();
    }
}
