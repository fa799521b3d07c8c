package pay.tessaly.backoffice.events;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.MalformedException;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.statemachine.Leader;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.engine.backup.BackupHold;
import pay.tessaly.engine.extension.StateMachineExtension;
import pay.tessaly.engine.metrics.Meters;
import pay.tessaly.engine.metrics.Metric;
import pay.tessaly.engine.secret.Seal;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.money.saga.Ownership;
import pay.tessaly.money.saga.Reply;
import pay.tessaly.money.saga.Verdict;

/** A shard's events on one replica. Its only command replaces its only state: how far each webhook has got. */
public final class EventsExtension implements StateMachineExtension {
    /** After a change of leader, at most about this much is sent again. */
    private static final long COMMIT_MS = 1000;

    final Reactor reactor;
    final ShardHistory history;
    final Ownership ownership;
    final Seal seal;
    final Receiver.Factory receivers;
    final Function<Event, Event.View> views;
    private final Shard shard;
    private final Meters meters;
    private final Map<String, DeliveryPosition> positions = new TreeMap<>();
    private FeatureLevel level = FeatureLevel.V0_2;

    public EventsExtension(
            Reactor reactor,
            Shard shard,
            ShardHistory history,
            Ownership ownership,
            Seal seal,
            Receiver.Factory receivers,
            Function<Event, Event.View> views,
            Meters meters) {
        this.meters = meters;
        this.views = event -> views.apply(event.named(reactor.view().placement().settings()));
        this.reactor = reactor;
        this.shard = shard;
        this.history = history;
        this.ownership = ownership;
        this.seal = seal;
        this.receivers = receivers;
    }

    @Override
    public void check(Decoder command) {
        throw new MalformedException("only a shard's own leader moves its webhooks on");
    }

    @Override
    public Reply apply(Decoder command, long nowMs) {
        load(command);
        return Verdict.OK;
    }

    @Override
    public void upgrade(FeatureLevel next) {
        level = next;
    }

    @Override
    public void write(Encoder out) {
        write(positions, out);
    }

    /** It names its level, since the shard's may rise before a command is applied. */
    private void write(Map<String, DeliveryPosition> reached, Encoder out) {
        level.writeMark(out)
                .list(reached.entrySet(), (each, to) -> each.getValue().write(level, to.text(each.getKey())));
    }

    @Override
    public void load(Decoder image) {
        FeatureLevel written = FeatureLevel.readMark(image);
        positions.clear();
        for (int left = image.count(); left > 0; left--) {
            positions.put(image.text(), DeliveryPosition.read(written, image));
        }
    }

    @Override
    public Duty lead(Leader leader, BackupHold backup) {
        return new Dispatch(this, leader);
    }

    /** Keeps one delivery going for each webhook in the settings. */
    private static final class Dispatch implements Duty {
        private final EventsExtension extension;
        private final Leader leader;
        private final Map<String, Delivery> deliveries = new TreeMap<>();
        private final Runnable stopMeasuring;
        private Map<String, String> settings = Map.of();
        private long commitDueMs = Long.MIN_VALUE;

        Dispatch(EventsExtension extension, Leader leader) {
            this.extension = extension;
            this.leader = leader;
            stopMeasuring = extension.meters.watch(readings -> deliveries
                    .values()
                    .forEach(delivery -> readings.add(
                            Metric.WEBHOOK_LAG,
                            delivery.lagMs(),
                            delivery.webhook().id())));
        }

        @Override
        public void tick() {
            Placement placement = extension.reactor.view().newest();
            follow(placement);
            deliveries.values().forEach(Delivery::proceed);
            long nowMs = extension.reactor.loop().nowMs();
            if (nowMs >= commitDueMs && !deliveries.isEmpty()) {
                commitDueMs = nowMs + COMMIT_MS;
                deliveries.values().forEach(Delivery::sampleLag);
                Map<String, DeliveryPosition> reached = new TreeMap<>();
                deliveries.forEach((name, delivery) -> reached.put(name, delivery.position()));
                Encodable command = out -> extension.write(reached, out);
                if (!Arrays.equals(command.toBytes(), extension.toBytes())) {
                    leader.propose(StateMachineExtension.addressed(EVENTS, command));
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
            int index = ShardKinds.shards(placement).indexOf(placement.shard(extension.shard.id()));
            for (Webhook webhook : wanted) {
                deliveries.computeIfAbsent(
                        webhook.name(),
                        name -> new Delivery(
                                webhook,
                                extension.positions.getOrDefault(name, DeliveryPosition.at(startOf(webhook, index))),
                                extension,
                                leader));
            }
        }

        /** A webhook that is older than the shard gets all of the shard's own events. */
        private long startOf(Webhook webhook, int index) {
            long start = index >= 0 && index < webhook.starts().size()
                    ? webhook.starts().get(index)
                    : 0;
            return Math.max(start, extension.ownership.firstOwnPosition());
        }

        @Override
        public Reply answer(Decoder query) {
            return answer(EventQuery.read(query));
        }

        /** What a child has copied is no event of its own. */
        private Reply page(long position, int limit) {
            Ownership ownership = extension.ownership;
            EventPage page = ownership.isFilling()
                    ? new EventPage(List.of(), position, false)
                    : EventPage.scan(extension.history, position == 0 ? ownership.firstOwnPosition() : position, limit);
            return page == null
                    ? Verdict.BAD_CURSOR
                    : Reply.of(out -> {
                        page.write(out);
                        Kin.of(ownership).write(out);
                    });
        }

        private EventsEnd endOfEvents() {
            Ownership ownership = extension.ownership;

            return new EventsEnd(ownership.isFilling() ? 0 : extension.history.end(), Kin.of(ownership));
        }

        private Reply answer(EventQuery query) {
            return switch (query) {
                case EventQuery.From(long position, int limit) -> page(position, limit);
                case EventQuery.End() -> Reply.of(endOfEvents());
                case EventQuery.Deliveries() ->
                    Reply.of(out -> out.list(
                            deliveries.values(),
                            (delivery, to) -> delivery.status().write(to)));
            };
        }

        @Override
        public void end() {
            deliveries.values().forEach(Delivery::end);
            stopMeasuring.run();
        }
    }
}
