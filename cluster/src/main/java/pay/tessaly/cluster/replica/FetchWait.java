package pay.tessaly.cluster.replica;

import java.util.function.Consumer;
import pay.tessaly.base.Evicted;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.route.Answer;

/** One call's wait for the evicted records that it needs. Their fetches go on after it has ended, so the caller's next try finds them. */
final class FetchWait {
    /** Less than a router's patience. After that it would take the shard for silent, and hold new checkouts back too. */
    private static final long PATIENCE_MS = 500;

    private static final String NEEDS_STORE = "this needs old history from the archive's store, but ";

    private final Consumer<Answer> reply;
    private boolean isWaiting;
    private boolean isLate;

    FetchWait(Loop loop, Consumer<Answer> reply) {
        this.reply = reply;
        loop.schedule(PATIENCE_MS, () -> {
            isLate = true;
            refuseIfLate();
        });
    }

    /** Runs the task once the record is there, or else refuses the call. */
    void await(Evicted record, Runnable again) {
        isWaiting = true;
        record.fetch().await(() -> end(again), why -> end(() -> reply.accept(refusal(why))));
        refuseIfLate();
    }

    private void refuseIfLate() {
        if (isLate) {
            end(() -> reply.accept(refusal("it has yet to answer")));
        }
    }

    private void end(Runnable then) {
        if (isWaiting) {
            isWaiting = false;
            then.run();
        }
    }

    static Answer refusal(String storeFault) {
        return Answer.unavailable(NEEDS_STORE + storeFault);
    }

    static boolean isRefusal(Answer answer) {
        return answer instanceof Answer.Refused refused && refused.detail().startsWith(NEEDS_STORE);
    }
}
