package pay.tessaly.cluster.replica;

import static java.util.Objects.requireNonNull;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import pay.tessaly.base.Decoder;
import pay.tessaly.cluster.host.CorruptException;
import pay.tessaly.cluster.placement.ReplicaStatus;
import pay.tessaly.cluster.placement.ReplicaStatus.State;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.cluster.route.Letter;
import pay.tessaly.cluster.service.Lane;
import pay.tessaly.cluster.service.Service;
import pay.tessaly.cluster.store.LogPosition;
import pay.tessaly.cluster.store.ShardLog;
import pay.tessaly.cluster.store.ShardStore;
import pay.tessaly.cluster.store.Snapshot;

/** One node's copy of one shard: its stored data, the service built from that, and its seat in the group, if any. */
final class Replica {
    private static final Logger LOG = LoggerFactory.getLogger(Replica.class);
    private static final long IMPORT_PAUSE_MS = 200;
    private static final long SCRUB_EVERY_MS = 2000;

    private final Lane lane;
    private final Replicas.Shared shared;
    private final int id;
    private final Consumer<CorruptException> onCorrupt;
    private final ShardStore store;
    private final Export export;
    private final HistoryRepair repair;
    private final Disposal disposal;

    /** Null while it is being loaded. */
    private @Nullable Service service;

    private @Nullable Voter voter;
    private @Nullable Import running;
    private @Nullable Inheritance inheritance;
    private @Nullable Testament testament;

    /**
     * Names this copy while it has yet to hold a seat. A replica that finds it in the switched move knows that the
     * seat has promised nothing since its last host retired, which no disk could tell it.
     */
    private long ticket;

    private long copiedUpTo;
    private long nextImportMs;
    private long nextScrubMs;
    private boolean holdsPermit;
    private boolean copied;
    private boolean closed;

    Replica(Lane lane, Replicas.Shared shared, int id, Consumer<CorruptException> onCorrupt) {
        this.lane = lane;
        this.shared = shared;
        this.id = id;
        this.onCorrupt = onCorrupt;
        store = shared.storage().open(id, lane.loop(), onCorrupt);
        export = new Export(lane, id, store, this::applyUpTo);
        repair = new HistoryRepair(lane, shared.node(), id, store);
        disposal = new Disposal(lane, shared.node(), store.log());
        nextImportMs = lane.loop().nowMs();
        nextScrubMs = nextImportMs;
        renewTicket();
    }

    /** @param damage what stopped the last replica of this shard here, if anything */
    void load(@Nullable CorruptException damage) {
        store.load(damage, this::onLoaded);
    }

    private void onLoaded(byte[] image) {
        guarded(() -> {
            Service loaded = shared.services().create(lane, shard(), store.archive());
            if (image.length > 0) {
                loaded.load(new Decoder(image));
            }
            while (store.log().nextWasCommitted()) {
                Batch.apply(store.log().applyNext().batch(), loaded, null);
            }
            service = loaded;
            place();
        });
    }

    /** On the word of a peer that has applied this entry. It needs the records, and the group may have no leader until then. */
    private void applyUpTo(LogPosition committed) {
        ShardLog log = store.log();
        Service loaded = requireNonNull(service);
        if (log.applied().index() >= committed.index() || !log.has(committed) || (voter != null && voter.isLeader())) {
            return;
        }
        if (voter != null) {
            voter.pause();
        }
        while (log.applied().index() < committed.index()) {
            Batch.apply(log.applyNext().batch(), loaded, null);
        }
        place();
    }

    /** Takes or gives up the seat, as the placement says. */
    void place() {
        Shard shard = shard();
        int slot = shard.slotOf(shared.node());
        if (voter != null && !voter.holds(shard, slot)) {
            export.leave(voter.retire());
            voter = null;
        }
        if (service != null && slot != Shard.NO_SLOT) {
            if (voter == null) {
                takeSeat(shard, slot);
            }
            if (voter != null) {
                voter.resume(service);
            }
        }
        if (!shard.involves(shared.node())) {
            endTakingOver();
        }
        copied = copied && shard.isMovingTo(shared.node());
        publish();
    }

    private void takeSeat(Shard shard, int slot) {
        Shard.Move move = shard.move();
        if (move != null && move.ticket() == ticket) {
            renewTicket();
            endImport();
            String lastHost =
                    requireNonNull(lane.view().placement().member(move.from())).address();
            inheritance = new Inheritance(lane, shard, slot, lastHost, found -> onTestament(lastHost, found));
            inheritance.start();
        } else if (inheritance == null && (testament == null || running == null)) {
            renewTicket();
            voter = new Voter(lane, shared, this, store.log(), shard, slot);
            if (testament != null) {
                voter.inherit(testament);
            }
            testament = null;
        }
    }

    private void renewTicket() {
        ticket = lane.loop().random().nextLong(1, Long.MAX_VALUE);
    }

