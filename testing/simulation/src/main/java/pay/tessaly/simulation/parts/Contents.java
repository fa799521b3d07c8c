package pay.tessaly.simulation.parts;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.regex.MatchResult;
import java.util.stream.Collectors;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.money.part.PartTag;
import pay.tessaly.money.part.ShardState;
import pay.tessaly.simulation.world.Violation;

/** What each part of a shard holds at one moment. Bytes are kept as text, which can be compared and searched. */
record Contents(Map<PartTag, String> sections) {
    /** One record of a history. */
    record Stored(int kind, String key, String value) {
        static Stored of(ShardHistory.Item item) {
            return new Stored(item.kind(), item.key(), text(item.value().fork().rest()));
        }

        static List<Stored> from(long position, ShardHistory history) {
            List<Stored> records = new ArrayList<>();
            history.scan(position, item -> records.add(of(item)));
            return records;
        }
    }

    static Contents of(ShardState state) {
        Map<PartTag, String> sections = new EnumMap<>(PartTag.class);
        state.parts().stream()
                .filter(part -> state.level().atLeast(part.tag().since()))
                .forEach(part -> sections.put(part.tag(), text(part.toBytes())));
        return new Contents(sections);
    }

    static String text(byte[] bytes) {
        return new String(bytes, ISO_8859_1);
    }

    /** How often each checkout is named. It knows nothing of any part's form. */
    static Map<String, Long> mentions(String bytes) {
        return Traffic.CHECKOUT_ID
                .matcher(bytes)
                .results()
                .collect(Collectors.groupingBy(MatchResult::group, Collectors.counting()));
    }

    String of(PartTag tag) {
        return sections.getOrDefault(tag, "");
    }

    void requireSame(Contents other, String when) {
        for (PartTag tag : PartTag.values()) {
            Violation.unless(of(tag).equals(other.of(tag)), "%s differs %s", tag, when);
        }
    }

    /**
     * Each part must name these checkouts afterwards as often as it does now.
     *
     * @param elsewhere what has been moved out of memory meanwhile
     */
    void requireKept(Predicate<String> ids, Contents later, String elsewhere, String when) {
        sections.forEach((tag, section) -> {
            Map<String, Long> kept = mentions(later.of(tag) + elsewhere);
            mentions(section)
                    .forEach((id, times) -> Violation.unless(
                            !ids.test(id) || kept.getOrDefault(id, 0L) >= times,
                            "%s has lost what it held of %s %s",
                            tag,
                            id,
                            when));
        });
    }
}
