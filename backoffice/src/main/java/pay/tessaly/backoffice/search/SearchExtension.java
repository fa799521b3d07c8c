package pay.tessaly.backoffice.search;

import java.util.List;
import java.util.function.Consumer;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.MalformedException;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.cluster.statemachine.Leader;
import pay.tessaly.engine.backup.BackupHold;
import pay.tessaly.engine.extension.StateMachineExtension;
import pay.tessaly.engine.split.Redirect;
import pay.tessaly.money.checkout.Orchestrator;
import pay.tessaly.money.saga.Ownership;
import pay.tessaly.money.saga.Reply;
import pay.tessaly.money.saga.Verdict;

/** A checkout shard's search index on one replica. Below V0_3 it has no state and does nothing. */
public final class SearchExtension implements StateMachineExtension {
    /** Only checkout shards have it. */
    private static final int TAG = FIRST_TAG + 2;

    /** Between two steps, so that catching up takes about a fifth of a reactor. */
    private static final long STEP_PAUSE_MS = 5;

    private final int shardId;
    private final ShardHistory history;
    private final Orchestrator shard;
    private final int stretchBytes;
    private final StoredRuns stored;

    /** @param stretchBytes how much history a run covers */
    public SearchExtension(int shardId, ShardHistory history, Orchestrator shard, int stretchBytes) {
        this.shardId = shardId;
        this.history = history;
        this.shard = shard;
        this.stretchBytes = stretchBytes;
        stored = new StoredRuns(history);
    }

    public static Encodable addressed(Encodable message) {
        return StateMachineExtension.addressed(TAG, message);
    }

    private boolean isEnabled() {
        return shard.level().atLeast(FeatureLevel.V0_3);
    }

    @Override
    public void check(Decoder command) {
        throw new MalformedException("only a shard's own leader adds to its search index");
    }

    @Override
    public Reply apply(Decoder command, long nowMs) {
        stored.add(StoredRuns.Piece.read(command));
        return Verdict.OK;
    }

    @Override
    public void write(Encoder out) {
        if (isEnabled()) {
            stored.write(out);
        }
    }

    @Override
    public void load(Decoder image) {
        if (isEnabled()) {
            stored.load(image);
        }
    }

    @Override
    public Duty lead(Leader leader, BackupHold backup) {
        return new Indexing(leader);
    }

    private final class Indexing implements Duty {
        private final Leader leader;
        private final Indexer indexer;
        private boolean isStepDue;
        private boolean ended;

        Indexing(Leader leader) {
            this.leader = leader;
            indexer = new Indexer(history, stored, stretchBytes, piece -> leader.propose(addressed(piece)));
        }

        /** While commits are slow it takes one step a tick. */
        @Override
        public void tick() {
            if (isStepDue || ended || !isEnabled() || leader.isDiskNearlyFull()) {
                return;
            }
            if (indexer.step() && leader.backlogMs() < YIELD_AT_BACKLOG_MS) {
                isStepDue = true;
                leader.later(STEP_PAUSE_MS, () -> {
                    isStepDue = false;
                    tick();
                });
            }
        }

        @Override
        public Reply answer(Decoder query) {
            return answer(SearchQuery.read(query));
        }

        private Reply answer(SearchQuery query) {
            Ownership ownership = shard.ownership();
            Hits hits = ownership.isFilling()
                    ? new Hits(List.of(), query.before(), true)
                    : new Search(history, shard, query).run(indexer, stored);
            return Reply.of(out -> {
                hits.write(out);
                new Searched(shardId, ownership.isFilling(), ownership.lastHeir()).write(out);
            });
        }

        @Override
        public void read(Decoder query, Consumer<Answer> reply) {
            SearchQuery asked = SearchQuery.read(query);
            Answer elsewhere = asked.term().field() == Term.Field.REFUNDS_OF
                    ? Redirect.ifNeeded(shard.ownership(), shardId, asked.term().text())
                    : null;
            reply.accept(elsewhere != null ? elsewhere : Answer.ok(answer(asked)::writeReply));
        }

        @Override
        public void end() {
            ended = true;
        }
    }
}
