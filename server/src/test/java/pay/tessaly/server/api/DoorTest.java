package pay.tessaly.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DoorTest {
    private static final int SHARDS = 10;

    private final Queues queues = new Queues(2);
    private final Door door = new Door(queues, 0);
    private long nowMs;

    private int queueUntilShut(int shard) {
        int entered = 0;
        for (; entered < 10_000 && door.admits(shard, SHARDS, nowMs); entered++) {
            queues.entered(shard);
        }
        return entered;
    }

    private void saveOne(long tookMs) {
        queues.entered(9);
        queues.left(9, nowMs - tookMs, nowMs);
    }

    /** Returns how many get in. Each is saved at once. */
    private int offer(int perMs, int forMs) {
        int admitted = 0;
        for (long endMs = nowMs + forMs; nowMs < endMs; nowMs++) {
            for (int i = 0; i < perMs; i++) {
                admitted += door.admits(1, SHARDS, nowMs) ? 1 : 0;
            }
        }
        return admitted;
    }

    @Test
    void aBurstIsLetInWhileSavingIsQuick() {
        saveOne(100);
        assertThat(queueUntilShut(1)).isEqualTo(10_000);
    }

    @Test
    void afterASlowWriteEachShardTakesOneForEachThatLeaves() {
        saveOne(101);
        assertThat(queueUntilShut(1)).isEqualTo(50);
        queues.left(1, nowMs, nowMs);
        assertThat(queueUntilShut(1)).isEqualTo(1);
        assertThat(queueUntilShut(2)).isEqualTo(50);
    }

    @Test
    void afterASlowWriteSteadyTrafficGetsInAndASurgeDoesNot() {
        offer(4, 20_000);
        saveOne(101);
        assertThat(offer(4, 1000)).isEqualTo(4000);
        assertThat(offer(40, 1000)).isBetween(5000, 8000);
    }

    @Test
    void itOpensOnceSavingHasBeenQuickForAWhile() {
        saveOne(101);
        assertThat(offer(40, 5000)).isLessThan(15_000);
        assertThat(offer(40, 1000)).isEqualTo(40_000);
    }
}
