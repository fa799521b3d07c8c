package pay.tessaly.backoffice.search;

import java.util.List;
import java.util.function.Consumer;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.MalformedException;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.cluster.statemachine.Decision;
import pay.tessaly.cluster.statemachine.Leader;
import pay.tessaly.engine.leader.ShardContext;
import pay.tessaly.engine.metrics.Metric;
import pay.tessaly.engine.part.Duty;
import pay.tessaly.engine.part.Sideline;
import pay.tessaly.engine.split.Redirect;
import pay.tessaly.money.checkout.Orchestrator;
import pay.tessaly.money.part.PartTag;
import pay.tessaly.money.saga.Ownership;
import pay.tessaly.money.saga.Reply;

/** Builds a checkout shard's search index while its replica leads, and answers searches. */
public final class SearchDuty implements Duty {
    /** Between two steps, so that catching up takes about a fifth of a reactor. */
    private static final long STEP_PAUSE_MS = 5;

    private final int shardId;
    private final ShardHistory history;
    private final Leader leader;
    private final Orchestrator shard;
    private final StoredRuns stored;
    private final Indexer indexer;
    private final Runnable stopMeasuring;
    private boolean isStepDue;

    /** @param stretchBytes how much history a run covers */
    public SearchDuty(ShardContext site, Leader leader, Orchestrator shard, StoredRuns stored, int stretchBytes) {
        shardId = site.shard().id();
        history = site.history();
        this.leader = leader;
        this.shard = shard;
        this.stored = stored;
        indexer = new Indexer(
                history,
                stored,
                stretchBytes,
                Sideline.of(site.reactor(), leader, this::stepSoon),
                piece -> leader.propose(PartTag.SEARCH.address(piece)));
        stopMeasuring =
                site.meters().watch(readings -> readings.add(Metric.SEARCH_BACKLOG_BYTES, indexer.behindBytes()));
    }

    @Override
    public Decision admit(Decoder command) {
        throw new MalformedException("only a shard's own leader adds to its search index");
    }

    /** While commits are slow it takes one step a tick. */
    @Override
    public void tick() {
        if (isStepDue || leader.isDiskNearlyFull()) {
            return;
        }
        if (indexer.step()) {
            stepSoon();
        }
    }

    private void stepSoon() {
        if (!isStepDue && leader.backlogMs() < YIELD_AT_BACKLOG_MS) {
            isStepDue = true;
            leader.later(STEP_PAUSE_MS, () -> {
                isStepDue = false;
                tick();
            });
        }
    }

    @Override
    public void read(Decoder query, Consumer<Answer> reply) {
        SearchQuery asked = SearchQuery.read(query);
        if (query.remaining() > 0) {
            List<String> shown =
                    new Search(history, shard, asked, indexer, stored).shownOf(query.list(ShownQuery.Candidate::read));
            reply.accept(Answer.ok(Reply.of(out -> out.list(shown, (key, to) -> to.text(key)))::writeReply));
            return;
        }
        Answer elsewhere = asked.term().field() == Term.Field.REFUNDS_OF
                ? Redirect.ifNeeded(shard.ownership(), shardId, asked.term().text())
                : null;
        reply.accept(elsewhere != null ? elsewhere : Answer.ok(answer(asked)::writeReply));
    }

    private Reply answer(SearchQuery query) {
        Ownership ownership = shard.ownership();
        Search search = new Search(history, shard, query, indexer, stored);
        Hits hits = ownership.isFilling() ? new Hits(List.of(), query.before(), true) : search.run();
        long asOf = query.asOf() == SearchQuery.UNDATED ? SearchQuery.UNDATED : search.asOf();
        return Reply.of(out -> {
            hits.write(out);
            new Searched(shardId, ownership.isFilling(), ownership.lastHeir(), asOf).write(out);
        });
    }

    @Override
    public void end() {
        stopMeasuring.run();
    }
}
