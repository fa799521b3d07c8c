package pay.tessaly.cluster.archive.upload;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.Consumer;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import pay.tessaly.cluster.archive.layout.Ancestry;
import pay.tessaly.cluster.archive.layout.Segment;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.store.ShardFiles;

/**
 * Looks for segments that the store has lost or damaged, and writes them again from the leader's own history. Each round lists all
 * of a shard's segments, and reads a few. What can't be mended, because it is evicted, is reported.
 */
final class HistoryScrub {
    private static final Logger LOG = LoggerFactory.getLogger(HistoryScrub.class);
    private static final long PAUSE_MS = ShardUploader.BASE_EVERY_MS;
    private static final long REFILL_PAUSE_MS = 5000;
    private static final int READS_PER_ROUND = 8;

    private final Uplink uplink;
    private final Term term;
    private final StoreCalls calls;
    private final boolean isOfSpare;
    private final Loop loop;
    private final ArrayDeque<Segment.Name> gaps = new ArrayDeque<>();
    private final SequencedSet<Segment.Name> unread = new LinkedHashSet<>();
    private List<Segment.Name> lost = List.of();
    private List<Segment.Name> lostInRound = new ArrayList<>();
    private Function<Segment.Name, String> objects = _ -> "";
    private long dueMs;
    private boolean isFilling;
    private long unfilledBytes;

    /** It starts anywhere, so that leaders which change often don't all read the same few. */
    private long turn;

    static HistoryScrub ofSegments(Uplink uplink, Term term, StoreCalls calls) {
        return new HistoryScrub(uplink, term, calls, false);
    }

    /** Their store may be new, so the first round comes at once, and only fills the gaps. */
    static HistoryScrub ofSecondCopies(Uplink uplink, Term term, StoreCalls calls) {
        return new HistoryScrub(uplink, term, calls, true);
    }

    private HistoryScrub(Uplink uplink, Term term, StoreCalls calls, boolean isOfSpare) {
        this.isOfSpare = isOfSpare;
        isFilling = isOfSpare;
        this.uplink = uplink;
        this.term = term;
        this.calls = calls;
        loop = term.reactor().loop();
        dueMs = loop.nowMs() + (isFilling ? 0 : PAUSE_MS);
        turn = loop.wallMs();
    }

    /** @param storedUpTo the store has taken every segment before this position */
    void tick(long storedUpTo) {
        if (loop.nowMs() >= dueMs) {
            dueMs = Long.MAX_VALUE;
            Ancestry ancestry = Ancestry.of(term.reactor().view().newest());
            Consumer<StoredHistory> then = stored -> {
                objects = stored::objectOf;
                begin(stored.segments(), storedUpTo);
            };
            if (isOfSpare) {
                StoredHistory.listSecondCopies(calls, ancestry, term.shard(), this::isOutlined, then);
            } else {
                StoredHistory.listSegments(calls, ancestry, term.shard(), then);
            }
        }
    }

    private boolean isOutlined(Segment.Name name) {
        return term.store().cold().endOfOutline(name.from()) == name.to();
    }

    private void begin(List<Segment.Name> listed, long storedUpTo) {
        List<Segment.Name> segments =
                listed.stream().filter(name -> name.to() <= storedUpTo).toList();
        long reached = ShardFiles.START;
        for (Segment.Name name : segments) {
            noteGap(reached, name.from());
            reached = Math.max(reached, name.to());
        }
        noteGap(reached, storedUpTo);
        lost.stream().filter(segments::contains).forEach(unread::add);
        for (int left = isFilling ? 0 : Math.min(READS_PER_ROUND, segments.size()); left > 0; left--) {
            unread.add(segments.get(Math.floorMod(turn++, segments.size())));
        }
        lostInRound = new ArrayList<>();
        goOn();
    }

    private void noteGap(long from, long to) {
        if (from < to) {
            gaps.add(new Segment.Name(term.shard(), from, to));
        }
    }

    private void goOn() {
        unfilledBytes = isFilling
                ? gaps.stream().mapToLong(gap -> gap.to() - gap.from()).sum()
                : 0;
        if (!gaps.isEmpty()) {
            term.guard().execute(() -> mend(gaps.remove()));
        } else if (!unread.isEmpty()) {
            Segment.Name name = unread.removeFirst();
            calls.getIfIntact(objects.apply(name), found -> {
                if (found.isEmpty()) {
                    gaps.add(name);
                }
                goOn();
            });
        } else {
            lost = lostInRound;
            isFilling &= !lost.isEmpty();
            dueMs = loop.nowMs() + (isFilling ? REFILL_PAUSE_MS : PAUSE_MS);
        }
    }

    private void mend(Segment.Name gap) {
        term.store()
                .readRecords(
                        gap.from(), Segment.limit(gap.from(), uplink.setting().segmentBytes()), records -> {
                            if (records == null) {
                                lostInRound.add(gap);
                                goOn();
                                return;
                            }
                            Segment segment = new Segment(gap.from(), records);
                            String name = objects.apply(segment.name(term.shard()));
                            if (!isFilling) {
                                LOG.warn("{} is missing from its store or damaged, so it is written", name);
                            }
                            noteGap(segment.to(), gap.to());
                            calls.put(name, segment.toBytes(), this::goOn);
                        });
    }

    /** What has yet to be filled in, or what the last round couldn't mend, or empty. */
    String fault() {
        if (unfilledBytes > 0) {
            return unfilledBytes + " bytes of the evicted history of shard " + term.shard()
                    + " have no second copy yet";
        }
        return lost.isEmpty()
                ? ""
                : "the store has lost or damaged " + objects.apply(lost.getFirst())
                        + ", which the shard's leader can't write again; no restore works until it is put back";
    }
}
