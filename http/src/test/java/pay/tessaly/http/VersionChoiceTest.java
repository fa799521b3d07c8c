package pay.tessaly.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class VersionChoiceTest {
    private final VersionChoice version = new VersionChoice(Protocol.NEGOTIATED);

    @Test
    void oneDroppedConnectionCostsAServerWithHttp2OnlyOneOfHttp1() {
        version.heard(true, System.nanoTime());
        version.refused(true);
        assertThat(version.isInDoubt()).isTrue();
        assertThat(nextSpeaksHttp2()).isFalse();
        version.heard(false, System.nanoTime());
        assertThat(nextSpeaksHttp2()).isTrue();
        version.heard(true, System.nanoTime());
        assertThat(version.isInDoubt()).isFalse();
    }

    @Test
    void aServerThatHasLostHttp2GetsHttp1() {
        version.heard(true, System.nanoTime());
        for (int proofs = 0; proofs < 16; proofs++) {
            assertThat(nextSpeaksHttp2()).isTrue();
            version.refused(true);
            assertThat(nextSpeaksHttp2()).isFalse();
            version.heard(false, System.nanoTime());
        }
        version.refused(true);
        assertThat(version.isInDoubt()).isFalse();
        assertThat(nextSpeaksHttp2() || nextSpeaksHttp2()).isFalse();
    }

    @Test
    void aServerThatIgnoresHttp2GetsOneConnectionOfHttp1AfterThreeSilences() {
        version.heard(true, System.nanoTime());
        for (int silences = 0; silences < 3; silences++) {
            assertThat(nextSpeaksHttp2()).isTrue();
            version.silentInHttp2(System.nanoTime());
        }

        assertThat(nextSpeaksHttp2()).isFalse();
        version.heard(false, System.nanoTime());
        assertThat(version.isInDoubt()).isTrue();
        assertThat(nextSpeaksHttp2()).isTrue();
    }

    @Test
    void connectionsThatAreSilentTogetherMeetOneSilence() {
        version.heard(true, System.nanoTime());
        long connectedNs = System.nanoTime();
        for (int connections = 0; connections < 20; connections++) {
            version.silentInHttp2(connectedNs);
        }

        assertThat(nextSpeaksHttp2()).isTrue();
    }

    @Test
    void answersThatWaitedOutAStallDoNotShowAnIdleServer() {
        version.heard(true, System.nanoTime());
        for (int silences = 0; silences < 4; silences++) {
            version.silentInHttp2(System.nanoTime());
        }
        nextSpeaksHttp2();
        version.heard(false, System.nanoTime() - TimeUnit.SECONDS.toNanos(4));
        version.heard(false, System.nanoTime() - TimeUnit.SECONDS.toNanos(2));

        assertThat(version.isInDoubt()).isTrue();
    }

    private boolean nextSpeaksHttp2() {
        return version.speaksHttp2(new EmbeddedChannel());
    }
}
