package pay.tessaly.cli.bench;

import java.io.PrintStream;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/**
 * What a {@link Ramp} found. Rates are checkouts offered a second, and 0 if no step qualifies.
 *
 * @param capacityPerS of the highest step that was carried
 * @param promptCapacityPerS of the highest that also added little time
 */
record Capacity(double capacityPerS, double promptCapacityPerS, Bound capacityBound, List<Step> rampSteps)
        implements Instrument.Reading {
    private static final double MAX_REFUSED_SHARE = 0.005;

    /** A cluster that has fallen behind accepts all that comes until its queues are full. */
    private static final double MAX_ADDED_P50_MS = 500;

    private static final double PROMPT_P99_MS = 100;
    private static final double MAX_TOOLS_SHARE = 0.85;
    private static final double MAX_GENERATOR_LAG_MS = 100;
    private static final int STEPS_A_PRINTED_ROW = 3;

    enum Bound {
        NODES("The nodes were the limit."),
        TOOLS("THE TOOLS MAY HAVE BEEN THE LIMIT: give them more CPUs."),
        TOP_OF_RAMP("THE NODES CARRIED THE WHOLE RAMP: raise --base."),
        FOOT_OF_RAMP("THE NODES CARRIED NONE OF THE RAMP: lower --base.");

        private final String advice;

        Bound(String advice) {
            this.advice = advice;
        }
    }

    /** @param toolsShare of their CPUs, used by the gateway and the load generator */
    record Step(
            double rate, double refusedShare, double addedP50Ms, double addedP99Ms, double cpuUs, double toolsShare) {
        private boolean wasCarried() {
            return refusedShare < MAX_REFUSED_SHARE && addedP50Ms <= MAX_ADDED_P50_MS;
        }
    }

    /** @param steps by rising rate */
    static Capacity of(List<Step> steps, double generatorLagMs) {
        List<Step> carried = steps.reversed().stream().filter(Step::wasCarried).toList();
        Optional<Step> prompt = carried.stream()
                .filter(step -> step.addedP99Ms <= PROMPT_P99_MS)
                .findFirst();
        Step best = carried.isEmpty() ? steps.getFirst() : carried.getFirst();
        Bound bound;
        if (steps.getLast().wasCarried()) {
            bound = Bound.TOP_OF_RAMP;
        } else if (best.toolsShare > MAX_TOOLS_SHARE || generatorLagMs > MAX_GENERATOR_LAG_MS) {
            bound = Bound.TOOLS;
        } else {
            bound = carried.isEmpty() ? Bound.FOOT_OF_RAMP : Bound.NODES;
        }
        return new Capacity(
                carried.isEmpty() ? 0 : best.rate, prompt.map(Step::rate).orElse(0.0), bound, steps);
    }

    @Override
    public void print(PrintStream out) {
        out.printf("%nRamp  offered  refused  added p50    p99  us a checkout  tools busy%n");
        for (int index = 0; index < rampSteps.size(); index++) {
            Step step = rampSteps.get(index);
            if (index % STEPS_A_PRINTED_ROW == 0 || step.rate == capacityPerS) {
                out.printf(
                        Locale.ROOT,
                        "%,13.0f %7.1f%% %10.0f %6.0f %14.0f %10.0f%%%n",
                        step.rate,
                        100 * step.refusedShare,
                        step.addedP50Ms,
                        step.addedP99Ms,
                        step.cpuUs,
                        100 * step.toolsShare);
            }
        }
        out.printf(
                Locale.ROOT,
                "  Capacity %.0f a second, and %.0f within %.0f ms at p99. %s%n",
                capacityPerS,
                promptCapacityPerS,
                PROMPT_P99_MS,
                capacityBound.advice);
    }
}
