package pay.tessaly.gatewaysimulator.rules;

import java.util.function.Supplier;
import pay.tessaly.gatewaysimulator.model.Weather;

/** One thread's view of the gateway: the shared state, with that thread's clock and draws. */
record Worker(SimulatedGateway gateway, Surroundings surroundings, Dice dice) {
    /** How soon waiting answers notice that the weather was changed by hand. */
    private static final long SILENCE_RECHECK_US = 500_000;

    long nowUs() {
        return surroundings.nowUs();
    }

    Weather weather() {
        return gateway.conditions().weatherAt(nowUs());
    }

    /** Runs the task, which sends something about a reference, now or when the silence ends. */
    void whenAudible(Supplier<String> reference, Runnable task) {
        if (weather().silent()) {
            gateway.book.noteFault(reference.get());
            long waitUs = Math.min(SILENCE_RECHECK_US, gateway.conditions().untilChangeUs(nowUs()));
            surroundings.schedule(waitUs, () -> whenAudible(reference, task));
        } else {
            task.run();
        }
    }
}
