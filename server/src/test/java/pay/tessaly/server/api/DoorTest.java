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

    /** Fills a queue that the offers don't go to, until a checkout is refused. */
    private void overload() {
        saveOne(101);
        assertThat(queueUntilShut(2)).isLessThan(10_000);
        nowMs++;
    }

    /** Returns how many get in. Each is saved at once. */
    private int offer(int perMs, int forMs) {
        return offer(perMs, forMs, () -> {});
    }

    private int offerUnsaved(int perMs, int forMs) {
        return offer(perMs, forMs, () -> queues.entered(1));
    }

    private int offer(int perMs, int forMs, Runnable onAdmitted) {
        int admitted = 0;
        for (long endMs = nowMs + forMs; nowMs < endMs; nowMs++) {
            for (int i = 0; i < perMs; i++) {
                if (door.admits(1, SHARDS, nowMs)) {
                    admitted++;
                    onAdmitted.run();
                }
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
        int room = 50;
        int overfill = room / 20;
        assertThat(queueUntilShut(1)).isEqualTo(room + overfill);
        for (int i = 0; i <= overfill; i++) {
            queues.left(1, nowMs, nowMs);
        }
        assertThat(queueUntilShut(1)).isEqualTo(1);
        assertThat(queueUntilShut(2)).isEqualTo(room + overfill);
    }

    @Test
    void clientsMayComeOverAtOnceWhileTheQueuesHaveRoom() {
        offer(4, 20_000);
        saveOne(400);
        assertThat(offer(8, 4000)).isEqualTo(32_000);
    }

    @Test
    void afterOverloadSteadyTrafficGetsInAndASurgeDoesNot() {
        offer(4, 20_000);
        overload();
        assertThat(offer(4, 3900)).isEqualTo(15_600);
        assertThat(offer(40, 1000)).isBetween(5000, 8500);
    }

    @Test
    void aVerySlowWriteStopsASurgeThoughNoQueueIsFull() {
        offer(4, 20_000);
        saveOne(401);
        assertThat(offer(4, 4000)).isEqualTo(16_000);
        assertThat(offer(40, 1000)).isBetween(5000, 8500);
    }

    @Test
    void afterAFailoverTheLostNodesClientsGetInAndThenNoSurgeDoes() {
        offer(3, 20_000);
        overload();
        door.expectNewClients();
        for (int second = 0; second < 10; second++) {
            saveOne(1000);
            assertThat(offer(5, 1000)).isEqualTo(5000);
        }
        assertThat(offer(40, 1000)).isBetween(6250, 10_500);
    }

    @Test
    void aVerySlowWriteIsForgotten() {
        offer(4, 20_000);
        saveOne(401);
        offer(4, 5000);
        saveOne(101);
        assertThat(offer(40, 1000)).isEqualTo(40_000);
    }

    @Test
    void overfillsDoNotRaiseWhatCountsAsUsual() {
        offer(4, 20_000);
        overload();
        int burst = 2000;
        assertThat(offer(40, 100)).isBetween(burst, burst + 600);
    }

    @Test
    void aSurgeAtALaneThatHasHardlyBeenUsedGetsOnlyItsFirstAllowance() {
        offer(1, 1);
        nowMs += 20_000;
        overload();
        assertThat(offer(40, 1000)).isBetween(20_000, 26_000);
        assertThat(offer(40, 1000)).isLessThan(10_000);
    }

    @Test
    void aNodeThatHasJustStartedKeepsTheTrafficThatItIsGivenAndThenTakesNoSurge() {
        offer(1, 1);
        nowMs = 60_000;
        for (int second = 0; second < 15; second++) {
            overload();
            assertThat(offer(4, 1000)).isEqualTo(4000);
        }
        assertThat(offer(40, 1000)).isBetween(5000, 8500);
    }

    @Test
    void aStallMayOverfillAQueueWithWhatUsuallyArrivesInOneButOverloadMayNot() {
        offer(4, 20_000);
        saveOne(101);
        assertThat(offerUnsaved(4, 500)).isEqualTo(2000);
        assertThat(offerUnsaved(4, 500)).isLessThan(500);
        assertThat(offerUnsaved(4, 500)).isZero();
    }

    @Test
    void overloadLastsWhileTheSurgeIsRefusedAndEndsSoonAfter() {
        offer(4, 20_000);
        overload();
        for (int second = 0; second < 10; second++) {
            saveOne(101);
            assertThat(offer(40, 1000)).isLessThan(15_000);
        }
        offer(4, 5000);
        saveOne(101);
        assertThat(offer(40, 1000)).isEqualTo(40_000);
    }

    @Test
    void itOpensOnceSavingHasBeenQuickForAWhile() {
        offer(1, 30_000);
        overload();
        assertThat(offer(40, 5000)).isLessThan(15_000);
        assertThat(offer(40, 1000)).isEqualTo(40_000);
    }
}
