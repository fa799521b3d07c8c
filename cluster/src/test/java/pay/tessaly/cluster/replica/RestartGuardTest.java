package pay.tessaly.cluster.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import pay.tessaly.cluster.io.FileDisk;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.replica.RestartEvidence.Archive;
import pay.tessaly.cluster.replica.RestartEvidence.Move;
import pay.tessaly.cluster.replica.RestartEvidence.Setting;
import pay.tessaly.cluster.store.FolderState;
import pay.tessaly.cluster.store.LogPosition;
import pay.tessaly.cluster.store.Logs;
import pay.tessaly.cluster.store.QuorumMark;
import pay.tessaly.cluster.store.ShardLog;

class RestartGuardTest {
    private static final Report.Standing STARTING = Report.Standing.vouching(false);
    private static final long NONCE = 42;
    private static final int ASSIGNMENT = 3;

    private static final Setting FOUNDING = new Setting(false, false, Move.NONE, Archive.NONE, Set.of());
    private static final Setting MOVING_IN =
            new Setting(true, false, new Move(true, Shard.NO_REPLICA_ID, false), Archive.SYNCHRONOUS, Set.of());

    private static final class Alone implements RestartGuard.Sources {
        @Override
        public FolderState folder() {
            return FolderState.UNDOUBTED;
        }

        @Override
        public LogPosition archiveEnd() {
            return LogPosition.EMPTY;
        }

        @Override
        public boolean requirePause() {
            return true;
        }
    }

    @TempDir
    Path folder;

    private Setting setting = Setting.PLAIN;
    private ShardLog log;
    private RestartGuard guard;

    private void start(int entries, boolean intact) {
        log = Logs.of(new FileDisk(folder), entries);
        if (intact) {
            log.markFilled(ASSIGNMENT);
        }
        guard = new RestartGuard(log, NONCE, ASSIGNMENT, 3, new Alone());
    }

    private static LogPosition at(long index) {
        return new LogPosition(index == 0 ? 0 : 1, index);
    }

    private void hear(int replicaId, int term, long lastIndex, boolean damaged) {
        guard.onReport(
                replicaId, new Report(NONCE, term, at(lastIndex), damaged, STARTING, QuorumMark.ALL_IN), setting);
    }

    @Test
    void aLogThatWasCutShortIsDamagedUntilAPeersReachesAsFar() {
        log = Logs.cutShort(new FileDisk(folder), 3, ASSIGNMENT, at(8));
        guard = new RestartGuard(log, NONCE, ASSIGNMENT, 3, new Alone());
        hear(1, 1, 5, true);
        hear(2, 1, 7, false);
        assertThat(guard.isHalted()).isTrue();
        assertThat(guard.report(1, false, STARTING).damaged()).isTrue();

        hear(2, 1, 8, false);
        assertThat(guard.mayStart()).isTrue();
        assertThat(guard.report(1, false, STARTING).damaged()).isFalse();
        assertThat(guard.trusts(at(7))).isFalse();
    }

    @Test
    void startsOnlyOnFreshReportsOfBothPeersAndTakesTheirTerm() {
        start(5, true);
        hear(1, 7, 5, false);
        guard.onReport(2, new Report(NONCE - 1, 1, at(5), false, STARTING, QuorumMark.ALL_IN), setting);
        assertThat(guard.mayStart()).isFalse();

        guard.forget(1);
        hear(2, 3, 5, false);
        assertThat(guard.mayStart()).isFalse();

        hear(1, 7, 5, false);
        assertThat(guard.mayStart()).isTrue();
        assertThat(log.term()).isEqualTo(7);
    }

    @Test
    void trustsOnlyLogsAtTheFloorUntilItsOwnIsThere() {
        start(2, true);
        hear(1, 1, 9, false);
        hear(2, 1, 4, false);
        hear(1, 1, 20, false);
        assertThat(Stream.of(2, 8, 9).map(index -> guard.trusts(at(index)))).containsExactly(false, false, true);

        Logs.grow(log, 7);
        assertThat(guard.trusts(at(2))).isTrue();
    }

