package pay.tessaly.cli.adapter;

import static pay.tessaly.cli.adapter.Sandbox.AMOUNT;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import pay.tessaly.base.MalformedException;
import pay.tessaly.engine.gateway.FeedPage;
import pay.tessaly.engine.gateway.HttpSettlements;
import pay.tessaly.engine.gateway.Settlements;
import pay.tessaly.engine.json.Json;
import pay.tessaly.http.Response;
import tools.jackson.databind.JsonNode;

/** The rules that hold for every adapter, whatever its profile. */
record ProtocolChecks(Adapter adapter, Sandbox sandbox) {
    private static final int COPIES = 8;
    private static final int LEGS = 4;
    private static final int FEED_PAGE = 10_000;

    Finding credentials() {
        expectStatus(401, adapter.withKey("wrong-" + UUID.randomUUID()).send(sandbox.authorization()), "a wrong key");
        return Finding.passed("a wrong key gets 401");
    }

    Finding rejections() {
        expectStatus(404, adapter.get("/v1/operations/op_none"), "a read of an unknown id");
        Breach.unless(adapter.search(sandbox.authorization()).isEmpty(), () -> "a search found an unused reference");
        Response rejection = Adapter.eventually(
                "an answer to a bad request",
                () -> Optional.of(adapter.send(sandbox.authorization().with("amount", -1)))
                        .filter(answer -> !Adapter.isStoredError(answer)));
        expectRejection(rejection, "a negative amount");
        return Finding.passed("an unknown id and a bad amount are rejected");
    }

    Finding limits() {
        JsonNode hold = hold();
        JsonNode first = adapter.expect("succeeded", sandbox.capture(hold, AMOUNT / 2), "a partial capture");
        adapter.expect("succeeded", sandbox.capture(hold, AMOUNT / 4), "a second capture");
        adapter.expect("declined", sandbox.capture(hold, AMOUNT / 2), "a capture beyond the hold");
        adapter.expect("succeeded", Order.refund(first, AMOUNT / 4), "a partial refund");
        adapter.expect("declined", Order.refund(first, AMOUNT / 2), "a refund beyond its capture");
        JsonNode shared = hold();
        Parallel.times(
                LEGS,
                () -> adapter.expect(
                        "succeeded", sandbox.capture(shared, AMOUNT / LEGS), "one of several captures at once"));
        return Finding.passed("captures stay within their hold, and refunds within their capture");
    }

    Finding limitsOfOneCapture() {
        adapter.expect("declined", sandbox.capture(hold(), AMOUNT + 1), "a capture beyond the hold");
        JsonNode hold = hold();
        JsonNode capture = adapter.expect("succeeded", sandbox.capture(hold, AMOUNT / 2), "a partial capture");
        adapter.expect(
                "declined", sandbox.capture(hold, AMOUNT / 4), "a second capture, although one_capture is stated");
        adapter.expect("succeeded", Order.refund(capture, AMOUNT / 5), "a partial refund");
        adapter.expect("succeeded", Order.refund(capture, AMOUNT / 5), "a second partial refund");
        adapter.expect("declined", Order.refund(capture, AMOUNT / 5), "a refund beyond its capture");
        JsonNode voided = hold();
        adapter.expect("succeeded", Order.voidOf(voided), "a void");
        adapter.expect("declined", sandbox.capture(voided, AMOUNT), "a first capture after the void");
        return Finding.passed("a hold has one capture, and refunds stay within that");
    }

    Finding voids() {
        JsonNode hold = hold();
        JsonNode capture = adapter.expect("succeeded", sandbox.capture(hold, AMOUNT / 2), "a partial capture");
        adapter.expect("succeeded", Order.voidOf(hold), "a void after a capture");
        adapter.expect("declined", sandbox.capture(hold, AMOUNT / 4), "a capture after the void");
        adapter.expect("succeeded", Order.voidOf(hold), "a second void");
        adapter.expect("succeeded", Order.refund(capture, AMOUNT / 2), "a refund after the void");
        return Finding.passed("a void bars captures, and is never declined");
    }

    Finding declines() {
        if (sandbox.declinedToken == null) {
            return Finding.untested("give --declined-token");
        }
        JsonNode declined =
                adapter.expect("declined", sandbox.authorization(sandbox.declinedToken), "--declined-token");
        Breach.unless(declined.path("decline_code").isString(), () -> "a decline lacks decline_code: " + declined);
        return Finding.passed("a decline is an operation with a code");
    }

