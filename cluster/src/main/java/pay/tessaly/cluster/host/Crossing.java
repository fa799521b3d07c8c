package pay.tessaly.cluster.host;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;

/** Takes tasks from one loop to another, in order. All those of one turn cross together, and so wake the other loop once. */
public final class Crossing implements Executor {
    private final Executor from;
    private final Executor to;
    private final Executor onArrival;
    private final Runnable cross = this::cross;
    private List<Runnable> gathered = new ArrayList<>();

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
        to.execute(() -> tasks.forEach(onArrival::execute));
    }
}
