package pay.tessaly.cluster.replica;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.cluster.statemachine.Arbiter;
import pay.tessaly.cluster.store.Records;
import pay.tessaly.cluster.store.ShardStore;

/**
 * Compares a replica with one peer, and has the {@link Arbiter} say which is wrong if they differ. It asks only what every release
 * since 0.6 answers, so it works during an upgrade.
 *
 * <p>Only two facts count as a difference: two intact records at one position that aren't the same, and a history that is shorter
 * than the other though as much of the log is applied. Silence, damage, lag and the files that hold the records never do. Nor does
 * anything between replicas whose logs differ, which is for {@link ForkWatch}.
 */
final class Comparison {
    /** How much of each history the arbiter is shown. That is several times what one batch writes. */
    private static final int EVIDENCE_BYTES = 2 << 20;

    /** The log index of a peer that isn't loaded. */
    private static final long UNTOLD = -1;

    enum Outcome {
        /** The peer has applied as much of the log, and has the same history. */
        SAME,
        /** The same up to the position, where the peer's history ends because it lags. */
        PEER_LAGS,
        OWN_LAGS,
        UNKNOWN,
        DIFFERENT,
        PEER_IS_WRONG,
        OWN_IS_WRONG
    }

    /**
     * @param position up to which the histories are the same
     * @param omission what the wrong one has left out
     */
    record Finding(Outcome outcome, long position, String omission) {
        static final Finding NONE = new Finding(Outcome.UNKNOWN, 0, "");
    }

    private final ShardStore store;
    private final RemoteReplica peer;
    private final Arbiter arbiter;
    private final Extent own;
    private final Consumer<Finding> done;

    /** @param done may never be called once the store is closed */
    Comparison(ShardStore store, RemoteReplica peer, Arbiter arbiter, Extent own, Consumer<Finding> done) {
        this.store = store;
        this.peer = peer;
        this.arbiter = arbiter;
        this.own = own;
        this.done = done;
    }

    /**
     * @param suspected see {@link ForkSearch#start}
     * @param isFirst whether the two have never been compared. A peer that isn't loaded is then asked too, since damage may keep the only right one so
     */
    void start(long suspected, boolean isFirst) {
        peer.isThere(isThere -> {
            if (!isThere) {
                done.accept(Finding.NONE);
                return;
            }
            peer.appliedIndex(index -> {
                if (index != null) {
                    ifOfOneLog(() -> search(suspected, result -> onSearched(index, result)));
                } else if (isFirst) {
                    search(suspected, this::onSearchedUnloaded);
                } else {
                    done.accept(Finding.NONE);
                }
            });
        });
    }

    private void search(long suspected, Consumer<ForkSearch.Result> then) {
        new ForkSearch(store, peer, own.end(), then).start(suspected);
    }

    /** Such a peer gives only its records, and says nothing of its log. So nothing counts here but a proof. */
    private void onSearchedUnloaded(ForkSearch.Result result) {
        long fork = result.position();
        if (result.end() != ForkSearch.End.OTHER_RECORDS) {
            done.accept(Finding.NONE);
            return;
        }
        peer.history(
                fork,
                ifAnswered(piece -> judge(
                        fork,
                        new Extent(UNTOLD, fork + piece.length),
                        finding -> done.accept(finding.outcome() == Outcome.DIFFERENT ? Finding.NONE : finding))));
    }

    private void ifOfOneLog(Runnable then) {
        peer.lineage(ifAnswered(theirs -> {
            if (store.log().lineage().conflictsWith(theirs)) {
                done.accept(Finding.NONE);
            } else {
                then.run();
            }
        }));
    }

    private void onSearched(long indexBefore, ForkSearch.Result result) {
        long fork = result.position();
        switch (result.end()) {
            case UNREAD -> done.accept(Finding.NONE);
            case BOTH_END ->
                done.accept(new Finding(indexBefore < own.index() ? Outcome.PEER_LAGS : Outcome.SAME, fork, ""));
            case OTHER_RECORDS -> peer.extent(ifAnswered(theirs -> judge(fork, theirs)));
            case PEER_ENDS -> compareLengths(fork, true);
            case OWN_ENDS -> compareLengths(fork, false);
        }
    }

    /** The peer's extent costs it an image, so it is asked for only if lag doesn't explain the shorter history. */
    private void compareLengths(long fork, boolean isPeerShorter) {
        Finding lag = new Finding(isPeerShorter ? Outcome.PEER_LAGS : Outcome.OWN_LAGS, fork, "");
        peer.appliedIndex(ifAnswered(index -> {
            if (isPeerShorter ? index < own.index() : index > own.index()) {
                done.accept(lag);
                return;
            }
            peer.extent(ifAnswered(theirs -> {
                if (own.fallsShortOf(theirs) || theirs.fallsShortOf(own)) {
                    judge(fork, theirs);
                } else {
                    done.accept(lag);
                }
            }));
        }));
    }

    private void judge(long fork, Extent theirs) {
        judge(fork, theirs, finding -> ifOfOneLog(() -> done.accept(finding)));
    }

    private void judge(long fork, Extent theirs, Consumer<Finding> then) {
        if (theirs.end() < fork) {
            // It has been emptied meanwhile.
            done.accept(Finding.NONE);
            return;
        }
        read(
                (from, onPiece) -> store.readHistory(from, Export.PIECE_BYTES, onPiece),
                fork,
                own,
                ownRecords -> read(
                        peer::history,
                        fork,
                        theirs,
                        theirRecords -> then.accept(decide(fork, ownRecords, theirs, theirRecords))));
    }

    private Finding decide(
            long fork, List<ShardHistory.Item> ownRecords, Extent theirs, List<ShardHistory.Item> theirRecords) {
        Optional<String> byPeer = arbiter.omission(ownRecords, theirRecords, isAll(fork, theirs, own));
        Optional<String> byOwn = arbiter.omission(theirRecords, ownRecords, isAll(fork, own, theirs));
        if (byPeer.isPresent() == byOwn.isPresent()) {
            return new Finding(Outcome.DIFFERENT, fork, "");
        }
        return new Finding(
                byPeer.isPresent() ? Outcome.PEER_IS_WRONG : Outcome.OWN_IS_WRONG,
                fork,
                byPeer.or(() -> byOwn).orElseThrow());
    }

    private static boolean isAll(long fork, Extent suspect, Extent witness) {
        return suspect.end() <= fork + EVIDENCE_BYTES
                && suspect.index() >= witness.index()
                && witness.index() != UNTOLD;
    }

    private interface Reader extends BiConsumer<Long, Consumer<byte @Nullable []>> {}

    private void read(Reader reader, long fork, Extent extent, Consumer<List<ShardHistory.Item>> then) {
        read(reader, fork, Math.min(extent.end(), fork + EVIDENCE_BYTES), new ArrayList<>(), then);
    }

    private void read(
            Reader reader, long from, long to, List<ShardHistory.Item> read, Consumer<List<ShardHistory.Item>> then) {
        if (from >= to) {
            then.accept(read);
            return;
        }
        reader.accept(from, ifAnswered(bytes -> {
            Records records = new Records(bytes, from);
            for (ShardHistory.Item item; records.position() < to && (item = records.next()) != null; ) {
                read.add(item);
            }
            if (records.position() == from) {
                done.accept(Finding.NONE);
            } else {
                read(reader, records.position(), to, read, then);
            }
        }));
    }

    private <T> Consumer<@Nullable T> ifAnswered(Consumer<T> then) {
        return answer -> {
            if (answer == null) {
                done.accept(Finding.NONE);
            } else {
                then.accept(answer);
            }
        };
    }
}
