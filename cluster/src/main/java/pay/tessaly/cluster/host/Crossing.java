package pay.tessaly.cluster.host;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;

/** Takes tasks from one loop to another, in order. All those of one turn cross together, and so wake the other loop once. */
public final class Crossing implements Executor {
    /** A task whose data is in another core's cache, or in none. The loads for many overlap if they are made together. */
    public interface Prefetchable extends Runnable {
        /** Changes nothing, and gives any number that depends on those loads, or the compiler would drop them. */
        int prefetch();
    }

    private final Executor from;
    private final Executor to;
    private final Executor onArrival;
    private final Runnable cross = this::cross;
    private List<Runnable> gathered = new ArrayList<>();

    @SuppressWarnings("unused")
    private int prefetched;

    /** @param onArrival is given each task on the other loop */
    public Crossing(Executor from, Executor to, Executor onArrival) {
        this.onArrival = onArrival;
        this.from = from;
        this.to = to;
    }

    /** Called on the first loop. */
    @Override
    public void execute(Runnable task) {
        if (gathered.isEmpty()) {
            from.execute(cross);
        }
        gathered.add(task);
    }

    private void cross() {
        List<Runnable> tasks = gathered;
        gathered = new ArrayList<>(tasks.size());
        to.execute(() -> arrive(tasks));
    }

    private void arrive(List<Runnable> tasks) {
        int sum = 0;
        for (Runnable task : tasks) {
            sum += task instanceof Prefetchable cold ? cold.prefetch() : 0;
        }
        prefetched = sum;
        tasks.forEach(onArrival::execute);
    }
}
