package pay.tessaly.base;

import java.util.stream.IntStream;

/**
 * Up to 64 neighbouring records of a {@link PackedMap}, each behind its length. They are numbered as they were added. It never
 * changes, so an image may keep it while the map goes on with another.
 *
 * @param starts where each stored record starts, and then where the last ends
 * @param stored has a bit for each record that is in the bytes
 * @param live has one for each of those that is still in the map
 */
@SuppressWarnings("ArrayRecordComponent")
record PackedBlock(byte[] bytes, int[] starts, long stored, long live, int liveBytes) implements Encodable {
    static final int MAX_RECORDS = Long.SIZE;

    private static final int CACHE_LINE_BYTES = 64;

    /** The processor itself reads ahead in a longer record. */
    private static final int TOUCHED_BYTES = 8 * CACHE_LINE_BYTES;

    Decoder record(int number) {
        int place = placeOf(number);
        return new Decoder(bytes, starts[place], starts[place + 1]).nested();
    }

    /** Reads a byte of each of a record's first cache lines, and gives their sum. */
    int touch(int number) {
        int place = placeOf(number);
        int last = starts[place + 1] - 1;
        int sum = 0;
        for (int line = 0; line < TOUCHED_BYTES; line += CACHE_LINE_BYTES) {
            sum += bytes[Math.min(starts[place] + line, last)];
        }
        return sum;
    }

    IntStream numbers() {
        return IntStream.range(0, MAX_RECORDS).filter(number -> (live >>> number & 1) != 0);
    }

    private int placeOf(int number) {
        return Long.bitCount(stored & ((1L << number) - 1));
    }

    int lengthOf(int number) {
        int place = placeOf(number);
        return starts[place + 1] - starts[place];
    }

    int deadBytes() {
        return starts[Long.bitCount(stored)] - liveBytes;
    }

    PackedBlock without(int number) {
        return new PackedBlock(bytes, starts, stored, live & ~(1L << number), liveBytes - lengthOf(number));
    }

    /** The live records, in arrays of their own. */
    PackedBlock compacted() {
        byte[] kept = new byte[liveBytes];
        int[] keptStarts = new int[Long.bitCount(live) + 1];
        int place = 0;
        for (long left = live; left != 0; left &= left - 1, place++) {
            int number = Long.numberOfTrailingZeros(left);
            System.arraycopy(bytes, starts[placeOf(number)], kept, keptStarts[place], lengthOf(number));
            keptStarts[place + 1] = keptStarts[place] + lengthOf(number);
        }
        return new PackedBlock(kept, keptStarts, live, live, liveBytes);
    }

    @Override
    public void write(Encoder out) {
        for (long left = live; left != 0; left &= left - 1) {
            int number = Long.numberOfTrailingZeros(left);
            out.raw(bytes, starts[placeOf(number)], lengthOf(number));
        }
    }
}
