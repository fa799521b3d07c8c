package pay.tessaly.server.shard;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.cluster.service.Lane;
import pay.tessaly.cluster.service.Leader;
import pay.tessaly.cluster.service.Tenure;
import pay.tessaly.money.saga.Book;
import pay.tessaly.money.saga.Command;
import pay.tessaly.money.saga.Effects;
import pay.tessaly.money.saga.GatewayCall;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.money.saga.Outcome;
import pay.tessaly.money.saga.Reply;
import pay.tessaly.money.saga.Saga;
import pay.tessaly.money.saga.Verdict;
import pay.tessaly.server.admission.ShardAdmission;
import pay.tessaly.server.backup.Cuts;
import pay.tessaly.server.gateway.Driver;
import pay.tessaly.server.gateway.ManualSettlement;
import pay.tessaly.server.json.Json;
import pay.tessaly.server.recovery.Recovery;

/** What the leaders of both kinds of shard do: call the gateway, answer for sagas, and refuse what they can't finish. */
abstract class BookTenure implements Tenure, Effects {
    final Site site;
    final Leader leader;
    final Cuts cuts;
    private final Book book;
    final ShardAdmission admission;
    final Driver driver;
    final @Nullable Recovery recovery;
    private final Watches watches;
    private boolean ended;

    BookTenure(Site site, Leader leader, Book book) {
        this.site = site;
        this.leader = leader;
        this.book = book;
        Lane lane = site.lane();
        cuts = new Cuts(lane.loop(), leader, site.archive(), site.shard().kind().equals(Kinds.CHECKOUT));
        admission = new ShardAdmission(lane.loop(), leader, site.desk().capacity(), this::capReached);
        watches = new Watches(lane.loop(), book);
        driver = new Driver(
                site.desk(),
                lane.loop(),
                leader,
                book::level,
                command -> lane.router().write(site.shard().id(), command, _ -> {}));
        recovery = Recovery.ifNeeded(lane, leader, driver, site.desk().gateway());
        Consumer<GatewayCall> inherit = recovery == null ? driver::inherit : recovery::inherit;
        book.forEachOpenSaga(saga -> saga.forEachOpenCall(inherit));
    }

    /** The answer to a command that is newer than the shard, or null. */
    @Nullable
    Answer refusalByLevel(Command command) {
        return book.level().atLeast(command.since())
                ? null
                : Answer.unavailable("this needs every node to run release "
                        + command.since().release() + " or later");
    }

    /** A callback's outcome is followed by its operation's fingerprint. Only what the driver makes of it is logged. */
    Answer calledBack(Outcome outcome, Decoder fingerprint) {
        driver.calledBack(outcome, fingerprint.number());
        return Answer.ok(Verdict.OK::writeReply);
    }

    /** Answers the queries that only this kind of shard knows. */
    abstract Reply answer(Query query);

    /** A backup may have stopped holding this shard. */
    void afterCut() {}

    /** Names the hard cap of this kind of shard that is reached, if one is. */
    @Nullable
    String capReached(boolean forNewSaga) {
        return null;
    }

    /** The answer to a refund or payout that can't start now, or null. A repeat always gets through. */
    @Nullable
    Answer refusal(String key) {
        if (book.find(key) != null) {
            return null;
        }
        Answer paused = refusalIfPaused(key);
        return paused != null ? paused : admission.transfer();
    }

    @Nullable
    Answer refusalIfPaused(String key) {
        Intake kind = Intake.of(site.shard(), key);
        return kind.isPaused(site.lane().view().placement())
                ? Answer.unavailable("new " + Json.name(kind) + " are paused")
                : null;
    }

    @Override
    public void read(Decoder in, Consumer<Answer> reply) {
        Query query = Query.read(in);
        if (query instanceof Query.Find find) {
            watches.answer(find, reply);
        } else if (query instanceof Query.Cut cut) {
            reply.accept(cuts.answer(cut.query()));
            afterCut();
        } else if (query instanceof Query.OfRecovery asked) {
            reply.accept(Answer.ok(asked.query().answer(recovery, book, site.archive())::writeReply));
        } else if (query instanceof Query.Settle(ManualSettlement asked)) {
            asked.carryOut(book, driver, report -> reply.accept(Answer.ok(Reply.of(report)::writeReply)));
        } else if (query instanceof Query.Trace(String key, String traceId)) {
            site.desk().meters().log().trace(key, traceId);
            reply.accept(Answer.ok(Verdict.OK::writeReply));
        } else {
            reply.accept(Answer.ok(answer(query)::writeReply));
        }
    }

    @Override
    public void opened(GatewayCall call) {
        if (recovery == null) {
            driver.start(call);
        } else {
            recovery.start(call);
        }
    }

    @Override
    public void outdated(OperationRef ref) {
        driver.withdraw(ref);
    }

    @Override
    public void settled(OperationRef ref) {
        driver.settled(ref);
        if (recovery != null) {
            recovery.settled(ref);
        }
    }

    @Override
    public void changed(Saga saga) {
        watches.changed(saga);
        if (saga.isFinal()) {
            site.desk().meters().finished(saga);
            if (recovery != null) {
                recovery.finished(saga.key());
            }
        }
    }

    @Override
    public void tick() {
        watches.expire();
        cuts.tick();
        if (recovery != null) {
            recovery.tick();
        }
    }

    @Override
    public void end() {
        ended = true;
        driver.end();
        if (recovery != null) {
            recovery.end();
        }
        watches.end();
    }

    boolean isReplaying() {
        return recovery != null && recovery.isReplaying();
    }

    boolean hasEnded() {
        return ended;
    }
}
