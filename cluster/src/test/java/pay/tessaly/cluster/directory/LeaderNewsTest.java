package pay.tessaly.cluster.directory;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import pay.tessaly.base.Decoder;

class LeaderNewsTest {
    private final LeaderNews news = new LeaderNews();
    private final int[] leaders = new int[2000];

    private HeartbeatAnswer.Leading publish(int shard, int leader) {
        leaders[shard] = leader;
        HeartbeatAnswer.Leading leading = HeartbeatAnswer.Leading.of(leaders);
        news.publish(leading);
        return leading;
    }

    private HeartbeatAnswer answer(long digest) {
        return HeartbeatAnswer.read(new Decoder(news.since(digest)));
    }

    @Test
    void aNodeGetsOnlyWhatHasChangedSinceItsList() {
        HeartbeatAnswer.Leading first = publish(0, 1);
        publish(7, -1);
        HeartbeatAnswer.Leading last = publish(1999, 2);
        assertThat(news.since(first.digest())).hasSizeLessThan(30);
        assertThat(answer(first.digest())).isInstanceOfSatisfying(HeartbeatAnswer.NewLeaders.class, changes -> {
            assertThat(changes.digest()).isEqualTo(last.digest());
            assertThat(changes.applyTo(first.replicaIds())).isEqualTo(last.replicaIds());
        });
        assertThat(answer(last.digest())).isEqualTo(new HeartbeatAnswer.NoNews());
    }

    @Test
    void aNodeWithAnUnknownListGetsTheWhole() {
        publish(0, 1);
        HeartbeatAnswer.Leading last = publish(1, 1);
        assertThat(answer(0)).isEqualTo(last);
    }
}
