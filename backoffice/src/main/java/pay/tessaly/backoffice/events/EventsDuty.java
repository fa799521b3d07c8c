package pay.tessaly.backoffice.events;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.MalformedException;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.cluster.statemachine.Decision;
import pay.tessaly.cluster.statemachine.Leader;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.engine.leader.ShardContext;
import pay.tessaly.engine.metrics.Metric;
import pay.tessaly.engine.part.Duty;
import pay.tessaly.engine.secret.Seal;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.money.part.PartTag;
import pay.tessaly.money.saga.Ownership;
import pay.tessaly.money.saga.Reply;
import pay.tessaly.money.saga.Verdict;

/** Answers for a shard's events while its replica leads, and keeps one delivery going for each webhook in the settings. */
public final class EventsDuty implements Duty {
    /** After a change of leader, at most about this much is sent again. */
    private static final long COMMIT_MS = 1000;

    final Reactor reactor;
    final ShardHistory history;
    final Ownership ownership;
    final Seal seal;
    final Receiver.Factory receivers;
    final Function<Event, Event.View> views;
    private final Shard shard;
    private final Leader leader;
    private final DeliveryPositions positions;
    private final Map<String, Delivery> deliveries = new TreeMap<>();
    private final Runnable stopMeasuring;
    private Map<String, String> settings = Map.of();
    private long commitDueMs = Long.MIN_VALUE;

    public EventsDuty(
            ShardContext site,
            Leader leader,
            DeliveryPositions positions,
            Ownership ownership,
            Seal seal,
            Receiver.Factory receivers,
            Function<Event, Event.View> views) {
        reactor = site.reactor();
        shard = site.shard();
        history = site.history();
        this.leader = leader;
        this.positions = positions;
        this.ownership = ownership;
        this.seal = seal;
        this.receivers = receivers;
        this.views =
                event -> event.view(views, site.reactor().view().placement().settings());
        stopMeasuring = site.meters()
                .watch(readings -> deliveries
                        .values()
                        .forEach(delivery -> readings.add(
                                Metric.WEBHOOK_LAG,
                                delivery.lagMs(),
                                delivery.webhook().id())));
    }

    @Override
    public Decision admit(Decoder command) {
        throw new MalformedException("only a shard's own leader moves its webhooks on");
    }

    @Override
    public void tick() {
        Placement placement = reactor.view().newest();
        follow(placement);
        deliveries.values().forEach(Delivery::proceed);
        long nowMs = reactor.loop().nowMs();
        if (nowMs >= commitDueMs && !deliveries.isEmpty()) {
            commitDueMs = nowMs + COMMIT_MS;
            deliveries.values().forEach(Delivery::sampleLag);
            Map<String, DeliveryPosition> reached = new TreeMap<>();
            deliveries.forEach((name, delivery) -> reached.put(name, delivery.position()));
            Encodable command = positions.replaceWith(reached);
            if (!Arrays.equals(command.toBytes(), positions.toBytes())) {
                leader.propose(PartTag.WEBHOOKS.address(command));
            }
        }
    }

    private void follow(Placement placement) {
        if (placement.settings() == settings) {
            return;
        }
        settings = placement.settings();
        List<Webhook> wanted = Webhook.allIn(placement);
        for (Delivery delivery : List.copyOf(deliveries.values())) {
            if (!wanted.contains(delivery.webhook())) {
                deliveries.remove(delivery.webhook().name());
                delivery.end();
            }
        }
        int index = ShardKinds.shards(placement).indexOf(placement.shard(shard.id()));
        for (Webhook webhook : wanted) {
            deliveries.computeIfAbsent(
                    webhook.name(),
                    name -> new Delivery(webhook, positions.of(name, startOf(webhook, index)), this, leader));
        }
    }

    /** A webhook that is older than the shard gets all of the shard's own events. */
    private long startOf(Webhook webhook, int index) {
        long start =
                index >= 0 && index < webhook.starts().size() ? webhook.starts().get(index) : 0;
        return Math.max(start, ownership.firstOwnPosition());
    }

    @Override
    public void read(Decoder query, Consumer<Answer> reply) {
        reply.accept(Answer.ok(answer(EventQuery.read(query))::writeReply));
    }

    /** What a child has copied is no event of its own. */
    private Reply page(long position, int limit, List<String> types) {
        EventPage page = ownership.isFilling()
                ? new EventPage(List.of(), position, false)
                : EventPage.scan(
                        history,
                        position == 0 ? ownership.firstOwnPosition() : position,
                        limit,
                        new EventFilter(types, views));
        return page == null
                ? Verdict.BAD_CURSOR
                : Reply.of(out -> {
                    page.write(out);
                    Kin.of(ownership).write(out);
                });
    }

    private EventsEnd endOfEvents() {
        return new EventsEnd(ownership.isFilling() ? 0 : history.end(), Kin.of(ownership));
    }

    private Reply answer(EventQuery query) {
        return switch (query) {
            case EventQuery.From(long position, int limit, List<String> types) -> page(position, limit, types);
            case EventQuery.End() -> Reply.of(endOfEvents());
            case EventQuery.Deliveries() ->
                Reply.of(out -> out.list(
                        deliveries.values(), (delivery, to) -> delivery.status().write(to)));
        };
    }

    @Override
    public void end() {
        deliveries.values().forEach(Delivery::end);
        stopMeasuring.run();
    }
}
