package pay.tessaly.api.finance;

import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import pay.tessaly.api.Allowance;
import pay.tessaly.api.CardCheck;
import pay.tessaly.api.Cursor;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.Fields;
import pay.tessaly.api.Problem;
import pay.tessaly.api.Requesters;
import pay.tessaly.api.RulesForNew;
import pay.tessaly.api.Target;
import pay.tessaly.api.Valid;
import pay.tessaly.base.Decoder;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.engine.json.Json;
import pay.tessaly.engine.json.JsonBuffer;
import pay.tessaly.engine.query.Query;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.money.finance.FinanceCommand;
import pay.tessaly.money.finance.FinanceQuery;
import pay.tessaly.money.finance.FinanceQuery.Subject;
import pay.tessaly.money.journal.Trail;
import pay.tessaly.money.ledger.LedgerCommand;
import pay.tessaly.money.statement.LedgerQuery;

/** What the routes of this package share: calling a ledger shard, paging, and reasons. */
final class Ledgers {
    /** A page is read on the shard's reactor, in one go. */
    static final int MAX_LIMIT = 1000;

    private static final int DEFAULT_LIMIT = 100;

    private Ledgers() {}

    static Shard of(Exchange exchange, String seller) {
        return exchange.placement().owner(ShardKinds.LEDGER, seller);
    }

    static void ask(Exchange exchange, Shard shard, LedgerQuery query, Consumer<Decoder> then) {
        exchange.read(shard, new Query.OfLedger(query), then);
    }

    static void ask(Exchange exchange, Shard shard, FinanceQuery query, Consumer<Decoder> then) {
        exchange.read(shard, new Query.OfFinance(query), then);
    }

    static void write(Exchange exchange, Shard shard, FinanceCommand command, Consumer<Decoder> then) {
        exchange.write(shard, Requesters.signWithRequest(exchange, new LedgerCommand.OfFinance(command)), then);
    }

    /** Goes on at once, unless one of the names {@linkplain CardCheck#isSuspect must be found first}. */
    static void screenNames(Exchange exchange, Shard shard, FinanceQuery find, List<String> names, Runnable then) {
        if (names.stream().anyMatch(CardCheck::isSuspect)) {
            ask(exchange, shard, find, _ -> then.run());
        } else {
            then.run();
        }
    }

    static void askHome(Exchange exchange, FinanceQuery query, Consumer<Decoder> then) {
        ask(exchange, home(exchange), query, then);
    }

    /** The shard that keeps what belongs to no one seller. */
    static Shard home(Exchange exchange) {
        return Allowance.home(exchange);
    }

    static String reason(Fields body) {
        String reason = Valid.reason("reason", body.text("reason"));
        if (reason.chars().anyMatch(each -> each != '\t' && Character.isISOControl(each))) {
            throw body.invalid("reason", "must be one line, with no control character");
        }
        return reason;
    }

    /**
     * Keeps card numbers out of a seller's new hold or adjustment.
     *
     * @param savedReason reads it from what is saved
     */
    static void checkTexts(
            Exchange exchange,
            Shard shard,
            Subject subject,
            String seller,
            String id,
            String reason,
            Function<Decoder, String> savedReason,
            Runnable then) {
        CardCheck cards = new CardCheck(exchange);
        cards.sellers(
                List.of(seller),
                ofSeller -> new RulesForNew(exchange, shard, new Query.OfFinance(subject.of(seller, id)))
                        .check(
                                () -> {
                                    cards.note("reason", reason);
                                    cards.newlyChecked("id", id);
                                    ofSeller.run();
                                },
                                saved -> savedReason.apply(saved).equals(reason),
                                then));
    }

    /** Whether a parameter with two values has the second. */
    static boolean isSecond(Target target, String name, String usual, String second) {
        String value = target.parameter(name);
        if (value != null && !value.equals(usual) && !value.equals(second)) {
            throw Problem.invalid(name, "must be " + usual + " or " + second);
        }
        return second.equals(value);
    }

    static int limit(Exchange exchange) {
        return exchange.target().whole("limit", 1, MAX_LIMIT, DEFAULT_LIMIT);
    }

    /** Where in a {@link Trail} the request wants to start. */
    static long after(Exchange exchange) {
        return Cursor.ofPage(exchange, 1).positions()[0];
    }

    /** Answers with a page of a {@link Trail}. */
    static <T> void showPage(
            Exchange exchange, String name, Decoder page, Function<Decoder, T> reader, BiConsumer<T, JsonBuffer> view) {
        exchange.json(200, json -> {
            Json.objects(json, name, page.list(reader), item -> view.accept(item, json));
            long next = page.number();
            next(next == Trail.NONE ? "" : new Cursor(0, new long[] {next}).text(exchange.placement()), json);
        });
    }

    static void next(String cursor, JsonBuffer json) {
        Json.optional(json.writeBooleanProperty("more", !cursor.isEmpty()), "next", cursor);
    }
}