    @Test
    void anUncommittedEntryThatWasWipedIsNotWaitedFor() {
        start(14, true);
        hear(1, 1, 14, false);
        hear(2, 1, 15, false);
        assertThat(guard.hasReachedFloor()).isFalse();

        hear(2, 0, 0, true);
        assertThat(guard.hasReachedFloor()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({
        "false,false,false,false",
        "true,false,false,false",
        "false,true,false,false",
        "true,true,false,true",
        "false,true,true,true"
    })
    void haltsOnlyIfTwoAreDamaged(boolean own, boolean first, boolean second, boolean halts) {
        start(own ? 0 : 5, !own);
        hear(1, 1, first ? 0 : 5, first);
        hear(2, 1, second ? 0 : 5, second);
        assertThat(List.of(guard.isHalted(), guard.mayStart())).containsExactly(halts, !halts);

        guard.onReport(1, new Report(NONCE, 1, at(0), first, STARTING, QuorumMark.ALL_IN), FOUNDING);
        assertThat(guard.mayStart()).as("once a loss is accepted").isTrue();
    }

    @Test
    void aWipedReplicaStaysDamagedAcrossRestartsUntilItHasCaughtUp() {
        start(3, false);
        hear(1, 1, 5, false);
        hear(2, 1, 5, false);
        assertThat(new RestartGuard(log, NONCE, ASSIGNMENT, 3, new Alone())
                        .report(1, false, STARTING)
                        .damaged())
                .isTrue();

        Logs.grow(log, 2);
        assertThat(guard.report(1, false, STARTING).damaged()).isFalse();
        assertThat(new RestartGuard(log, NONCE, ASSIGNMENT, 3, new Alone())
                        .report(1, false, STARTING)
                        .damaged())
                .isFalse();
        assertThat(new RestartGuard(log, NONCE, ASSIGNMENT + 1, 3, new Alone())
                        .report(1, false, STARTING)
                        .damaged())
                .as("in another assignment")
                .isTrue();
    }

    @ParameterizedTest
    @CsvSource({"2,4,true", "2,5,false", "1,4,false"})
    void anAppliedEntryThatALaterLeaderLackedShowsAFork(int leaderTerm, long leaderEnd, boolean forked) {
        start(5, true);
        while (log.applied().index() < 5) {
            log.applyNext();
        }
        var mark = QuorumMark.ALL_IN.with(new QuorumMark.Absence(QuorumMark.Stage.OUT, 0, leaderTerm, at(leaderEnd)));
        assertThat(guard.showsFork(new Report(NONCE, 2, at(9), false, STARTING, mark)))
                .isEqualTo(forked);
    }

    private void hear(int replicaId, QuorumMark.Stage stage, int markedReplicaId) {
        var mark = QuorumMark.ALL_IN.with(new QuorumMark.Absence(stage, markedReplicaId, 1, at(5)));
        guard.onReport(replicaId, new Report(NONCE, 1, at(7), false, STARTING, mark), setting);
    }

    @ParameterizedTest
    @CsvSource({"LEAVING,2,false", "OUT,2,true", "RETURNING,2,false", "OUT,0,false"})
    void skipsOnlyAPeerThatTheOtherSaysIsOut(QuorumMark.Stage stage, int markedReplicaId, boolean starts) {
        start(0, false);
        setting = new Setting(true, false, Move.NONE, Archive.SYNCHRONOUS, Set.of());
        hear(1, stage, markedReplicaId);
        assertThat(guard.mayStart()).isEqualTo(starts);
    }

    @ParameterizedTest
    @CsvSource({"LEAVING,2,false", "OUT,2,false", "RETURNING,2,false", "OUT,0,true"})
    void aNewHostWaitsUntilTheOtherAssignmentsAreIn(QuorumMark.Stage stage, int markedReplicaId, boolean starts) {
        start(0, false);
        setting = MOVING_IN;
        hear(1, stage, markedReplicaId);
        hear(2, 1, 5, false);
        assertThat(guard.mayStart()).isEqualTo(starts);
    }

    @Test
    void onlyALeaderReportsEntriesThatItHasYetToSync() {
        start(5, true);
        assertThat(List.of(
                        guard.report(1, true, STARTING).last(),
                        guard.report(1, false, STARTING).last()))
                .containsExactly(at(5), at(0));
    }

    @Test
    void aReportWaitsForANewEpochAndForNoEntry() {
        start(5, false);
        List<String> sent = new ArrayList<>();
        guard.whenReportable(() -> sent.add("beside unsynced entries"));
        log.raiseEpoch(1, 2);
        guard.whenReportable(() -> sent.add("beside an unsynced epoch"));
        assertThat(sent).containsExactly("beside unsynced entries");
    }

    @ParameterizedTest
    @CsvSource({"5,true", "4,false"})
    void anAcceptedLossCoversNoGreaterOne(long left, boolean starts) {
        start(0, false);
        guard.acceptLossBeyond(at(5));
        hear(1, 1, 0, true);
        hear(2, 1, left, false);
        assertThat(List.of(guard.mayStart(), guard.isHalted())).containsExactly(starts, !starts);
    }

    /** An empty replica 0 of five. */
    private void startInFive() {
        log = Logs.of(new FileDisk(folder), 0);
        guard = new RestartGuard(log, NONCE, 5, 5, new Alone());
    }

    @ParameterizedTest
    @CsvSource({"1,false", "2,true"})
    void fiveHaltOnlyIfThreeAreDamaged(int damagedPeers, boolean halts) {
        startInFive();
        for (int peer = 1; peer < 5; peer++) {
            assertThat(guard.mayStart()).isFalse();
            hear(peer, 1, peer <= damagedPeers ? 0 : 5, peer <= damagedPeers);
        }
        assertThat(List.of(guard.isHalted(), guard.mayStart())).containsExactly(halts, !halts);
    }

    @ParameterizedTest
    @CsvSource({"4,0,true", "4,3,false"})
    void aNewHostOfFiveWaitsUntilThreeOthersAreIn(int oneOut, int otherOut, boolean starts) {
        startInFive();
        setting = MOVING_IN;
        QuorumMark mark = QuorumMark.ALL_IN;
        for (int out : List.of(oneOut, otherOut)) {
            mark = mark.with(new QuorumMark.Absence(QuorumMark.Stage.OUT, out, 1, at(5)));
        }
        for (int peer = 1; peer < 4; peer++) {
            guard.onReport(peer, new Report(NONCE, 1, at(7), false, STARTING, mark), setting);
        }
        assertThat(guard.mayStart()).isEqualTo(starts);
    }

    @Test
    void aLeadersOfferGivesTheFloorAndTheTerm() {
        startInFive();
        guard.onOffer(new FloorOffers.Offer(NONCE, new LogPosition(4, 9)));

        assertThat(log.term()).isEqualTo(4);
        assertThat(Stream.of(8, 9).map(index -> guard.trusts(new LogPosition(4, index))))
                .containsExactly(false, true);
    }

    @ParameterizedTest
    @CsvSource({"true,false", "false,true"})
    void anAbandonedPeerCountsAsLostData(boolean intact, boolean halts) {
        start(intact ? 5 : 0, intact);
        guard.abandon(2);
        hear(1, 1, 5, false);
        assertThat(List.of(guard.isHalted(), guard.mayStart())).containsExactly(halts, !halts);
    }

    /** The archive has every commit, but not the votes of a peer that has returned. */
    @ParameterizedTest
    @CsvSource({"5,7,false", "7,5,true"})
    void onlyTheFurthestLogCanSayThatAPeerIsOut(long saysOutAt, long othersAt, boolean starts) {
        log = Logs.of(new FileDisk(folder), 7);
        log.markFilled(5);
        guard = new RestartGuard(log, NONCE, 5, 5, new Alone());
        setting = new Setting(true, false, Move.NONE, Archive.SYNCHRONOUS, Set.of());
        var mark = QuorumMark.ALL_IN.with(new QuorumMark.Absence(QuorumMark.Stage.OUT, 4, 1, at(1)));
        hear(1, 1, othersAt, false);
        hear(3, 1, othersAt, false);
        guard.onReport(2, new Report(NONCE, 1, at(saysOutAt), false, STARTING, mark), setting);

        assertThat(guard.mayStart()).isEqualTo(starts);
    }
}
