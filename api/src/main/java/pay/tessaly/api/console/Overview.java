package pay.tessaly.api.console;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.Problem;
import pay.tessaly.base.Decoder;
import pay.tessaly.cluster.Node;
import pay.tessaly.cluster.gather.ScatterGather;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.engine.json.Json;
import pay.tessaly.engine.metrics.NodeMeters;
import pay.tessaly.engine.query.Query;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Response;
import pay.tessaly.money.journal.Account;
import pay.tessaly.money.journal.Journal;
import pay.tessaly.money.journal.Totals;
import pay.tessaly.money.saga.Reply;

/** Gathers the cluster's overview, on the first reactor. Everyone who asks this node within a second shares one scatter-gather. */
final class Overview {
    private static final long FRESH_MS = 1000;
    private static final long BOOKS_WAIT_MS = 800;
    private static final int MAX_WAITING = 1000;

    enum Books {
        BALANCED,
        UNBALANCED,
        /** A ledger shard didn't answer. */
        UNKNOWN
    }

    private final Reactor reactor;
    private final ScatterGather scatterGather;
    private final Rates rates;
    private final StallWatch stalls;
    private final List<Exchange> waiting = new ArrayList<>();
    private Response latest = Response.NO_ANSWER;
    private long latestAtMs = Long.MIN_VALUE;

    Overview(Node node, NodeMeters meters, StallWatch stalls) {
        this.stalls = stalls;
        reactor = node.reactors().getFirst();
        scatterGather = node.scatterGather();
        rates = new Rates(node.self().name(), reactor, meters);
        scatterGather.offer(rates);
    }

    void serve(Exchange exchange) {
        reactor.loop().execute(() -> {
            if (isYoungerThan(FRESH_MS)) {
                answer(exchange, latest);
            } else if (waiting.size() == MAX_WAITING) {
                exchange.resume(() -> {
                    throw new Problem(429, "overloaded", "too many requests are waiting for the overview");
                });
            } else {
                waiting.add(exchange);
                if (waiting.size() == 1) {
                    refresh();
                }
            }
        });
    }

    private boolean isYoungerThan(long ageMs) {
        return latestAtMs > reactor.loop().nowMs() - ageMs;
    }

    private void refresh() {
        if (stalls.recoveryLeftMs() > 0) {
            reactor.loop().schedule(stalls.recoveryLeftMs(), this::readTwice);
        } else if (isYoungerThan(Rates.MAX_WINDOW_MS / 2)) {
            gather();
        } else {
            readTwice();
        }
    }

    /** A rate takes two readings. */
    private void readTwice() {
        scatterGather.ask(rates, _ -> {}, _ -> reactor.loop().schedule(FRESH_MS, this::gather));
    }

    private void gather() {
        checkBooks(books -> gather(books, json -> {
            if (stalls.recoveryLeftMs() > 0) {
                refresh();
                return;
            }
            latest = new Response(200, Headers.JSON, json);
            latestAtMs = reactor.loop().nowMs();
            waiting.forEach(exchange -> answer(exchange, latest));
            waiting.clear();
        }));
    }

    void gather(Books books, Consumer<byte[]> then) {
        scatterGather.ask(rates, _ -> {}, result -> {
            Placement placement = reactor.view().newest();
            var view = new OverviewView(
                    reactor.loop().wallMs(),
                    placement,
                    reactor.view().archivedSettings().lastToShow(placement),
                    result.answered(),
                    result.answer(),
                    books);
            then.accept(Json.object(view::write));
        });
    }

    private static void answer(Exchange exchange, Response response) {
        exchange.resume(() -> exchange.respond(response));
    }

    /** Each ledger shard must balance alone. */
    private void checkBooks(Consumer<Books> then) {
        List<Shard> shards = reactor.view().newest().shards(ShardKinds.LEDGER);
        List<Boolean> balanced = new ArrayList<>();
        boolean[] told = {false};
        Runnable tell = () -> {
            if (!told[0]) {
                told[0] = true;
                Books ifNoneIsOff = balanced.size() == shards.size() ? Books.BALANCED : Books.UNKNOWN;
                then.accept(balanced.contains(false) ? Books.UNBALANCED : ifNoneIsOff);
            }
        };
        reactor.loop().schedule(BOOKS_WAIT_MS, tell);
        for (Shard shard : shards) {
            reactor.router().read(shard.id(), new Query.ShardTotals(), 0, answer -> {
                if (answer instanceof Answer.Ok ok) {
                    balanced.add(balances(Reply.valueOf(ok.body())));
                }
                if (balanced.size() == shards.size()) {
                    tell.run();
                }
            });
        }
    }

    private static boolean balances(Decoder answer) {
        Map<String, Totals> byCurrency = new HashMap<>();
        Journal.addTotals(answer, byCurrency);
        return byCurrency.values().stream()
                .map(totals -> Account.ALL.stream().map(totals::balance).reduce(BigInteger.ZERO, BigInteger::add))
                .allMatch(sum -> sum.signum() == 0);
    }
}
