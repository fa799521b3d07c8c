package pay.tessaly.engine.query;

import java.util.Iterator;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.engine.gateway.BookedOperations;
import pay.tessaly.engine.part.AnyPast;
import pay.tessaly.engine.part.Coverage;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.money.checkout.Challenge;
import pay.tessaly.money.checkout.Checkout;
import pay.tessaly.money.saga.DeadlineIndex;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.money.saga.Reply;
import pay.tessaly.money.saga.Saga;

/**
 * Finds the authorization of a checkout that is open at a gateway. If none has been answered, it gives an open payout or else an
 * open authorization, without an id. It asks one shard after another. Since V0_5.
 */
public record OpenHolds(Reactor reactor) implements BookedOperations {
    @Override
    public void find(int place, Consumer<Optional<Operation>> then, Runnable failed) {
        new Search(place, then, failed).askNextShard();
    }

    @Override
    public boolean canBeAsked() {
        return reactor.view().placement().featureLevel().atLeast(FeatureLevel.V0_5);
    }

    private final class Search {
        private final Placement placement = reactor.view().placement();
        private final Iterator<Shard> shards = Stream.of(ShardKinds.CHECKOUT, ShardKinds.LEDGER)
                .flatMap(kind -> placement.shards(kind).stream())
                .iterator();
        private final int place;
        private final Consumer<Optional<Operation>> then;
        private final Runnable failed;
        private Optional<Operation> unanswered = Optional.empty();

        Search(int place, Consumer<Optional<Operation>> then, Runnable failed) {
            this.place = place;
            this.then = then;
            this.failed = failed;
        }

        void askNextShard() {
            if (shards.hasNext()) {
                ask(shards.next().id(), DeadlineIndex.NO_PAGE);
            } else {
                then.accept(unanswered);
            }
        }

        private void ask(int shard, long page) {
            read(shard, Coverage.of(placement, new Query.OpenAt(place, page)), answer -> {
                String saga = answer.text();
                long next = answer.number();
                Runnable goOn = next == DeadlineIndex.NO_PAGE ? this::askNextShard : () -> ask(shard, next);
                if (saga.isEmpty()) {
                    goOn.run();
                } else if (placement.shard(shard).kind().equals(ShardKinds.LEDGER)) {
                    if (Saga.hasOwner(saga)) {
                        unanswered = Optional.of(new Operation(
                                new OperationRef(OperationRef.Kind.PAYOUT, Saga.ownerOf(saga), Saga.idOf(saga), 1),
                                ""));
                    }
                    goOn.run();
                } else {
                    readHold(shard, Saga.hasOwner(saga) ? Saga.ownerOf(saga) : saga, goOn);
                }
            });
        }

        private void readHold(int shard, String id, Runnable ifNone) {
            read(shard, new Query.Find(id, Query.Until.NOW, 0), found -> {
                String hold = holdOf(Checkout.read(id, found));
                var own =
                        Optional.of(new Operation(new OperationRef(OperationRef.Kind.AUTHORIZATION, id, "", 1), hold));
                if (hold.isEmpty()) {
                    unanswered = own;
                    ifNone.run();
                } else {
                    then.accept(own);
                }
            });
        }

        private void read(int shard, Encodable query, Consumer<Decoder> taker) {
            reactor.router().read(shard, AnyPast.of(placement, query), 0, answer -> {
                if (answer instanceof Answer.Ok ok) {
                    taker.accept(Reply.valueOf(ok.body()));
                } else {
                    failed.run();
                }
            });
        }
    }

    /** The gateway's id of its authorization, or empty if that isn't known. */
    public static String holdOf(Checkout checkout) {
        Challenge challenge = checkout.challenge();
        return challenge == null ? checkout.steps().authorization().operation() : challenge.operation();
    }
}
