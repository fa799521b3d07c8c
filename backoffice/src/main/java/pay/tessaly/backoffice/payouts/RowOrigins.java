package pay.tessaly.backoffice.payouts;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.MalformedException;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.engine.gateway.GatewayRoster;
import pay.tessaly.engine.gateway.Settlements;
import pay.tessaly.money.journal.Misplaced;
import pay.tessaly.money.reconcile.MisplacedRows;

/** Finds out which feeds some rows came from, where an earlier release recorded none. It reads the feeds until it has met them all. */
final class RowOrigins {
    private static final int PAGE_ROWS = 2000;
    private static final long PAUSE_MS = 2000;

    private final Reactor reactor;
    private final List<Settlements> feeds;
    private final Map<Long, ArrayDeque<MisplacedRows.Unplaced>> byFingerprint = new HashMap<>();
    private final List<Misplaced> found = new ArrayList<>();
    private int place;
    private long afterSeq;
    private long dueMs = Long.MIN_VALUE;

    RowOrigins(Reactor reactor, List<Settlements> feeds) {
        this.reactor = reactor;
        this.feeds = feeds;
    }

    void seek(MisplacedRows.Unplaced row) {
        byFingerprint
                .computeIfAbsent(row.fingerprint(), _ -> new ArrayDeque<>(1))
                .add(row);
    }

    /** Null until the reading is over. Each call takes it further. */
    @Nullable
    List<Misplaced> find() {
        if (byFingerprint.isEmpty() || place >= roster().founded()) {
            return found;
        }
        if (reactor.loop().nowMs() >= dueMs) {
            dueMs = Long.MAX_VALUE;
            feeds.get(place).read(afterSeq, PAGE_ROWS, this::take, _ -> fail());
        }
        return null;
    }

    private void take(Iterator<Settlements.Row> rows) {
        dueMs = reactor.loop().nowMs();
        try {
            if (rows.hasNext()) {
                rows.forEachRemaining(this::meet);
            } else {
                nextFeed();
            }
        } catch (Settlements.Unfinished | MalformedException _) {
            dueMs += PAUSE_MS;
        }
    }

    private void meet(Settlements.Row row) {
        afterSeq = row.seq();
        byFingerprint.computeIfPresent(row.fingerprint(), (_, alike) -> {
            MisplacedRows.Unplaced booked = alike.remove();
            if (place > 0) {
                found.add(Misplaced.of(place, booked.currency(), booked.net()));
            }
            return alike.isEmpty() ? null : alike;
        });
    }

    /** A retired gateway's provider may have closed the account. */
    private void fail() {
        dueMs = reactor.loop().nowMs() + PAUSE_MS;
        if (roster().isRetired(place)) {
            nextFeed();
        }
    }

    private void nextFeed() {
        place++;
        afterSeq = 0;
    }

    private GatewayRoster roster() {
        return GatewayRoster.of(reactor.view().newest());
    }
}
