package pay.tessaly.cli;

import static pay.tessaly.cli.Patience.isRefusal;

import java.time.Duration;
import java.util.List;
import pay.tessaly.cli.local.AdminClient;
import pay.tessaly.cli.local.AdminClient.Answer;

/**
 * Calls to a healthy cluster, which has no reason to refuse one. Only a stall or a change of leaders excuses a refusal, and only
 * for a moment.
 */
final class FirstAnswers {
    private static final long STALL_NANOS = Duration.ofMillis(500).toNanos();
    private static final long EXCUSE_NANOS = Duration.ofSeconds(3).toNanos();

    private final AdminClient node;
    private List<String> leaders;
    private long excusedUntilNanos = System.nanoTime();

    FirstAnswers(AdminClient node) throws InterruptedException {
        this.node = node;
        leaders = leadersAt(node);
    }

    Answer send(String method, String target, String body) throws InterruptedException {
        long sentNanos = System.nanoTime();
        Answer answer = node.send(method, target, body);
        boolean mayBeSlow = target.contains("wait=") && !answer.isRetriable();
        if ((!mayBeSlow && System.nanoTime() - sentNanos > STALL_NANOS) || (isRefusal(answer) && leadersChanged())) {
            excusedUntilNanos = System.nanoTime() + EXCUSE_NANOS;
        }
        while (isRefusal(answer) && System.nanoTime() < excusedUntilNanos) {
            System.out.printf("Excused: %s %s got %d, %s%n", method, target, answer.status(), answer.detail());
            Thread.sleep(200);
            answer = node.send(method, target, body);
        }
        return answer;
    }

    private boolean leadersChanged() throws InterruptedException {
        List<String> before = leaders;
        leaders = leadersAt(node);
        return !leaders.equals(before);
    }

    private static List<String> leadersAt(AdminClient node) throws InterruptedException {
        return node.get("/v1/cluster").json().path("shards").findValuesAsString("leader");
    }
}
