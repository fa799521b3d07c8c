package pay.tessaly.load.exchange;

import java.io.IOException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import pay.tessaly.load.plan.Part;

/** The parts that audit one run together. All of them must make the same calls in the same order. */
public final class Peers {
    private static final int ROLL_CALL = 0;

    private final Part self;
    private final @Nullable Mail mail;
    private int rounds;

    /** Where a round's records go. Any thread may call it, and one thread's records reach a part in their order. */
    public interface Outlet<T> {
        void send(int part, T record) throws IOException, InterruptedException;
    }

    public interface Source<T> {
        void emit(Outlet<T> outlet) throws IOException, InterruptedException;
    }

    private Peers(Part self, @Nullable Mail mail) {
        this.self = self;
        this.mail = mail;
    }

    public static Peers alone() {
        return new Peers(Part.WHOLE, null);
    }

    /** Tells the other parts that this one is playing. */
    public static void enrol(Part self, Mail mail) throws IOException, InterruptedException {
        for (int part = 0; part < self.count(); part++) {
            if (part != self.index()) {
                mail.send(part, ROLL_CALL, new byte[1]);
            }
        }
    }

    /** Call it once, after the run. Unless every part has enrolled, some share would go unread, so each audits alone. */
    public static Peers enrolled(Part self, Mail mail) {
        boolean all = self.count() > 1 && mail.poll(self.index(), ROLL_CALL).length == self.count() - 1;
        return all ? new Peers(self, mail) : alone();
    }

    /** This part's place among those that audit together. */
    public Part self() {
        return self;
    }

    /**
     * One round. It returns once every part's source has ended, and all that they sent to this part is in the sink. If
     * any source fails, it fails for all.
     *
     * @param sink called on the source's threads for this part's own records, and on one other thread for the rest
     */
    public <T> void shuffle(Class<T> type, Source<T> source, Consumer<T> sink)
            throws IOException, InterruptedException {
        if (mail == null) {
            source.emit((_, record) -> sink.accept(record));
        } else {
            new Round<>(mail, self, ++rounds, type, sink).run(source);
        }
    }

    public <T> void sendToAll(Outlet<T> outlet, T record) throws IOException, InterruptedException {
        for (int part = 0; part < self.count(); part++) {
            outlet.send(part, record);
        }
    }

    public void awaitAll() throws IOException, InterruptedException {
        shuffle(Boolean.class, _ -> {}, _ -> {});
    }

    /** Whether it holds for any part. No part gets its answer before all have asked. */
    public boolean any(boolean holds) throws IOException, InterruptedException {
        AtomicBoolean any = new AtomicBoolean();
        shuffle(Boolean.class, outlet -> sendToAll(outlet, holds), each -> any.compareAndSet(false, each));
        return any.get();
    }
}
