package pay.tessaly.cluster.io;

import io.netty.channel.EventLoop;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** Takes all of a node's packets for one peer to one loop, which sends those that have gathered in one segment. */
final class Carriers {
    interface Writer {
        void write(int loop, String address, byte[] packet);
    }

    interface Flusher {
        void flush(int loop, String address);
    }

    private record Parcel(String address, byte[] packet) {}

    private final List<Carrier> carriers;
    private final String ownAddress;
    private final BooleanSupplier when;
    private final Writer writer;
    private final Flusher flusher;

    Carriers(List<EventLoop> loops, String ownAddress, BooleanSupplier when, Writer writer, Flusher flusher) {
        carriers = IntStream.range(0, loops.size())
                .mapToObj(index -> new Carrier(index, loops.get(index)))
                .toList();
        this.ownAddress = ownAddress;
        this.when = when;
        this.writer = writer;
        this.flusher = flusher;
    }

    boolean areUsed() {
        return when.getAsBoolean();
    }

    /** Both ends choose the same loop, so that they can share the connection. */
    int loopOf(String address) {
        return Math.floorMod(ownAddress.hashCode() + address.hashCode(), carriers.size());
    }

    /** On any thread. */
    void send(String address, byte[] packet) {
        carriers.get(loopOf(address)).add(new Parcel(address, packet));
    }

    private final class Carrier {
        private final int index;
        private final EventLoop loop;
        private final Queue<Parcel> parcels = new ConcurrentLinkedQueue<>();
        private final AtomicBoolean isDue = new AtomicBoolean();

        Carrier(int index, EventLoop loop) {
            this.index = index;
            this.loop = loop;
        }

        void add(Parcel parcel) {
            parcels.add(parcel);
            if (isDue.compareAndSet(false, true)) {
                loop.execute(this::sendAll);
            }
        }

        private void sendAll() {
            isDue.set(false);
            Set<String> written = new HashSet<>();
            for (Parcel parcel = parcels.poll(); parcel != null; parcel = parcels.poll()) {
                writer.write(index, parcel.address, parcel.packet);
                written.add(parcel.address);
            }
            written.forEach(address -> flusher.flush(index, address));
        }
    }
}
