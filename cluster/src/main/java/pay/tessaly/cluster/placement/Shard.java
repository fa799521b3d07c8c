package pay.tessaly.cluster.placement;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;

/**
 * Where one Raft group lives. Its members are always slots 0, 1 and 2; a replica moves by giving its slot to another
 * node under a higher epoch.
 *
 * @param index its number among the shards of its kind, which decides its range of hashes
 * @param preferred the slot that should lead
 */
public record Shard(
        int id,
        String kind,
        int index,
        List<Seat> seats,
        int preferred,
        @Nullable Move move) implements Encodable {
    public static final int SLOTS = 3;
    public static final int NO_SLOT = -1;
    public static final int DIRECTORY_ID = 0;
    public static final String DIRECTORY_KIND = "directory";

    /** Epochs start at 1. */
    public record Seat(String node, int epoch) {}

    /**
     * First {@code to} copies the shard while {@code from} still has the seat. Then the seat is switched, and
     * {@code from} keeps its data until the move is cleared.
     *
     * @param ticket from the switch on, that of the copy which may inherit the seat; else 0
     */
    public record Move(int slot, String from, String to, long ticket) {}

    public String node(int slot) {
        return seats.get(slot).node;
    }

    /** The node that will have the slot once the move, if any, is over. */
    public String destination(int slot) {
        return move != null && move.slot == slot ? move.to : node(slot);
    }

    /** The other two slots. */
    public IntStream peers(int slot) {
        return IntStream.of((slot + 1) % SLOTS, (slot + 2) % SLOTS);
    }

    public Shard preferring(int slot) {
        return new Shard(id, kind, index, seats, slot, move);
    }

    public Shard moving(@Nullable Move next) {
        return new Shard(id, kind, index, seats, preferred, next);
    }

    /** With the slot given to this node, under the next epoch. */
    public Shard seating(int slot, String node) {
        List<Seat> next = new ArrayList<>(seats);
        next.set(slot, new Seat(node, seats.get(slot).epoch + 1));
        return new Shard(id, kind, index, List.copyOf(next), preferred, move);
    }

    /** A number for the slot and its epoch, above 0. */
    public int seatNumber(int slot) {
        return seats.get(slot).epoch * SLOTS + slot;
    }

    public int slotOf(String node) {
        int slot = SLOTS - 1;
        while (slot > NO_SLOT && !seats.get(slot).node.equals(node)) {
            slot--;
        }
        return slot;
    }

    /** Whether this node has, or should get, a copy of the shard. */
    public boolean involves(String node) {
        return slotOf(node) != NO_SLOT || (move != null && (move.from.equals(node) || move.to.equals(node)));
    }

    public boolean isMovingTo(String node) {
        return move != null && move.to.equals(node);
    }

    /** The slots in the order in which they should lead. It varies, so that a dead node's shards go to both peers. */
    public List<Integer> succession() {
        int step = 1 + index / SLOTS % 2;
        return List.of(preferred, (preferred + step) % SLOTS, (preferred + 2 * step) % SLOTS);
    }

    @Override
    public void write(Encoder out) {
        out.number(id)
                .text(kind)
                .number(index)
                .list(seats, (seat, to) -> to.text(seat.node).number(seat.epoch));
        out.number(preferred).flag(move != null);
        if (move != null) {
            out.number(move.slot).text(move.from).text(move.to).number(move.ticket);
        }
    }

    static Shard read(Decoder in) {
        return new Shard(
                in.count(),
                in.text(),
                in.count(),
                in.list(from -> new Seat(from.text(), from.count())),
                in.count(),
                in.flag() ? new Move(in.count(), in.text(), in.text(), in.number()) : null);
    }
}
