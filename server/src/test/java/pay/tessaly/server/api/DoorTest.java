package pay.tessaly.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DoorTest {
    private static final int SHARDS = 10;

    private final Door door = new Door(2);

    private int enterUntilShut(int shard, long nowMs) {
        int entered = 0;
        for (; entered < 10_000 && !door.isShut(shard, SHARDS, nowMs); entered++) {
            door.entered(shard);
        }
        return entered;
    }

    private void saveOne(long enteredMs, long nowMs) {
        door.entered(9);
        door.left(9, enteredMs, nowMs);
    }

    @Test
    void aBurstIsLetInWhileSavingIsQuick() {
        saveOne(0, 100);
        assertThat(enterUntilShut(1, 100)).isEqualTo(10_000);
    }

    @Test
    void whileSavingIsSlowEachShardTakesOneForEachThatLeaves() {
        saveOne(0, 101);
        assertThat(enterUntilShut(1, 101)).isEqualTo(100);
        door.left(1, 101, 110);
        assertThat(enterUntilShut(1, 110)).isEqualTo(1);
        assertThat(enterUntilShut(2, 110)).isEqualTo(100);
    }

    @Test
    void itOpensOnceSavingHasBeenQuickForAWhile() {
        saveOne(0, 101);
        enterUntilShut(1, 101);
        assertThat(door.isShut(1, SHARDS, 2100)).isTrue();
        assertThat(door.isShut(1, SHARDS, 2101)).isFalse();
    }
}
