package pay.tessaly.load.history;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Broken promises, and the reasons why a run proves less than its file asks. Any thread may add to it. */
public final class Findings {
    private static final int MAX_EXAMPLES = 5;

    private final long[] counts = new long[Promise.values().length];
    private final List<List<String>> examples = Stream.of(Promise.values())
            .<List<String>>map(_ -> new ArrayList<>())
            .toList();
    private final Set<String> gaps = new LinkedHashSet<>();

    public synchronized void broken(Promise promise, String example) {
        if (counts[promise.ordinal()]++ < MAX_EXAMPLES) {
            examples.get(promise.ordinal()).add(example);
        }
    }

    /** Notes something that was not played or could not be checked. The run can then be partial at best. */
    public synchronized void gap(String reason) {
        gaps.add(reason);
    }

    public synchronized long count(Promise promise) {
        return counts[promise.ordinal()];
    }

    public synchronized List<String> examples(Promise promise) {
        return List.copyOf(examples.get(promise.ordinal()));
    }

    public List<Promise> brokenPromises() {
        return Stream.of(Promise.values()).filter(promise -> count(promise) > 0).toList();
    }

    public synchronized List<String> gaps() {
        return List.copyOf(gaps);
    }
}
