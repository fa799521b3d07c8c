package pay.tessaly.backoffice.reconcile;

import java.util.HashMap;
import java.util.Map;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.engine.gateway.Gateway;
import pay.tessaly.engine.gateway.GatewayProfile;
import pay.tessaly.engine.gateway.GatewayResult;
import pay.tessaly.engine.gateway.Gateways;
import pay.tessaly.money.saga.OperationName;
import pay.tessaly.money.saga.OperationRef;

/**
 * Asks a gateway about the operations that it has declined, and whose rows are in its feed all the same. Without rows for failures, only
 * that tells a success that failed late from a decline that was wrong.
 */
final class SettledDeclines implements DeclineJudge {
    private static final long PAUSE_MS = 2000;

    /** One answer without the operation may be a stray. */
    private static final int MOST_DENIALS = 10;

    private static final int MOST_UNANSWERED = 16;

    private static final class Question {
        Worth verdict = Worth.UNKNOWN;
        long dueMs = Long.MIN_VALUE;
        int denials;
    }

    private final Loop loop;
    private final Gateways gateways;
    private final Map<OperationName, Question> questions = new HashMap<>();
    private int unanswered;

    SettledDeclines(Loop loop, Gateways gateways) {
        this.loop = loop;
        this.gateways = gateways;
    }

    @Override
    public Worth judge(int place, OperationRef ref, String operation) {
        Gateway gateway = gateways.at(place).gateway();
        if (gateway.profile().has(GatewayProfile.Feature.FAILURE_ROWS)) {
            return Worth.NEEDS_ROW;
        }
        OperationName name = OperationName.of(ref, operation);
        Question question = questions.computeIfAbsent(name, _ -> new Question());
        if (question.verdict == Worth.CONFIRMED) {
            questions.remove(name);
        } else if (loop.nowMs() >= question.dueMs && unanswered < MOST_UNANSWERED) {
            question.dueMs = Long.MAX_VALUE;
            unanswered++;
            gateway.readAny(ref, operation, answer -> take(answer, question));
        }
        return question.verdict;
    }

    private void take(GatewayResult answer, Question question) {
        unanswered--;
        question.dueMs = loop.nowMs() + PAUSE_MS;
        if (answer instanceof GatewayResult.Decided decided && !decided.succeeded()) {
            question.verdict = Worth.CONFIRMED;
        } else if (answer.isSuccess() || (answer.isAnswer() && ++question.denials >= MOST_DENIALS)) {
            question.verdict = Worth.NEEDS_ROW;
        }
    }
}
