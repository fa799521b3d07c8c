package pay.tessaly.cluster.replica;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JointStartTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFollowerLeavesTheLeadersToItsPeersOnlyIfTheyAreWarm(boolean arePeersCold) {
        WarmUp warmUp = new WarmUp();
        warmUp.begin(0);
        if (arePeersCold) {
            warmUp.onJointStart();
        }
        warmUp.onCommitted(10 << 20, false);
        warmUp.update(false, 1000);

        assertThat(warmUp.holdsBack()).isEqualTo(!arePeersCold);
        assertThat(warmUp.isUnderWay()).isEqualTo(!arePeersCold);
    }
}
