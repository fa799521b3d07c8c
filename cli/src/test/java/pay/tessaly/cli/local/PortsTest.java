package pay.tessaly.cli.local;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PortsTest {
    @Test
    void aBlockThatNobodyListensOnYetIsNotChosenAgain() {
        Ports chosen = Ports.usual(3);

        assertThat(Ports.usual(3).nodeUrls()).doesNotContainAnyElementsOf(chosen.nodeUrls());
    }
}
