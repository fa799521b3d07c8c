package pay.tessaly.simulation.finance;

import static java.util.Objects.requireNonNull;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import pay.tessaly.money.approval.Approvals;
import pay.tessaly.simulation.world.Client;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;
import tools.jackson.databind.JsonNode;

/**
 * Clerks with small allowances who adjust, pay out and give goodwill on all shards at once, and who approve and reject each
 * other's requests and their own. The journal must show that none has moved more alone than their limits allow.
 */
public final class LimitedClerks implements Scenario {
    private static final long DAILY_AMOUNT = 2000;
    private static final long THRESHOLD = 300;
    private static final int SELLERS = 6;
    private static final List<String> CLERKS = List.of("ann", "bob", "cy");
    private static final Set<String> ASKED_KINDS = Set.of("adjustment", "payout_reserved", "refund_reserved");

    private final World world;
    private final Timeline time;
    private final Map<String, String> keys = new TreeMap<>();

    /** By the id of each request that was made at once, or that needed this approval. */
    private final Map<String, String> approvals = new TreeMap<>();

    private final Set<String> rejected = new HashSet<>();

    private final Map<String, Integer> askedBy = new TreeMap<>();
    private int asked;
    private int unanswered;

    public LimitedClerks(World world) {
        this.world = world;
        time = world.time();
        for (String clerk : CLERKS) {
            String body = """
                {"name": "%s", "scope": "%s", "daily_amount": {"USD": %d}, "approval_above": {"USD": %d}}""".formatted(clerk, clerk.equals("cy") ? "support" : "finance", DAILY_AMOUNT, THRESHOLD);
            keys.put(clerk, world.client().await("POST", "/v1/keys", body).text("key"));
        }
        keys.put("admin", Client.ADMIN_KEY);
        for (int seller = 0; seller < SELLERS; seller++) {
            world.client().await("PUT", "/v1/checkouts/c" + seller + "?wait=9", """
                {"shopper": "u", "currency": "USD", "payment_method": "tok", "legs": [{"seller": "s%d", "amount": 900000}]}""".formatted(seller));
        }
        time.repeat(400, world::isFaulty, this::askSeveral);
    }

    private void askSeveral() {
        String clerk = time.any(CLERKS);
        for (long left = time.between(1, 3); left > 0; left--) {
            ask(
                    clerk,
                    "r" + asked++,
                    time.random().nextInt(SELLERS),
                    time.random().nextLong(1, 400));
        }
    }

    private void ask(String clerk, String id, int seller, long amount) {
        askedBy.merge(clerk, 1, Integer::sum);
        String path;
        String body;
        if (clerk.equals("cy")) {
            path = "/v1/checkouts/c" + seller + "/refunds/" + id;
            body = "{'seller':'s%d','amount':%d,'platform_share':%d}".formatted(seller, amount + 1, amount);
        } else if (time.chance(0.5)) {
            path = "/v1/sellers/s" + seller + "/payouts/" + id;
            body = "{'currency':'USD','amount':%d}".formatted(amount);
        } else {
            path = "/v1/sellers/s" + seller + "/adjustments/" + id;
            body =
                    "{'currency':'USD','amount':%d,'debit':'platform:adjustments','credit':'seller:s%d:payable','reason':'r'}"
                            .formatted(amount, seller);
        }
        for (int copies = time.chance(0.3) ? 2 : 1; copies > 0; copies--) {
            insist(clerk, "PUT", path, body.replace('\'', '"'), reply -> {
                String approval = reply.text("approval");
                Violation.unless(reply.isSuccess() || !approval.isEmpty(), "a request failed: %s", reply);
                approvals.merge(id, approval, (one, other) -> one.isEmpty() ? other : one);
                if (!approval.isEmpty()) {
                    decide(clerk, approval);
                }
            });
        }
    }

