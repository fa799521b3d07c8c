package pay.tessaly.cli.bench;

import java.io.PrintStream;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** All nodes' CPU time for one accepted checkout, by stage. */
record StageCosts(Map<String, Cost> stages) implements Instrument.Reading {
    /** @param kernelUs the part that was spent in the kernel, or 0 where the system doesn't let a profiler see it */
    record Cost(double us, double kernelUs) {
        private static final Cost NONE = new Cost(0, 0);

        private Cost plus(Cost other) {
            return new Cost(us + other.us, kernelUs + other.kernelUs);
        }
    }

    /** @param stacks as {@link Stages#label} gives them */
    static StageCosts of(List<String> names, List<String> stacks, double usPerSample) {
        Map<String, Cost> stages = new LinkedHashMap<>();
        names.forEach(name -> stages.put(name, Cost.NONE));
        for (String stack : stacks) {
            double us = usPerSample * Integer.parseInt(stack.substring(stack.lastIndexOf(' ') + 1));
            stages.merge(
                    stack.substring(0, stack.indexOf(';')), new Cost(us, stack.contains("_[k]") ? us : 0), Cost::plus);
        }
        return new StageCosts(stages);
    }

    @Override
    public void print(PrintStream out) {
        out.printf("%nStages (us an accepted checkout)     all  kernel%n");
        stages.forEach((name, cost) -> print(name, cost, out));
        print("All stages", stages.values().stream().reduce(Cost.NONE, Cost::plus), out);
    }

    private static void print(String name, Cost cost, PrintStream out) {
        out.printf(Locale.ROOT, "  %-31s %6.1f %7.1f%n", name, cost.us, cost.kernelUs);
    }
}
