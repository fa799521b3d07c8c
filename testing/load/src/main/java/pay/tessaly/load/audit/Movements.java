package pay.tessaly.load.audit;

/** How often one kind of movement happened for each leg or transfer, and under which gateway operation. */
final class Movements {
    private final byte[] counts;
    private final int[] operationHashes;

    Movements(int capacity) {
        counts = new byte[capacity];
        operationHashes = new int[capacity];
    }

    void add(int index, String operationId) {
        counts[index] = (byte) Math.min(counts[index] + 1, Byte.MAX_VALUE);
        operationHashes[index] = operationId.hashCode();
    }

    int count(int index) {
        return counts[index];
    }

    /** With several movements this knows only the last, but then their number is already a finding. */
    boolean isOperation(int index, String operationId) {
        return counts[index] > 0 && operationHashes[index] == operationId.hashCode();
    }
}