    private void decide(String clerk, String approval) {
        String path = "/v1/approvals/" + approval;
        if (time.chance(0.3)) {
            insist(
                    clerk,
                    "POST",
                    path + "/approve",
                    "",
                    reply -> Violation.unless(reply.status() == 403, "a clerk approved their own: %s", reply));
        }
        String other = clerk.equals("cy") ? "admin" : clerk.equals("ann") ? "bob" : "ann";
        for (String verb : time.any(List.of(List.of("/approve"), List.of("/reject"), List.of("/approve", "/reject")))) {
            if (verb.equals("/reject")) {
                rejected.add(approval);
            }
            insist(
                    other,
                    "POST",
                    path + verb,
                    "",
                    reply -> Violation.unless(
                            reply.isSuccess()
                                    ? reply.text("status").equals(verb.equals("/approve") ? "completed" : "rejected")
                                            || (rejected.contains(approval)
                                                    && reply.text("error_code").equals("withdrawn"))
                                    : reply.text("code").equals("already_decided"),
                            "a decision failed: %s",
                            reply));
        }
    }

    /** A restore suspends every key, and only an operator knows that these are still good. */
    private void insist(String clerk, String method, String path, String body, Consumer<Reply> then) {
        unanswered++;
        time.afterMs(
                time.between(1, 500),
                () -> world.client()
                        .callWithKey(requireNonNull(keys.get(clerk)), world.anyMachine(), method, path, body, reply -> {
                            unanswered--;
                            if (reply.status() == 401) {
                                world.client().call("POST", "/v1/keys/" + clerk + "/reinstate", "", _ -> {});
                            }
                            if (reply.isRetriable() || reply.status() == 401 || isRightlyFull(clerk, reply)) {
                                insist(clerk, method, path, body, then);
                            } else {
                                then.accept(reply);
                            }
                        }));
    }

    /** After a long outage, a clerk's requests all come at once, and the rest must wait until some are decided. */
    private boolean isRightlyFull(String clerk, Reply reply) {
        return reply.text("code").equals("too_many_open")
                && askedBy.getOrDefault(clerk, 0) > Approvals.MAX_OPEN_OF_A_KEY;
    }

    @Override
    public String unfinished() {
        return unanswered == 0 ? "" : unanswered + " calls of the clerks have no answer";
    }

    @Override
    public void inspect() {
        time.passMs(20_000);
        Map<String, Long> alone = new TreeMap<>();
        Map<String, String> approvers = new TreeMap<>();
        String after = "";
        for (boolean more = true; more; ) {
            JsonNode page = world.client().get("/v1/journal?limit=1000&after=" + after);
            page.path("entries")
                    .valueStream()
                    .filter(entry -> ASKED_KINDS.contains(entry.path("kind").asString()))
                    .forEach(entry -> count(entry, alone, approvers));
            after = page.path("next").asString("");
            more = page.path("more").asBoolean();
        }
        Violation.unless(
                alone.values().stream().allMatch(sum -> sum <= DAILY_AMOUNT), "the clerks moved %s alone", alone);
        approvals.forEach((id, approval) -> {
            JsonNode ended = approval.isEmpty() ? null : world.client().get("/v1/approvals/" + approval);
            String status =
                    ended == null ? "within the limits" : ended.path("status").asString();
            String expected = ended == null
                    ? ""
                    : status.equals("completed") ? ended.path("decided_by").asString() : null;
            Violation.unless(
                    Objects.equals(approvers.get(id), expected),
                    "%s is %s, and its entry names the approver '%s'",
                    id,
                    status,
                    approvers.get(id));
            time.count("requests " + status, 1);
        });
    }

    private static void count(JsonNode entry, Map<String, Long> alone, Map<String, String> approvers) {
        String clerk = entry.path("key").asString();
        String approver = entry.path("approved_by").asString("");
        String id = Stream.of("adjustment", "payout", "refund")
                .map(field -> entry.path(field).asString(""))
                .collect(Collectors.joining());
        long amount = entry.path("postings")
                .valueStream()
                .filter(posting -> !entry.has("refund")
                        || posting.path("account").asString().equals("platform:goodwill"))
                .mapToLong(posting -> posting.path("debit").asLong())
                .sum();
        Violation.unless(
                approvers.put(id, approver) == null && !approver.equals(clerk) && CLERKS.contains(clerk),
                "this is a repeat, or lacks its two keys: %s",
                entry);
        if (approver.isEmpty()) {
            Violation.unless(amount <= THRESHOLD, "nobody approved %s", entry);
            alone.merge(clerk, amount, Long::sum);
        }
    }
}
