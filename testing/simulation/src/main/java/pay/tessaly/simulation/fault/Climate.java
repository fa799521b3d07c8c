package pay.tessaly.simulation.fault;

import java.util.List;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.World;

/** The gateway's weather. Even a calm one takes time, declines some calls and decides others later. */
final class Climate {
    private static final List<Double> LATE_MS = List.of(1000.0, 29_900.0);

    private final World world;
    private final Timeline time;
    private final Weather calm;

    Climate(World world) {
        this.world = world;
        time = world.time();
        calm = draw(0, time.between(1, 200));
        world.gateway().setWeather(calm);
    }

    /** Returns what ends it. */
    Runnable storm() {
        Weather storm = draw(1, time.between(5, 1500));
        time.trace(storm::toString);
        world.gateway().setWeather(storm);
        return () -> world.gateway().setWeather(calm);
    }

    private Weather draw(double severity, long medianMs) {
        return new Weather(
                0,
                new Weather.Latency((double) medianMs, 4.0 * medianMs),
                0.05,
                0.05,
                0.15,
                0.05 + share(severity),
                share(severity),
                share(severity),
                share(severity),
                LATE_MS,
                share(severity),
                share(severity),
                share(2),
                share(5),
                share(5),
                time.any(List.of(0.0, 0.5, 1.0)),
                time.chance(0.15 * severity) ? Double.valueOf((double) time.between(1, 30)) : null,
                time.chance(0.1 * severity));
    }

    private double share(double severity) {
        return time.chance(0.4) ? 0 : severity * time.random().nextDouble(0.2);
    }
}
