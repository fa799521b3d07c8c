package pay.tessaly.load.traffic;

import java.util.PrimitiveIterator;
import java.util.concurrent.CompletableFuture;
import pay.tessaly.load.history.Promise;

/** Reads resources once more at the end of a run, and waits for those that aren't final and still have time. */
final class Sweep {
    private static final long RETRY_MS = 500;
    private static final long MAX_STALL_US = 20_000_000;

    private final Stage stage;
    private final Client client;
    private final Witness witness;
    private final PrimitiveIterator.OfInt numbers;
    private final CompletableFuture<Void> done = new CompletableFuture<>();
    private int readers;
    private long lastAnswerUs;
    private boolean abandoned;

    Sweep(Stage stage, Client client, Witness witness, PrimitiveIterator.OfInt numbers) {
        this.stage = stage;
        this.client = client;
        this.witness = witness;
        this.numbers = numbers;
    }

    CompletableFuture<Void> start(int openReads) {
        lastAnswerUs = stage.nowUs();
        readers = openReads;
        for (int reader = 0; reader < openReads; reader++) {
            readNext();
        }
        return done;
    }

    private void readNext() {
        if (numbers.hasNext() && !abandoned) {
            read(numbers.nextInt());
        } else if (--readers == 0) {
            done.complete(null);
        }
    }

    private void read(int number) {
        witness.read(number, Client.ANY_NODE, 0, answered -> {
            if (answered) {
                lastAnswerUs = stage.nowUs();
                stage.progress().countReadBack();
                witness.follow(number, this::readNext);
            } else if (!stage.isPastHope() || stage.nowUs() - lastAnswerUs < MAX_STALL_US) {
                client.later(RETRY_MS, () -> read(number));
            } else {
                if (!abandoned) {
                    String id = stage.plan().ids().of(number);
                    stage.history()
                            .findings()
                            .broken(
                                    Promise.DURABLE,
                                    "no node answers for " + id + " at the end, so the ids after it were not read");
                }
                abandoned = true;
                readNext();
            }
        });
    }
}
