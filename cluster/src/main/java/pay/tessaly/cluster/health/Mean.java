package pay.tessaly.cluster.health;

/** The mean of the samples since it was last taken. With none, it stays as it was. Any thread may use it. */
final class Mean {
    private long total;
    private int count;
    private long last;

    synchronized void add(long sample) {
        total += sample;
        count++;
    }

    synchronized long take() {
        if (count > 0) {
            last = Math.max(0, total / count);
        }
        total = 0;
        count = 0;
        return last;
    }
}
