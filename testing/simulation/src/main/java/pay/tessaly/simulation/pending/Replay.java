package pay.tessaly.simulation.pending;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import pay.tessaly.simulation.world.Violation;
import tools.jackson.databind.JsonNode;

/** Goes through the journal, and checks that no payout ever had money that was still meant to be pending. */
final class Replay {
    /** What one leg's entries add up to so far. */
    static final class Share {
        final Leg leg;
        boolean sold;
        boolean released;

        /** By its sale, refunds and late facts. */
        long earned;

        long pending;

        Share(Leg leg) {
            this.leg = leg;
        }

        /** Funds that are released with nothing left, or at their sale, have no entry for it. */
        void check(long timeMs, Object when) {
            boolean isFree = !leg.isDeferred() || !sold || released;
            Violation.unless(
                    isFree
                            ? pending == 0
                            : pending == Math.max(0, earned) || (pending == 0 && leg.mayBeReleasedAt(timeMs)),
                    "leg %s has earned %d, but has %d pending, at %s",
                    leg,
                    earned,
                    pending,
                    when);
        }
    }

    private final Map<String, Share> shares = new TreeMap<>();

    /** By account and currency. */
    private final Map<String, Long> balances = new TreeMap<>();

    Replay(List<Leg> legs, List<JsonNode> journal) {
        legs.forEach(leg -> shares.put(leg.toString(), new Share(leg)));
        journal.forEach(this::add);
    }

    private void add(JsonNode entry) {
        String seller = entry.path("seller").asString("");
        String kind = entry.path("kind").asString();
        String currency = entry.path("currency").asString();
        long postedMs = Instant.parse(entry.path("posted_at").asString()).toEpochMilli();
        long payable = post(entry, "seller:" + seller + ":payable");
        long pending = post(entry, "seller:" + seller + ":pending");
        Share share = shares.get(entry.path("checkout").asString("") + '/' + seller);
        if (kind.equals("payout_reserved")) {
            Violation.unless(balance(seller, "payable", currency) >= 0, "%s takes more than is payable", entry);
            shares.values().stream()
                    .filter(each -> each.leg.seller.equals(seller))
                    .forEach(each -> each.check(postedMs, entry));
        } else if (share != null && kind.startsWith("funds_")) {
            Violation.unless(!share.released && payable == -pending, "%s moves funds that it shouldn't", entry);
            if (kind.equals("funds_released")) {
                Violation.unless(
                        share.leg.mayBeReleasedAt(postedMs) && -pending == share.earned,
                        "%s is early, or isn't the %d that the leg has earned",
                        entry,
                        share.earned);
                share.released = true;
            }
            share.pending += pending;
        } else if (share != null) {
            share.sold |= kind.equals("sale");
            share.earned += payable;
        }
    }

    private long post(JsonNode entry, String account) {
        long change = entry.path("postings")
                .valueStream()
                .filter(posting -> posting.path("account").asString().equals(account))
                .mapToLong(posting ->
                        posting.path("credit").asLong() - posting.path("debit").asLong())
                .sum();
        balances.merge(account + ' ' + entry.path("currency").asString(), change, Long::sum);
        return change;
    }

    long balance(String seller, String account, String currency) {
        return balances.getOrDefault("seller:" + seller + ':' + account + ' ' + currency, 0L);
    }

    Iterable<Share> shares() {
        return shares.values();
    }
}
