package pay.tessaly.engine.split;

import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.directory.DirectoryCommand;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.placement.Split;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.cluster.route.Router;
import pay.tessaly.cluster.statemachine.Leader;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.engine.admission.BackgroundPace;
import pay.tessaly.money.saga.Ownership;

/** A child's leader, taking its split from one step to the next. It has one call out at a time. */
final class Filler {
    private static final Logger LOG = LoggerFactory.getLogger(Filler.class);

    /** Leaves the parent's event loop to its payments. */
    private static final long PAUSE_MS = 5;

    private static final long RETRY_MS = 500;

    private final SplitState state;
    private final Reactor reactor;
    private final Ownership ownership;
    private final Router router;
    private final Leader leader;
    private final Split split;
    private final BackgroundPace pace;
    private long fetchedUpTo;
    private boolean hasFetchedAll;
    private boolean isWaiting;
    private boolean isDone;

    Filler(Reactor reactor, Leader leader, SplitState state, Split split) {
        this.reactor = reactor;
        this.state = state;
        this.leader = leader;
        this.split = split;
        ownership = state.ownership();
        router = reactor.router();
        pace = new BackgroundPace(reactor.loop(), leader);
        fetchedUpTo = state.copiedUpTo();
    }

    void proceed() {
        if (isDone || isWaiting || !isAt(Split.Stage.FILLING)) {
            return;
        }
        if (!ownership.isFilling()) {
            announce();
        } else if (!hasFetchedAll && hasRoom() && pace.takeStep()) {
            router.read(
                    split.parent(),
                    new HistoryPiece.Query(split.child(), split.slice(), fetchedUpTo),
                    0,
                    ifOk(answer -> onPiece(HistoryPiece.read(answer.body()))));
        }
    }

    private boolean isAt(Split.Stage stage) {
        return reactor.view().placement().splits().isAt(split.child(), stage);
    }

    /** Once it has caught up, the parent may have given the ids up, and little is left to copy. */
    private boolean hasRoom() {
        return ownership.hasCaughtUp() || !leader.isDiskNearlyFull();
    }

    private void onPiece(HistoryPiece piece) {
        followParentsLevel(piece);
        leader.propose(new SplitCommand.Copy(piece));
        fetchedUpTo = piece.next();
        hasFetchedAll = piece.reach() == HistoryPiece.Reach.END_OF_HANDOVER;
        if (piece.reach() == HistoryPiece.Reach.END_OF_HISTORY && ownership.hasCaughtUp()) {
            tell(split.parent(), new SplitCommand.Give(split.child(), split.slice()), ifOk(_ -> proceed()));
        } else {
            rest(PAUSE_MS);
        }
    }

    /** The parent may have heard of an upgrade first, and hand over parts that a lower level's image has no place for. */
    private void followParentsLevel(HistoryPiece piece) {
        if (piece.reach() == HistoryPiece.Reach.END_OF_HANDOVER) {
            FeatureLevel level = HandoverPart.read(
                            new Decoder(piece.records().getLast().value()))
                    .level();
            if (!state.level().atLeast(level)) {
                leader.propose(level::writeMark);
            }
        }
    }

    /** The parent hears first, since the directory may split it again as soon as it knows. */
    private void announce() {
        var taken = new SplitCommand.Taken(split.child(), state.parkedHoldsTaken());
        Split owning = split.at(Split.Stage.OWNING);
        var news = new DirectoryCommand.Configure(reactor.loop().random().nextLong(), owning.setting(), owning.value());
        tell(split.parent(), taken, ifOk(_ -> tell(Shard.DIRECTORY_ID, news, ifOk(_ -> finish()))));
    }

    private void tell(int shard, Encodable command, Consumer<Answer> reply) {
        leader.gate().whenArchived(() -> router.write(shard, command, reply));
    }

    private void finish() {
        isDone = true;
        LOG.info("shard {} has taken over half of the ids of shard {}", split.child(), split.parent());
    }

    /** An answer that comes after the term as leader is dropped. */
    private Consumer<Answer> ifOk(Consumer<Answer.Ok> then) {
        isWaiting = true;
        return answer -> leader.later(0, () -> {
            isWaiting = false;
            if (answer instanceof Answer.Ok ok) {
                then.accept(ok);
            } else {
                rest(RETRY_MS);
            }
        });
    }

    private void rest(long pauseMs) {
        isWaiting = true;
        leader.later(pauseMs, () -> {
            isWaiting = false;
            proceed();
        });
    }
}