    /** The shard is short of a replica until this last copy ends, so it doesn't wait its turn. */
    private void onTestament(String lastHost, @Nullable Testament found) {
        inheritance = null;
        testament = found;
        if (found != null && found.applied().index() > store.log().applied().index()) {
            startImport(lastHost);
        } else {
            guarded(this::place);
        }
    }

    void tick() {
        if (voter != null) {
            voter.tick();
        }
        if (service != null) {
            store.tick(service);
            if (voter == null && shard().slotOf(shared.node()) != Shard.NO_SLOT) {
                place();
            } else if (voter == null && !copied && shard().isMovingTo(shared.node())) {
                // Not from the slot that is moving, whose node may be dead.
                int moving = requireNonNull(shard().move()).slot();
                copyFrom((moving + 1 + lane.loop().random().nextInt(Shard.SLOTS - 1)) % Shard.SLOTS);
            }
            if (lane.loop().nowMs() >= nextScrubMs) {
                nextScrubMs = lane.loop().nowMs() + SCRUB_EVERY_MS;
                store.scrub();
            }
        } else {
            store.tickUnloaded();
        }
        repair.tick();
        export.tick();
        publish();
    }

    void onPeer(Decoder letter) {
        if (voter != null) {
            voter.receive(letter);
        }
    }

    void onCall(Letter call, Consumer<Answer> reply) {
        if (call.type() == Letter.Type.FETCH) {
            export.serve(call.body(), service, reply);
        } else if (voter == null) {
            reply.accept(notHere(call, Shard.NO_SLOT));
        } else {
            voter.onCall(call, reply);
        }
    }

    static Answer notHere(Letter call, int leaderSlot) {
        return call.type() == Letter.Type.FETCH
                ? Answer.unavailable("no such replica here")
                : new Answer.NotLeader(leaderSlot);
    }

    void copyFrom(int slot) {
        if (running == null
                && inheritance == null
                && service != null
                && lane.loop().nowMs() >= nextImportMs
                && shared.imports().tryAcquire()) {
            holdsPermit = true;
            startImport(lane.view().placement().address(id, slot));
        }
    }

    private void startImport(String address) {
        boolean paced = shard().slotOf(shared.node()) == Shard.NO_SLOT;
        running = new Import(lane, id, address, store, copiedUpTo, paced, this::onImported);
        running.start();
    }

    private void onImported(@Nullable Snapshot snapshot) {
        endImport();
        copied = snapshot != null;
        // A log that has the snapshot's entry may have later commits too, so it must not be thrown away.
        if (snapshot == null || store.log().has(snapshot.applied()) || (voter != null && voter.isLeader())) {
            return;
        }
        LOG.info(
                "shard {} goes from entry {} to {} by a copy",
                id,
                store.log().applied().index(),
                snapshot.applied().index());
        service = null;
        if (voter != null) {
            voter.pause();
        }
        store.restartFrom(snapshot, this::onLoaded);
    }

    private void endImport() {
        if (running != null) {
            running.stop();
            copiedUpTo = running.copiedUpTo();
            running = null;
            nextImportMs = lane.loop().nowMs() + IMPORT_PAUSE_MS;
            shared.imports().release(holdsPermit ? 1 : 0);
            holdsPermit = false;
        }
    }

    /** Runs something that may read the history. */
    void guarded(Runnable task) {
        try {
            task.run();
        } catch (CorruptException damage) {
            if (!closed) {
                onCorrupt.accept(damage);
            }
        }
    }

    boolean isReplacedElsewhere() {
        return disposal.isConfirmed(shard());
    }

    private void endTakingOver() {
        if (inheritance != null) {
            inheritance.stop();
        }
        inheritance = null;
        testament = null;
        endImport();
    }

    /** Stops for good, and keeps its data. */
    void close() {
        endTakingOver();
        if (voter != null) {
            voter.pause();
        }
        service = null;
        publish();
        closed = true;
        store.close();
    }

    void delete() {
        close();
        store.delete();
        lane.view().replicas().remove(id);
    }

    @Nullable
    Inspection inspect() {
        return service == null
                ? null
                : new Inspection(
                        store.log().term(),
                        voter != null && voter.isLeader(),
                        voter != null && voter.holdsLease(),
                        store.log().applied(),
                        service,
                        store.archive());
    }

    void publish() {
        if (!closed) {
            lane.view()
                    .replicas()
                    .put(
                            id,
                            voter == null || service == null
                                    ? new ReplicaStatus(id, stateWithoutSeat(), 0, false, lane.index(), ticket)
                                    : voter.status());
        }
    }

    private State stateWithoutSeat() {
        if (repair.isHalted()) {
            return State.HALTED;
        }
        if (service == null || shard().slotOf(shared.node()) != Shard.NO_SLOT) {
            return State.LOADING;
        }
        if (shard().isMovingTo(shared.node())) {
            return copied ? State.COPIED : State.COPYING;
        }
        return State.RETIRED;
    }

    private Shard shard() {
        return lane.view().placement().shard(id);
    }
}
