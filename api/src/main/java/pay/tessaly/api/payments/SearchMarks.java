package pay.tessaly.api.payments;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import pay.tessaly.api.Problem;
import pay.tessaly.backoffice.search.Searched;
import pay.tessaly.money.saga.Verdict;

/**
 * What a search's cursor remembers beside its places.
 *
 * @param asOf each shard's {@link Searched#asOf}
 */
record SearchMarks(List<Inherited> inherited, long[] asOf) {
    private static final int NUMBERS_EACH = 4;

    /** How far the search had got in a shard that has since given ids to the heir. The heir's own places are another history's. */
    record Inherited(int heir, int from, long before, long asOf) {
        Inherited passedTo(int child) {
            return new Inherited(child, from, before, asOf);
        }
    }

    static SearchMarks of(long[] marks) {
        if (marks.length == 0) {
            return new SearchMarks(List.of(), marks);
        }
        if (marks[0] < 0 || marks[0] > (marks.length - 1) / NUMBERS_EACH) {
            throw Problem.of(Verdict.BAD_CURSOR);
        }
        int end = 1 + NUMBERS_EACH * (int) marks[0];
        return new SearchMarks(
                IntStream.iterate(1, at -> at < end, at -> at + NUMBERS_EACH)
                        .mapToObj(
                                at -> new Inherited((int) marks[at], (int) marks[at + 1], marks[at + 2], marks[at + 3]))
                        .toList(),
                Arrays.copyOfRange(marks, end, marks.length));
    }

    long[] numbers() {
        LongStream.Builder all = LongStream.builder().add(inherited.size());
        inherited.forEach(
                each -> all.add(each.heir).add(each.from).add(each.before).add(each.asOf));
        return LongStream.concat(all.build(), Arrays.stream(asOf)).toArray();
    }
}
