package pay.tessaly.cli;

import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Set;
import pay.tessaly.cli.local.AdminClient.Answer;
import pay.tessaly.cli.local.Founding.Call;

/** Waits for what real processes reach only in time. A busy machine may hold an election or refuse a call at any moment. */
final class Patience {
    private static final Duration LIMIT = Duration.ofSeconds(60);

    /** Enough for a restart of every node, which refuses calls for up to 14 s. */
    private static final Duration REFUSAL_LIMIT = Duration.ofSeconds(15);

    private static final Duration POLL = Duration.ofMillis(50);

    interface Assertions {
        void run() throws Exception;
    }

    private Patience() {}

    /** Repeats the assertions until they hold, and otherwise fails as their last try did. */
    static void eventually(Assertions assertions) throws Exception {
        for (long startNanos = System.nanoTime(); ; Thread.sleep(POLL)) {
            try {
                assertions.run();
                return;
            } catch (AssertionError notYet) {
                if (isOver(startNanos, LIMIT)) {
                    throw notYet;
                }
            }
        }
    }

    /** Repeats a call that got no answer or was told to try again, as a client should. {@link FirstAnswers} is stricter. */
    static Answer answerTo(Call call) throws InterruptedException {
        Set<String> refusals = new LinkedHashSet<>();
        for (long startNanos = System.nanoTime(); ; Thread.sleep(POLL)) {
            Answer answer = call.send();
            if (!isRefusal(answer) || isOver(startNanos, REFUSAL_LIMIT)) {
                if (!refusals.isEmpty()) {
                    System.out.printf(
                            "Repeated for %d ms: %s%n", (System.nanoTime() - startNanos) / 1_000_000, refusals);
                }
                return answer;
            }
            refusals.add(answer.status() + " " + answer.detail());
        }
    }

    /** Like {@link #answerTo}, and goes on while the payment is open. */
    static Answer finalAnswerTo(Call call) throws InterruptedException {
        for (long startNanos = System.nanoTime(); ; Thread.sleep(POLL)) {
            Answer answer = answerTo(call);
            if (answer.status() != 202 || isOver(startNanos, LIMIT)) {
                return answer;
            }
        }
    }

    /** A 500 is a fault. */
    static boolean isRefusal(Answer answer) {
        return answer.isRetriable() && answer.status() != 500;
    }

    private static boolean isOver(long startNanos, Duration limit) {
        return System.nanoTime() - startNanos > limit.toNanos();
    }
}
