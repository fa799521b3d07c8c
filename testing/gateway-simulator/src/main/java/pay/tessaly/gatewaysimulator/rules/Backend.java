package pay.tessaly.gatewaysimulator.rules;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import pay.tessaly.gatewaysimulator.model.Breaches;
import pay.tessaly.gatewaysimulator.model.OperationStatus;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.gatewaysimulator.rules.Operation.Draft;

/** The book, the clock and the dice, as one thread of a {@link Provider} uses them. It names an operation by its handle, and none by 0. */
public final class Backend {
    /**
     * @param subject an authorization's payment method, or else empty
     * @param destination see {@link Labels}
     */
    public record Asked(
            OperationType type,
            long amount,
            String currency,
            int parent,
            String subject,
            String reference,
            String destination,
            Map<String, String> metadata) {}

    /** @param declineCode in lower case, or {@code none} */
    public record State(
            OperationType type, OperationStatus status, String declineCode, long amount, int parent, long decidedUs) {}

    /** A row of the settlement feed, with any break that was planted in it. */
    public record Row(int operation, OperationType type, boolean isFailure, String currency, long amount) {}

    private final Worker worker;
    private final Book book;
    private final Callbacks callbacks;

    Backend(Worker worker, Callbacks callbacks) {
        this.worker = worker;
        this.book = worker.gateway().book;
        this.callbacks = callbacks;
    }

    public long nowUs() {
        return worker.nowUs();
    }

    public void schedule(long delayUs, Runnable task) {
        worker.surroundings().schedule(delayUs, task);
    }

    public Weather weather() {
        return worker.weather();
    }

    public Breaches breaches() {
        return worker.gateway().breaches();
    }

    /** 0 while keys aren't checked. */
    public long keyTtlUs() {
        return worker.gateway().checksKeys() ? worker.gateway().keyTtlUs() : 0;
    }

    public String account() {
        return worker.gateway().account();
    }

    public boolean chance(double share) {
        return worker.dice().chance(share);
    }

    public long below(long bound) {
        return worker.dice().below(bound);
    }

    /** Letters and digits that look random, and differ for every number and every gateway. */
    public String digits(int number) {
        return book.ids.digits(number);
    }

    public String idOf(int operation) {
        return book.ids.id(operation);
    }

    public String challengeUrl(int authorization, int restarts) {
        return book.address + Challenges.PREFIX + Challenges.pageOf(idOf(authorization), restarts);
    }

    /**
     * Makes an operation, which the book's rules or the weather's issuer may decline. A pending one is decided a latency later.
     *
     * @param workedUs how long earlier requests have worked on it, which counts as the gateway's time
     */
    public int make(String id, Asked asked, boolean pending, long workedUs) {
        return make(id, asked, worker.dice().issuerDeclines(asked.type(), weather()), pending, workedUs);
    }

    /** Like {@link #make}, for a call that one of the provider's own rules has refused. */
    public int makeDeclined(String id, Asked asked) {
        return make(id, asked, true, false, 0);
    }

    private int make(String id, Asked asked, boolean declines, boolean pending, long workedUs) {
        var labels = new Labels(asked.reference, asked.destination, new TreeMap<>(asked.metadata));
        var order = new Order(asked.type, asked.amount, asked.currency, "", asked.subject, labels);
        Operation parent = asked.parent == 0 ? null : book.log.get(asked.parent);
        Operation made =
                book.create(new Draft(order, labels.encode(), parent, true, nowUs() - workedUs), declines, pending);
        book.ids.name(made.handle(), id);
        return made.handle();
    }

    /** The request that made it has ended. */
    public void answered(int operation) {
        book.endFirstCall(book.log.get(operation), false, nowUs());
    }

    /** Decides a pending operation after a latency, runs the task, and calls back. */
    public void decideLater(int operation, Runnable then) {
        Counters counters = worker.gateway().counters;
        counters.begun.increment();
        schedule(worker.dice().latencyUs(weather()), () -> {
            book.decide(book.log.get(operation), nowUs());
            then.run();
            counters.ended.increment();
            announce(operation);
        });
    }

    public void announce(int operation) {
        Operation decided = book.log.get(operation);
        callbacks.announce(decided, decided.labels().reference(), false);
    }

    public State state(int handle) {
        Operation operation = book.log.get(handle);
        synchronized (book.lock(operation)) {
            return new State(
                    operation.type(),
                    operation.status(),
                    operation.decline().name().toLowerCase(Locale.ROOT),
                    operation.amount(),
                    operation.parent(),
                    operation.decidedUs());
        }
    }

    public List<Row> rowsAfter(long seq) {
        return book.feed.read(seq, Integer.MAX_VALUE).stream()
                .map(row -> {
                    Operation of = book.log.get(Math.abs(row.handle()));
                    return new Row(of.handle(), of.type(), row.handle() < 0, row.currencyOf(of), row.amountOf(of));
                })
                .toList();
    }

    public void noteFault(String reference) {
        book.noteFault(reference);
    }
}
