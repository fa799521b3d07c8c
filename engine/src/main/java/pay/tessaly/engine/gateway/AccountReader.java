package pay.tessaly.engine.gateway;

import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.MalformedException;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.money.saga.OperationRef;

/** Finds out whose account an address and a key lead to, before the roster takes them. {@link GatewayIdentity} says what shows that. */
public record AccountReader(Reactor reactor, GatewayLinks links) {
    /** An operator waits for this. */
    private static final long PATIENCE_MS = 3000;

    /**
     * The start of a settlement feed.
     *
     * @param mark empty until something has settled
     * @param reference empty if that isn't known
     */
    public record Account(String mark, String reference) {
        public boolean isKnown() {
            return !mark.isEmpty();
        }

        /** Whether the other, read later, can be this one. */
        public boolean mayBe(Account other) {
            return mark.equals(other.mark) && (reference.isEmpty() || reference.equals(other.reference));
        }

        /** Two accounts may number their operations alike, but never share a reference. */
        public boolean isSurely(@Nullable Account other) {
            return equals(other) && !reference.isEmpty() && !reference.equals(GatewayIdentity.NO_REFERENCE);
        }
    }

    /** @param account null if the feed couldn't be read */
    public record Reading(@Nullable Account account, boolean refusesKey) {}

    /** What the cluster has on record. */
    public Account recordedAt(int place) {
        return recordedAt(reactor.view().newest().settings(), place);
    }

    private static Account recordedAt(Map<String, String> settings, int place) {
        return new Account(
                settings.getOrDefault(GatewayIdentity.markSetting(place), ""),
                settings.getOrDefault(GatewayIdentity.referenceSetting(place), ""));
    }

    /** The places of all gateways that are known to be this one's account, itself included. Those in use come first. */
    public static List<Integer> namesOf(Placement placement, int place) {
        GatewayRoster roster = GatewayRoster.of(placement);
        Account own = recordedAt(placement.settings(), place);
        return IntStream.range(0, Math.max(place + 1, roster.count()))
                .filter(each -> each == place || own.isSurely(recordedAt(placement.settings(), each)))
                .boxed()
                .sorted(Comparator.comparing(roster::isRetired))
                .toList();
    }

    public void read(GatewayEntry entry, Consumer<Reading> then) {
        ask(entry, new Reading(null, false), then, (client, done) -> {
            HttpGateway.Endpoint watched = (request, timeoutMs, answer) -> client.send(request, timeoutMs, response -> {
                if (response.status() == 401) {
                    done.accept(new Reading(null, true));
                } else {
                    answer.accept(response);
                }
            });
            new HttpSettlements(watched, links.flags().key(), reactor.loop()::schedule)
                    .read(
                            0,
                            GatewayIdentity.FIRST_ROWS,
                            rows -> done.accept(new Reading(accountIn(rows), false)),
                            _ -> done.accept(new Reading(null, false)));
        });
    }

    private static @Nullable Account accountIn(Iterator<Settlements.Row> rows) {
        try {
            Settlements.Row first = rows.hasNext() ? rows.next() : null;
            return first == null
                    ? new Account("", "")
                    : new Account(first.mark(), GatewayIdentity.firstReference(first, rows));
        } catch (Settlements.Unfinished | MalformedException _) {
            return null;
        }
    }

    /** Tells whether the account shows this checkout's authorization. */
    public void findHold(GatewayEntry entry, String checkout, Consumer<Boolean> then) {
        var references = new References(reactor.view().placement().clusterName());
        var ref = new OperationRef(OperationRef.Kind.AUTHORIZATION, checkout, "", 1);
        ask(
                entry,
                false,
                then,
                (client, done) -> new HttpGateway(
                                client, links.flags().key(), references, new CallTimeouts(reactor.loop()))
                        .searchAny(ref, (result, _) -> done.accept(result.isOperation())));
    }

    private <T> void ask(
            GatewayEntry entry, T ifSilent, Consumer<T> then, BiConsumer<HttpGateway.Endpoint, Consumer<T>> request) {
        HttpGateway.Endpoint client = links.to(entry, reactor);
        boolean[] isDone = {false};
        Consumer<T> done = result -> {
            if (!isDone[0]) {
                isDone[0] = true;
                client.close();
                then.accept(result);
            }
        };
        reactor.loop().schedule(PATIENCE_MS, () -> done.accept(ifSilent));
        request.accept(client, done);
    }
}
