package pay.tessaly.money;

import java.util.List;
import java.util.stream.Stream;

/** Every order in which some events can come. */
public final class Orders {
    private Orders() {}

    /**
     * @param events distinct words
     * @param rules each is like {@code sale<refund}
     */
    public static List<List<String>> of(String events, List<String> rules) {
        return of(List.of(events.split(" ", -1)), rules).toList();
    }

    private static Stream<List<String>> of(List<String> events, List<String> rules) {
        return events.isEmpty()
                ? Stream.of(List.of())
                : events.stream()
                        .filter(first -> events.stream().noneMatch(other -> rules.contains(other + '<' + first)))
                        .flatMap(first -> of(
                                        events.stream()
                                                .filter(each -> !each.equals(first))
                                                .toList(),
                                        rules)
                                .map(rest -> Stream.concat(Stream.of(first), rest.stream())
                                        .toList()));
    }
}
