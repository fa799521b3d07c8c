package pay.tessaly.engine.legacy;

import java.util.Iterator;
import java.util.Optional;
import java.util.function.Consumer;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.engine.leader.SagasAtGateway;
import pay.tessaly.engine.part.AnyPast;
import pay.tessaly.engine.part.Coverage;
import pay.tessaly.engine.query.Query;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.money.checkout.Checkout;
import pay.tessaly.money.saga.DeadlineIndex;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.money.saga.Reply;
import pay.tessaly.money.saga.Saga;

/** Finds the authorization of a checkout that is open at a gateway, by asking one shard after another. */
public final class BookedHolds {
    private final Reactor reactor;
    private final Placement placement;
    private final Iterator<Shard> shards;
    private final int place;
    private final Consumer<Optional<BookedOperation>> then;
    private final Runnable failed;

    private BookedHolds(Reactor reactor, int place, Consumer<Optional<BookedOperation>> then, Runnable failed) {
        this.reactor = reactor;
        this.place = place;
        this.then = then;
        this.failed = failed;
        placement = reactor.view().placement();
        shards = placement.shards(ShardKinds.CHECKOUT).iterator();
    }

    /** Like {@link JournalCaptures#find}.  */
    static void find(Reactor reactor, int place, Consumer<Optional<BookedOperation>> then, Runnable failed) {
        new BookedHolds(reactor, place, then, failed).askNextShard();
    }

    private void askNextShard() {
        if (shards.hasNext()) {
            ask(shards.next().id(), DeadlineIndex.NO_PAGE);
        } else {
            then.accept(Optional.empty());
        }
    }

    private void ask(int shard, long page) {
        read(shard, Coverage.of(placement, new Query.OpenAt(place, page)), answer -> {
            String saga = answer.text();
            long next = answer.number();
            Runnable goOn = next == DeadlineIndex.NO_PAGE ? this::askNextShard : () -> ask(shard, next);
            if (saga.isEmpty()) {
                goOn.run();
            } else {
                readHold(shard, Saga.hasOwner(saga) ? Saga.ownerOf(saga) : saga, goOn);
            }
        });
    }

    private void readHold(int shard, String id, Runnable ifNone) {
        read(shard, new Query.Find(id, Query.Until.NOW, 0), found -> {
            String hold = SagasAtGateway.holdOf(Checkout.read(id, found));
            if (hold.isEmpty()) {
                ifNone.run();
            } else {
                var ref = new OperationRef(OperationRef.Kind.AUTHORIZATION, id, "", 1);
                then.accept(Optional.of(new BookedOperation(ref, hold)));
            }
        });
    }

    private void read(int shard, Encodable query, Consumer<Decoder> taker) {
        reactor.router().read(shard, AnyPast.of(query), 0, answer -> {
            if (answer instanceof Answer.Ok ok) {
                taker.accept(Reply.valueOf(ok.body()));
            } else {
                failed.run();
            }
        });
    }
}