    Finding idempotency() {
        IntStream.range(0, Sandbox.CALLS).forEach(this::race);
        IntStream.range(0, Sandbox.CALLS).forEach(this::reuseReference);
        return Finding.passed(COPIES + " copies at once make one operation, for each of the calls");
    }

    /** As a node does once a key has stored an error. */
    private void reuseReference(int call) {
        Order order = sandbox.order(call, adapter);
        JsonNode first = adapter.make(order);
        Response second = Adapter.eventually(
                "a key that stored no error",
                () -> Optional.of(adapter.send(order.underNewKey())).filter(answer -> !Adapter.isStoredError(answer)));
        Breach.unless(
                !Adapter.operationIn(second, order).path("id").equals(first.path("id")),
                () -> "a new key with a used reference got the old operation at " + order.path());
    }

    /** The copies race, as those of two leaders do. One more comes after them. */
    void race(int call) {
        Adapter.eventually("a key that stored no error", () -> {
            Order order = sandbox.order(call, adapter);
            List<Response> answers = Parallel.times(COPIES, () -> adapter.send(order));
            if (answers.stream().allMatch(Adapter::isStoredError)) {
                return Optional.empty();
            }
            Breach.unless(
                    answers.stream().noneMatch(Adapter::isStoredError),
                    () -> "one key gave both internal_error and another answer");
            long made = answers.stream()
                    .map(answer -> Adapter.operationIn(answer, order).path("id"))
                    .distinct()
                    .count();
            Breach.unless(
                    made == 1,
                    () -> "%d copies with one key made %d operations at %s".formatted(COPIES, made, order.path()));
            JsonNode id = Adapter.operationIn(answers.getFirst(), order).path("id");
            Breach.unless(
                    Adapter.operationIn(adapter.send(order), order).path("id").equals(id),
                    () -> "a later copy with the same key made another operation at " + order.path());
            Order other = order.body().has("amount")
                    ? order.with("amount", order.body().path("amount").asLong() + 1)
                    : order.with("authorization", hold().path("id"));
            expectRejection(adapter.send(other), "a used key with another body at " + order.path());
            return Optional.of(id);
        });
    }

    /** Two orders whose keys and references differ only at their ends would collide at a provider that cuts those short. */
    Finding lengths() {
        List<Order> orders = new ArrayList<>();
        for (int call = 0; call < Sandbox.CALLS; call++) {
            UUID stem = UUID.randomUUID();
            orders.add(sandbox.order(call, adapter).named(stem, '1'));
            orders.add(sandbox.order(call, adapter).named(stem, '2'));
        }
        orders.forEach(order -> adapter.read(order, adapter.make(order)));
        if (adapter.profile().promisesBounds()) {
            Adapter.sleepUntil(Adapter.nowMs() + adapter.profile().searchLagMs());
            Breach.unless(
                    orders.stream().noneMatch(order -> adapter.search(order).isEmpty()),
                    () -> "the search missed a long reference");
        }
        return Finding.passed("keys of %d characters and references of %d are kept whole"
                .formatted(Order.LONGEST_KEY, Order.LONGEST_REFERENCE));
    }

    Finding challenge() {
        if (sandbox.challengedToken == null) {
            return Finding.untested("give --challenged-token");
        }
        adapter.expect("declined", sandbox.authorization(sandbox.challengedToken), "a challenge with no return_url");
        Order order = sandbox.authorization(sandbox.challengedToken).with("return_url", "https://shop.example/back");
        JsonNode waiting = adapter.read(order, adapter.expect("requires_action", order, "--challenged-token"));
        Breach.unless(
                waiting.path("action_url").asString("").matches("https?://[!-~]{1,2040}"),
                () -> "a challenge lacks a usable action_url: " + waiting);
        adapter.expect("succeeded", Order.voidOf(waiting), "the void of a challenge");
        JsonNode after = adapter.read(order, waiting);
        Breach.unless(
                Adapter.statusOf(after).equals("declined"),
                () -> "a shopper could still pass a challenge after its void: " + after);
        return Finding.passed("a challenge has a URL, and its void ends it");
    }

