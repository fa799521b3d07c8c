package pay.tessaly.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.Test;

class VersionChoiceTest {
    private final VersionChoice version = new VersionChoice(Protocol.NEGOTIATED);

    @Test
    void oneDroppedConnectionCostsAServerWithHttp2OnlyOneOfHttp1() {
        version.heard(true);
        version.refused(true);
        assertThat(version.isInDoubt()).isTrue();
        assertThat(nextSpeaksHttp2()).isFalse();
        version.heard(false);
        assertThat(nextSpeaksHttp2()).isTrue();
        version.heard(true);
        assertThat(version.isInDoubt()).isFalse();
    }

    @Test
    void aServerThatHasLostHttp2GetsHttp1() {
        version.heard(true);
        for (int proofs = 0; proofs < 16; proofs++) {
            assertThat(nextSpeaksHttp2()).isTrue();
            version.refused(true);
            assertThat(nextSpeaksHttp2()).isFalse();
            version.heard(false);
        }
        version.refused(true);
        assertThat(version.isInDoubt()).isFalse();
        assertThat(nextSpeaksHttp2() || nextSpeaksHttp2()).isFalse();
    }

    @Test
    void aServerThatIgnoresHttp2GetsOneConnectionOfHttp1AfterThreeSilences() {
        version.heard(true);
        for (int silences = 0; silences < 3; silences++) {
            assertThat(nextSpeaksHttp2()).isTrue();
            version.silentInHttp2();
        }

        assertThat(nextSpeaksHttp2()).isFalse();
        version.heard(false);
        assertThat(version.isInDoubt()).isTrue();
        assertThat(nextSpeaksHttp2()).isTrue();
    }

    private boolean nextSpeaksHttp2() {
        return version.speaksHttp2(new EmbeddedChannel());
    }
}
