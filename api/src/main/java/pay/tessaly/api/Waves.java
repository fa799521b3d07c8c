package pay.tessaly.api;

import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/**
 * How a request for one page goes through the shards: first one, which often fills the page, and then more and more of
 * them side by side.
 */
public final class Waves {
    /** With more shards left than this, it pays to find out first which of them have anything. */
    public static final int WIDEST = 64;

    private static final int GROWTH = 4;

    private int width = 1;

    public <T> List<T> next(Queue<T> unread, int most) {
        List<T> wave = new ArrayList<>();
        while (wave.size() < Math.min(width, most) && !unread.isEmpty()) {
            wave.add(unread.remove());
        }
        width = Math.min(WIDEST, width * GROWTH);
        return wave;
    }

    public boolean hasBegun() {
        return width > 1;
    }
}