    /** A payout that the bank has yet to decide needs no row. */
    Finding settlements() {
        JsonNode capture = adapter.expect("succeeded", sandbox.capture(hold(), AMOUNT), "a whole capture");
        JsonNode refund = adapter.expect("succeeded", Order.refund(capture, AMOUNT / 4), "a partial refund");
        JsonNode payout = adapter.make(Order.payout(sandbox.seller, AMOUNT / 4, sandbox.currency));
        Breach.unless(!Adapter.statusOf(payout).equals("declined"), () -> "a payout to --seller was declined");
        Map<String, JsonNode> due = new HashMap<>();
        Stream.of(capture, refund, payout)
                .filter(each -> Adapter.statusOf(each).equals("succeeded"))
                .forEach(each -> due.put(each.path("id").asString(), each));
        List<Settlements.Row> found = new ArrayList<>();
        long[] seq = {0};
        Adapter.eventually("a settlement row for each of " + due.keySet(), () -> {
            seq[0] = readFeed(seq[0], row -> {
                if (due.containsKey(row.movement().id())) {
                    found.add(row);
                }
            });
            return Optional.of(found).filter(rows -> rows.size() >= due.size());
        });
        long wholeFrom = Math.max(0, seq[0] - FEED_PAGE);
        Breach.unless(
                wholeFrom + rowsInOneAnswer(wholeFrom, FEED_PAGE) >= seq[0],
                () -> "the feed gave less than a full page before its end; nodes ask for " + FEED_PAGE + " rows");
        found.forEach(row ->
                checkRow(row, Optional.ofNullable(due.remove(row.movement().id()))));
        return Finding.passed("%d rows count from 1, and show what was just moved".formatted(seq[0]));
    }

    /** Shows the rows from one on, to the feed's end. Returns the number of the last. */
    long readFeed(long afterSeq, Consumer<Settlements.Row> each) {
        long seq = afterSeq;
        Page page;
        do {
            page = page(seq, FEED_PAGE);
            seq += page.rows.size();
            page.rows.forEach(each);
        } while (!page.isFinished || page.rows.size() == FEED_PAGE);
        return seq;
    }

    private void checkRow(Settlements.Row row, Optional<JsonNode> operation) {
        Breach.unless(
                operation
                        .filter(made -> made.path("type")
                                        .asString()
                                        .equals(Json.name(row.movement().type()))
                                && made.path("reference").asString().equals(row.reference())
                                && made.path("amount").asLong()
                                        == row.movement().amount()
                                && sandbox.currency.equalsIgnoreCase(
                                        row.movement().currency()))
                        .isPresent(),
                () -> "the feed's %s is repeated, or differs from its operation".formatted(row));
        Breach.unless(rowsInOneAnswer(row.seq() - 1, 1) == 1, () -> "the feed gave more rows than its limit");
        Breach.unless(
                page(row.seq() - 1, 1).rows.equals(List.of(row)), () -> "row " + row.seq() + " of the feed changed");
    }

    /** A page that isn't valid CSV shows nothing of the adapter's limits, and counts as full. */
    private int rowsInOneAnswer(long afterSeq, int limit) {
        FeedPage page = FeedPage.parse(
                adapter.get(HttpSettlements.request(afterSeq, limit, "").target())
                        .body(),
                afterSeq);
        return page.isWhole() ? page.records().size() : limit;
    }

    /** @param isFinished false if its rest has yet to be read */
    private record Page(List<Settlements.Row> rows, boolean isFinished) {}

    /** As a node reads it. */
    HttpSettlements feed() {
        return new HttpSettlements(
                adapter.endpoint(),
                adapter.key(),
                (delayMs, task) -> CompletableFuture.delayedExecutor(delayMs, TimeUnit.MILLISECONDS)
                        .execute(task));
    }

    private Page page(long afterSeq, int limit) {
        Settlements feed = feed();
        return Adapter.eventually("a page of the settlement feed", () -> {
            CompletableFuture<Optional<Iterator<Settlements.Row>>> answer = new CompletableFuture<>();
            feed.read(
                    afterSeq,
                    limit,
                    page -> answer.complete(Optional.of(page)),
                    _ -> answer.complete(Optional.empty()));
            return answer.join().map(ProtocolChecks::allOf);
        });
    }

    private static Page allOf(Iterator<Settlements.Row> rows) {
        List<Settlements.Row> taken = new ArrayList<>();
        try {
            rows.forEachRemaining(taken::add);
            return new Page(taken, true);
        } catch (Settlements.Unfinished _) {
            return new Page(taken, false);
        } catch (MalformedException wrong) {
            throw new Breach("the feed can't be read: " + wrong.getMessage());
        }
    }

    private JsonNode hold() {
        return sandbox.hold(adapter);
    }

    private static void expectRejection(Response answer, String what) {
        Breach.unless(
                Set.of(400, 404, 422).contains(answer.status()),
                () -> "%s got %d, not 400, 404 or 422".formatted(what, answer.status()));
    }

    private static void expectStatus(int status, Response answer, String what) {
        Breach.unless(answer.status() == status, () -> "%s got %d, not %d".formatted(what, answer.status(), status));
    }
}
