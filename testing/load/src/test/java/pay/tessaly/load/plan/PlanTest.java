package pay.tessaly.load.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import pay.tessaly.load.Workloads;

class PlanTest {
    private static Plan plan(String fields, double base, Part part) {
        return new Plan(Workloads.with(fields), base, part, 3, 1);
    }

    private static List<Integer> sellers(Plan plan, int fromLeg, int toLeg) {
        return IntStream.range(fromLeg, toLeg).map(plan::seller).boxed().toList();
    }

    private static Map.Entry<Integer, Long> busiest(IntStream sellers) {
        return sellers
                .boxed()
                .collect(Collectors.groupingBy(Function.identity(), Collectors.counting()))
                .entrySet()
                .stream()
                .max(Map.Entry.comparingByValue())
                .orElseThrow();
    }

    @Test
    void arrivalsFollowTheRamp() {
        Plan plan = plan("\"arrival\": [{\"at_s\": 0, \"rate\": 0}, {\"at_s\": 10, \"rate\": 2}]", 10_000, Part.WHOLE);
        assertThat(plan.checkouts()).isCloseTo(100_000, withinPercentage(2));
        assertThat(IntStream.range(0, plan.checkouts())
                        .filter(checkout -> plan.scheduledUs(checkout) < 5_000_000)
                        .count())
                .isCloseTo(25_000, withinPercentage(3));
    }

    @Test
    void theSeedDecidesEveryCart() {
        Plan plan = plan("", 100, Part.WHOLE);
        assertThat(sellers(plan("", 100, Part.WHOLE), 0, 100)).isEqualTo(sellers(plan, 0, 100));
        assertThat(sellers(plan("\"seed\": 2", 100, Part.WHOLE), 0, 100)).isNotEqualTo(sellers(plan, 0, 100));
    }

    @Test
    void aCartOfAllSellersIsDrawnEvenUnderASteepSkew() {
        Plan plan = plan("\"sellers\": {\"count\": 50, \"zipf_s\": 10}, \"cart_sizes\": {\"50\": 1}", 10, Part.WHOLE);
        for (int checkout = 0; checkout < plan.checkouts(); checkout++) {
            assertThat(sellers(plan, plan.firstLeg(checkout), plan.endLeg(checkout)))
                    .hasSize(50)
                    .doesNotHaveDuplicates();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void idsSortAtRandom(boolean areUuids) {
        Ids ids = new Ids(1, Part.WHOLE, areUuids);
        assertThat(IntStream.range(0, 10_000)
                        .filter(number -> ids.of(number).compareTo(ids.of(number + 1)) < 0)
                        .count())
                .isBetween(3000L, 7000L);
        assertThat(IntStream.range(0, 10_000)).allMatch(number -> ids.number(ids.of(number), 10_000) == number);
    }

    @Test
    void partsShareTheRateAndTheHotSellerButNoIds() {
        String hot =
                "\"sellers\": {\"count\": 9999, \"hot\": [{\"from_s\": 0, \"to_s\": 5, \"sellers\": 1, \"share\": 0.5}]}";
        Plan first = plan(hot, 4000, new Part(0, 2));
        Plan second = plan(hot, 4000, new Part(1, 2));
        var hotOfFirst = busiest(IntStream.range(0, first.legs()).map(first::seller));
        assertThat(first.checkouts()).isCloseTo(20_000, withinPercentage(3));
        assertThat(hotOfFirst.getValue()).isCloseTo(5000, withinPercentage(5));
        assertThat(busiest(IntStream.range(0, second.legs()).map(second::seller))
                        .getKey())
                .isEqualTo(hotOfFirst.getKey());
        assertThat(first.ids().number(first.ids().of(77), 100)).isEqualTo(77);
        assertThat(first.ids().number(second.ids().of(77), 100)).isEqualTo(Ids.OTHER_PART);
        assertThat(first.ids().number(first.ids().of(100), 100)).isEqualTo(Ids.MALFORMED);
        assertThat(first.ids().number(new Ids(2, Part.WHOLE, false).of(77), 100))
                .isEqualTo(Ids.OTHER_RUN);
    }
}
