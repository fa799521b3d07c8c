package pay.tessaly.api.events;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.FeedPager;
import pay.tessaly.backoffice.events.Event;
import pay.tessaly.base.Decoder;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.engine.query.Query;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.money.checkout.Checkout;
import pay.tessaly.money.checkout.EndedLeg;
import pay.tessaly.money.checkout.ReleaseEvents;
import pay.tessaly.money.pending.Funds;
import pay.tessaly.money.saga.Saga;
import pay.tessaly.money.saga.Stored;
import pay.tessaly.money.saga.Verdict;

/**
 * A release from before V0_5 is its seller's shard's event, and the sale is its checkout's shard's. So before those go out, this looks at
 * what the reader has yet to get from their checkouts' shards.
 */
record ReleaseOrder(Exchange exchange, EventFeed feed, ToLongFunction<Shard> reached) {
    private static final int LOOK_AHEAD = 64;

    /** Whichever shard's clock is ahead, what is dated this much after a release did come after it. */
    private static final long CLOCKS_APART_MS = 10_000;

    /** In this order, so that a sale that ends in between is among the unread events. */
    void mustWait(List<Event> events, Consumer<Boolean> then) {
        List<Funds> released = events.stream()
                .filter(event -> isOnLedger(event))
                .map(ReleaseOrder::fundsOf)
                .toList();
        hasOpenSale(released, isOpen -> {
            if (isOpen) {
                then.accept(true);
            } else {
                hasUnreadSale(released, then);
            }
        });
    }

    /** The ledger has a sale before its checkout's shard hears so, and only then does the sale have an event. */
    private void hasOpenSale(List<Funds> released, Consumer<Boolean> then) {
        if (released.isEmpty()) {
            then.accept(false);
        }
        List<Boolean> open = new ArrayList<>();
        for (Funds funds : released) {
            Shard shard = exchange.placement().owner(ShardKinds.CHECKOUT, funds.checkout());
            Query query = new Query.Find(funds.checkout(), Query.Until.NOW, 0);
            exchange.reactor()
                    .router()
                    .read(
                            shard.id(),
                            query,
                            0,
                            answer -> exchange.run(() -> {
                                open.add(isBeingPosted(funds, Exchange.body(answer)));
                                if (open.size() == released.size()) {
                                    then.accept(open.contains(true));
                                }
                            }));
        }
    }

    /** A checkout that was lost with its shard has no event to wait for. */
    private static boolean isBeingPosted(Funds funds, Decoder found) {
        return found.choice(Verdict.ALL) == Verdict.OK
                && ReleaseEvents.awaitsEventOfSale(Checkout.read(funds.checkout(), found), funds.seller());
    }

    private void hasUnreadSale(List<Funds> released, Consumer<Boolean> then) {
        Placement placement = exchange.placement();
        Map<Integer, List<Funds>> byShard = released.stream()
                .collect(Collectors.groupingBy(
                        funds -> placement
                                .owner(ShardKinds.CHECKOUT, funds.checkout())
                                .id(),
                        TreeMap::new,
                        Collectors.toList()));
        if (byShard.isEmpty()) {
            then.accept(false);
            return;
        }
        List<Shard> shards = byShard.keySet().stream().map(placement::shard).toList();
        List<List<Funds>> releases = List.copyOf(byShard.values());
        exchange.readApart(
                shards,
                each -> feed.query(reached.applyAsLong(shards.get(each)), LOOK_AHEAD),
                answers -> then.accept(IntStream.range(0, shards.size()).anyMatch(each -> {
                    Shard shard = shards.get(each);
                    FeedPager.Run<Event> unread = feed.read(shard, answers.get(each));
                    return waitsForParent(placement, shard, unread)
                            || releases.get(each).stream().anyMatch(funds -> mayHaveSale(unread, funds));
                })));
    }

    /** Within a page, moves each release ahead of its checkout's later refunds. The other events keep their order. */
    static List<Event> beforeLaterRefunds(List<Event> page) {
        List<Event> ordered = new ArrayList<>(page.size());
        for (Event event : page) {
            ordered.add(isOnLedger(event) ? placeOf(fundsOf(event), ordered) : ordered.size(), event);
        }
        return ordered;
    }

    private static int placeOf(Funds funds, List<Event> earlier) {
        int place = earlier.size();
        for (int index = place - 1; index >= 0; index--) {
            Event event = earlier.get(index);
            if (precedes(event, funds) && !isEndOfLegs(event)) {
                break;
            }
            if (isRefundOf(event, funds)) {
                place = index;
            }
        }
        return place;
    }

    /** Where legs end alone, the checkout's own end is no sale. */
    private static boolean isEndOfLegs(Event event) {
        return event.kind() == Stored.CHECKOUT
                && Checkout.read(event.key(), new Decoder(event.value())).perLeg() != null;
    }

    private static boolean isOnLedger(Event event) {
        return event.kind() == Stored.RELEASED_FUNDS;
    }

    private static Funds fundsOf(Event release) {
        return Funds.read(new Decoder(release.value()));
    }

    private static boolean isRefundOf(Event event, Funds funds) {
        return event.kind() == Stored.REFUND && Saga.ownerOf(event.key()).equals(funds.checkout());
    }

    /** The sale may be from before the split that made the shard. */
    private boolean waitsForParent(Placement placement, Shard shard, FeedPager.Run<Event> unread) {
        return unread.parentsEnd() > 0
                && reached.applyAsLong(placement.shard(
                                requireNonNull(placement.splits().thatMade(shard.id()))
                                        .parent()))
                        < unread.parentsEnd();
    }

    private static boolean mayHaveSale(FeedPager.Run<Event> unread, Funds funds) {
        List<Event> events = unread.items();
        if (events.stream().anyMatch(event -> precedes(event, funds))) {
            return true;
        }
        return unread.more()
                && (events.isEmpty() || EventViews.timeOf(events.getLast()) <= funds.releasedAtMs() + CLOCKS_APART_MS);
    }

    private static boolean precedes(Event event, Funds funds) {
        return switch (event.kind()) {
            case Stored.CHECKOUT -> event.key().equals(funds.checkout());
            case Stored.ENDED_LEG -> event.key().equals(EndedLeg.key(funds.checkout(), funds.seller()));
            case Stored.REFUND ->
                isRefundOf(event, funds) && EventViews.timeOf(event) <= funds.releasedAtMs() + CLOCKS_APART_MS;
            default -> false;
        };
    }
}
