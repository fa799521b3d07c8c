package pay.tessaly.cli.local;

import static java.util.stream.Collectors.joining;

import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** CPU numbers in ascending order, written as taskset writes them: {@code 0-3,8}. */
public record CpuSet(List<Integer> cpus) {
    private static final Pattern RANGE = Pattern.compile("(\\d{1,4})(?:-(\\d{1,4}))?");

    public static CpuSet parse(String text) {
        return new CpuSet(Arrays.stream(text.split(",", -1))
                .flatMapToInt(CpuSet::parseRange)
                .distinct()
                .sorted()
                .boxed()
                .toList());
    }

    /** The CPUs that this process may run on. */
    public static CpuSet allowed() {
        return allowedTo(ProcessHandle.current().pid());
    }

    public static CpuSet allowedTo(long pid) {
        return parse(Proc.status(pid, "Cpus_allowed_list")
                .orElseThrow(() -> new CommandFailure("can't read /proc; a local cluster needs Linux")));
    }

    public int size() {
        return cpus.size();
    }

    public CpuSet without(CpuSet other) {
        return new CpuSet(cpus.stream().filter(cpu -> !other.cpus.contains(cpu)).toList());
    }

    /** One of {@code parts} even shares. With more parts than CPUs, neighbouring parts get the same CPU. */
    public CpuSet share(int index, int parts) {
        int from = index * size() / parts;
        return new CpuSet(cpus.subList(from, Math.max(from + 1, (index + 1) * size() / parts)));
    }

    /** taskset quietly drops CPUs that don't exist, which would leave a benchmark with fewer than it reports. */
    public void requireUsable() {
        String granted = Tools.run("taskset", "-c", toString(), "grep", "Cpus_allowed_list", "/proc/self/status");
        CpuSet missing = without(parse(granted.substring(granted.indexOf(':') + 1)));
        if (missing.size() > 0) {
            throw new CommandFailure("this machine doesn't offer CPUs " + missing);
        }
    }

    /** Moves every thread of this process onto these CPUs. Processes started later inherit them. */
    public void pinThisProcess() {
        Tools.run(
                "taskset",
                "-a",
                "-p",
                "-c",
                toString(),
                Long.toString(ProcessHandle.current().pid()));
    }

    /** A thread that has ended meanwhile is no failure. */
    public void pinThread(long id) {
        Tools.run("sh", "-c", "taskset -pc %s %d || [ ! -e /proc/%d ]".formatted(this, id, id));
    }

    @Override
    public String toString() {
        return cpus.stream().map(String::valueOf).collect(joining(","));
    }

    private static IntStream parseRange(String text) {
        Matcher range = RANGE.matcher(text.strip());
        if (range.matches()) {
            int first = Integer.parseInt(range.group(1));
            int last = range.group(2) == null ? first : Integer.parseInt(range.group(2));
            if (first <= last) {
                return IntStream.rangeClosed(first, last);
            }
        }
        throw new IllegalArgumentException("expected CPUs such as 0-11 or 0,2,4-7, but found '" + text + "'");
    }
}
