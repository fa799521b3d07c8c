package pay.tessaly.cluster.replica;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JointStartTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFollowerLeavesTheLeadersToItsPeersOnlyIfTheyAreWarm(boolean arePeersCold) {
        WarmUp warmUp = new WarmUp();
        warmUp.begin(0, true);
        if (arePeersCold) {
            warmUp.onJointStart();
        }
        warmUp.onCommitted(10 << 20, false);
        warmUp.update(false, 1000);

        assertThat(warmUp.holdsBack()).isEqualTo(!arePeersCold);
        assertThat(warmUp.isUnderWay()).isEqualTo(!arePeersCold);
    }

    @Test
    void aWarmUpWaitsOnlyWhileTheStartMayBeAJointOne() {
        WarmUp founding = new WarmUp();
        WarmUp alone = new WarmUp();
        WarmUp joint = new WarmUp();
        founding.begin(0, false);
        alone.begin(0, true);
        joint.begin(0, true);
        assertThat(founding.mustWait()).isFalse();
        assertThat(alone.mustWait()).isTrue();

        alone.onCommitted(100, false);
        joint.onJointStart();
        joint.onCommitted(100, false);
        joint.update(false, 9000);
        assertThat(alone.mustWait()).isFalse();
        assertThat(joint.mustWait()).isTrue();

        joint.update(false, 10_000);
        assertThat(joint.mustWait()).isFalse();
        assertThat(joint.isUnderWay()).isTrue();
    }
}
