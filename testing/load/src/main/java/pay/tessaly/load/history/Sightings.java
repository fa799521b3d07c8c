package pay.tessaly.load.history;

import static pay.tessaly.load.history.RunClock.NEVER;
import static pay.tessaly.load.history.RunClock.show;

import java.util.Arrays;
import java.util.function.IntFunction;

/**
 * What all answers so far have said of each numbered resource, in 58 bytes a resource. The order of answers is checked
 * as they come, so none needs to be kept. One thread writes any one resource, and the audit reads once all have stopped.
 */
public final class Sightings {
    private static final long ANSWER_ALLOWANCE_US = 5_000_000;
    private static final Status[] STATUSES = Status.values();
    private static final Reason[] REASONS = Reason.values();

    private final Findings findings;
    private final IntFunction<String> names;
    private final byte[] status;
    private final byte[] reason;
    private final long[] version;
    private final long[] firstUnrefusedUs;
    private final long[] firstSeenUs;
    private final long[] lastOpenUs;
    private final long[] seenFinalUs;
    private final long[] createdUs;
    private final long[] finishedUs;

    /** A request about a resource, with what was known when it left. Its answer may not be older than that. */
    public record Question(int number, long sentUs, Status status, long version) {}

    Sightings(int capacity, Findings findings, IntFunction<String> names) {
        this.findings = findings;
        this.names = names;
        status = new byte[capacity];
        reason = new byte[capacity];
        version = new long[capacity];
        lastOpenUs = new long[capacity];
        firstUnrefusedUs = never(capacity);
        firstSeenUs = never(capacity);
        seenFinalUs = never(capacity);
        createdUs = never(capacity);
        finishedUs = never(capacity);
    }

    /** A table of times at which nothing has happened yet. */
    public static long[] never(int capacity) {
        long[] times = new long[capacity];
        Arrays.fill(times, NEVER);
        return times;
    }

    public Question ask(int number, long nowUs) {
        return new Question(number, nowUs, status(number), version[number]);
    }

    /** A submit ended in anything but a refusal, so the resource may exist from the time it was sent. */
    public void maySave(Question submit) {
        firstUnrefusedUs[submit.number()] = Math.min(firstUnrefusedUs[submit.number()], submit.sentUs());
    }

    public void notFound(Question read) {
        if (read.status() != Status.UNSEEN) {
            broken(
                    Promise.DURABLE,
                    read.number(),
                    "had been shown as " + read.status() + ", and read as 404 at " + show(read.sentUs()));
        }
    }

    public void shown(Question question, Answer answer, long nowUs) {
        int number = question.number();
        checkOrder(question, answer);
        if (status(number).leadsTo(answer.status())) {
            status[number] = (byte) answer.status().ordinal();
        }
        if (reason(number) == Reason.NONE) {
            reason[number] = (byte) answer.reason().ordinal();
        }
        version[number] = Math.max(version[number], answer.version());
        firstSeenUs[number] = Math.min(firstSeenUs[number], nowUs);
        createdUs[number] = Math.min(createdUs[number], answer.createdUs());
        if (!answer.status().isFinal()) {
            lastOpenUs[number] = Math.max(lastOpenUs[number], question.sentUs());
        } else if (seenFinalUs[number] == NEVER) {
            seenFinalUs[number] = nowUs;
            finishedUs[number] = answer.finishedUs();
        }
    }

    private void checkOrder(Question question, Answer answer) {
        int number = question.number();
        Status known = status(number);
        if (!question.status().leadsTo(answer.status()) || answer.version() < question.version()) {
            broken(
                    Promise.FORWARD,
                    number,
                    "had been " + question.status() + " at version " + question.version() + ", and a request sent at "
                            + show(question.sentUs()) + " got " + answer.status() + " at version " + answer.version());
        } else if (!known.leadsTo(answer.status()) && !answer.status().leadsTo(known)) {
            broken(Promise.FORWARD, number, "was shown both as " + known + " and as " + answer.status());
        } else if (reason(number) != Reason.NONE
                && answer.reason() != Reason.NONE
                && reason(number) != answer.reason()) {
            broken(Promise.FORWARD, number, "had both the reasons " + reason(number) + " and " + answer.reason());
        } else if (createdUs[number] != NEVER && answer.createdUs() != createdUs[number]) {
            broken(
                    Promise.DURABLE,
                    number,
                    "was created at " + show(createdUs[number]) + " and again at " + show(answer.createdUs()));
        }
    }

    public void broken(Promise promise, int number, String what) {
        findings.broken(promise, names.apply(number) + " " + what);
    }

    /** The furthest status seen. */
    public Status status(int number) {
        return STATUSES[status[number]];
    }

    public Reason reason(int number) {
        return REASONS[reason[number]];
    }

    /** When the first submit that wasn't refused was sent. */
    public long firstUnrefusedUs(int number) {
        return firstUnrefusedUs[number];
    }

    public long firstSeenUs(int number) {
        return firstSeenUs[number];
    }

    /** When it was first shown, or, if the answers to its submits were lost, soon after the node says it was saved. */
    public long acceptedUs(int number) {
        return Math.min(firstSeenUs[number], createdUs[number] + ANSWER_ALLOWANCE_US);
    }

    /** When the last request that found it unfinished was sent, or 0. */
    public long lastOpenUs(int number) {
        return lastOpenUs[number];
    }

    public long seenFinalUs(int number) {
        return seenFinalUs[number];
    }

    /** The node's own {@code created_at}. */
    public long createdUs(int number) {
        return createdUs[number];
    }

    /** The node's own {@code finished_at}. */
    public long finishedUs(int number) {
        return finishedUs[number];
    }
}
