package pay.tessaly.gatewaysimulator.rules;

import java.io.ByteArrayOutputStream;
import java.util.HashMap;
import java.util.Map;

/** Bytes that the parts of one load leave for each other. They all know the gateways, and need know nothing of each other. */
final class Mailboxes {
    private static final int FULL_BYTES = 2 << 20;

    private final Map<String, ByteArrayOutputStream> boxes = new HashMap<>();

    /** Returns false, and keeps nothing, if the box is full. */
    synchronized boolean append(String name, byte[] bytes) {
        ByteArrayOutputStream box = boxes.computeIfAbsent(name, _ -> new ByteArrayOutputStream());
        if (box.size() >= FULL_BYTES) {
            return false;
        }
        box.writeBytes(bytes);
        return true;
    }

    synchronized byte[] take(String name) {
        ByteArrayOutputStream box = boxes.remove(name);
        return box == null ? new byte[0] : box.toByteArray();
    }
}
