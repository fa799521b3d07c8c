package pay.tessaly.backoffice.verify;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.Semaphore;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.cluster.statemachine.Leader;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.engine.query.Head;
import pay.tessaly.money.saga.Reply;

/**
 * The verifications that a ledger shard's leader has made, one at a time. They change nothing, so they are kept only in
 * memory, and a new leader starts afresh when it is asked.
 */
public final class Verifier {
    private static final int MAX_REMEMBERED = 16;

    private final Reactor reactor;
    private final Leader leader;
    private final int shard;
    private final Semaphore turn;
    private final SequencedMap<List<Object>, Verification> byRequest = new LinkedHashMap<>();

    /** @param turn the node's one permit, so that its memory holds one shard's check at a time */
    public Verifier(Reactor reactor, Leader leader, int shard, Semaphore turn) {
        this.leader = leader;
        this.turn = turn;
        this.reactor = reactor;
        this.shard = shard;
    }

    /** Starts the verification unless it is known or another is running, and gives its findings so far. */
    public Answer ask(String id, Head earlier) {
        List<Object> request = List.of(id, earlier);
        // One that the store has stopped has no verdict, and begins again.
        byRequest.values().removeIf(each -> each.isOver() && each.refusal() != null);
        Verification verification = byRequest.get(request);
        if (verification == null && byRequest.values().stream().allMatch(Verification::isOver)) {
            if (byRequest.size() == MAX_REMEMBERED) {
                byRequest.pollFirstEntry();
            }
            verification = new Verification(reactor, leader, shard, earlier, turn);
            byRequest.put(request, verification);
            verification.start();
        }
        Answer refusal = (verification == null ? byRequest.lastEntry().getValue() : verification).refusal();
        Findings findings = verification == null ? Findings.WAITING : verification.findings();
        return refusal != null ? refusal : Answer.ok(Reply.of(findings)::writeReply);
    }

    public void end() {
        byRequest.values().forEach(Verification::stop);
    }
}
