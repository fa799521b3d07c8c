package pay.tessaly.simulation.check;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import pay.tessaly.simulation.record.Evidence;
import pay.tessaly.simulation.record.Resource;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Violation;
import tools.jackson.databind.JsonNode;

/** Promise 4: no answer is older than one that arrived before its request was sent. */
public final class ReadsMoveForward {
    private static final Map<String, Set<String>> MAY_BECOME = Map.of(
            "authorized", Set.of("completed", "compensating", "compensated"),
            "compensating", Set.of("compensated"),
            "paid", Set.of("returned"));

    private record Acknowledged(long atUs, JsonNode entry) {}

    private ReadsMoveForward() {}

    public static void check(Evidence evidence) {
        evidence.resources().forEach(resource -> checkStatuses(resource.sightings()));
        List<Acknowledged> acknowledged = acknowledged(evidence);
        evidence.balanceReads().stream()
                .collect(Collectors.groupingBy(read -> read.request().target()))
                .values()
                .forEach(reads -> {
                    checkBalances(reads, "debit", acknowledged, evidence.journal());
                    checkBalances(reads, "credit", acknowledged, evidence.journal());
                });
        Violation.unless(
                bySeller(evidence.followedJournal()).equals(bySeller(evidence.journal())),
                "following the journal's cursor gave other entries than a fresh read");
    }

    /** @param reads all of one account in one currency */
    private static void checkBalances(
            List<Reply> reads, String side, List<Acknowledged> acknowledged, List<JsonNode> journal) {
        long most = Postings.sum(journal.stream(), reads.getFirst(), side);
        long least = 0;
        int next = 0;
        for (Reply read :
                reads.stream().sorted(Comparator.comparingLong(Reply::sentUs)).toList()) {
            for (; next < acknowledged.size() && acknowledged.get(next).atUs < read.sentUs(); next++) {
                least += Postings.sum(Stream.of(acknowledged.get(next).entry), read, side);
            }
            long shown = read.number(side + 's');
            Violation.unless(
                    least <= shown && shown <= most, "%ss should be from %d to %d in %s", side, least, most, read);
        }
    }

    private static void checkStatuses(List<Reply> sightings) {
        for (Reply earlier : sightings) {
            for (Reply later : sightings) {
                String from = earlier.text("status");
                String to = later.text("status");
                boolean forward = from.equals(to)
                        ? later.number("version") >= earlier.number("version")
                        : later.number("version") > earlier.number("version")
                                && (from.equals("pending")
                                        || MAY_BECOME
                                                .getOrDefault(from, Set.of())
                                                .contains(to));
                Violation.unless(
                        forward || later.sentUs() <= earlier.receivedUs(),
                        "a status went back: %s, after %s",
                        later,
                        earlier);
            }
        }
    }

    /** A final status acknowledges all of a resource's entries, and any answer a payout's reservation. */
    private static List<Acknowledged> acknowledged(Evidence evidence) {
        Map<String, List<JsonNode>> entries = evidence.entriesByOwner();
        List<Acknowledged> acknowledged = new ArrayList<>();
        for (Resource resource : evidence.resources()) {
            for (JsonNode entry : entries.getOrDefault(resource.wish().id(), List.of())) {
                Optional<Reply> answer = entry.path("kind").asString().equals("payout_reserved")
                        ? resource.sightings().stream().findFirst()
                        : resource.ending().filter(_ -> LedgerMatchesOutcomes.isOfSaga(entry));
                answer.ifPresent(reply -> acknowledged.add(new Acknowledged(reply.receivedUs(), entry)));
            }
        }
        acknowledged.sort(Comparator.comparingLong(Acknowledged::atUs));
        return acknowledged;
    }

    private static Map<String, List<JsonNode>> bySeller(List<JsonNode> entries) {
        return entries.stream()
                .collect(Collectors.groupingBy(entry -> entry.path("seller").asString("")));
    }
}
