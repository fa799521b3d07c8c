package pay.tessaly.engine.leader;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import pay.tessaly.money.checkout.Checkout;

/** The checkouts at one gateway that are in memory only because their time is up. */
final class EndingCheckouts {
    private final Map<String, Integer> bytesById = new HashMap<>();

    /** They wait for a call that the gateway can spare. The others' latest payment attempts are being given up. */
    private final Set<String> unvoided = new LinkedHashSet<>();

    private long bytes;

    boolean contains(String id) {
        return !bytesById.isEmpty() && bytesById.containsKey(id);
    }

    boolean isUnvoided(String id) {
        return unvoided.contains(id);
    }

    void queue(Checkout checkout) {
        count(checkout);
        unvoided.add(checkout.key());
    }

    void startVoid(Checkout checkout) {
        count(checkout);
        unvoided.remove(checkout.key());
    }

    private void count(Checkout checkout) {
        if (bytesById.put(checkout.key(), checkout.mostBytes()) == null) {
            bytes += checkout.mostBytes();
        }
    }

    void remove(String id) {
        Integer counted = bytesById.remove(id);
        bytes -= counted == null ? 0 : counted;
        unvoided.remove(id);
    }

    Stream<String> unvoided() {
        return unvoided.stream();
    }

    int unvoidedCount() {
        return unvoided.size();
    }

    int voidingCount() {
        return bytesById.size() - unvoided.size();
    }

    long bytes() {
        return bytes;
    }
}
