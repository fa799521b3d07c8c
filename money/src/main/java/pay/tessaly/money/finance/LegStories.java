package pay.tessaly.money.finance;

import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.money.journal.Entry;
import pay.tessaly.money.journal.LegId;
import pay.tessaly.money.pending.LegChanges;
import pay.tessaly.money.saga.Saga;
import pay.tessaly.money.saga.Stored;

/** Keeps the {@link LegStory} of each leg that has had a debit under a reserve. Below V0_8 there is only the sum of its draws. */
record LegStories(ShardHistory history) {
    @Nullable
    LegStory find(LegId leg) {
        ShardHistory.Item item = history.find(keyOf("^story:", leg));
        return item == null ? null : LegStory.read(item.value());
    }

    /** One that began below V0_8, or before its seller had a reserve, is put together from the journal. */
    LegStory findOrRebuild(LegId leg, int bps, Supplier<LegChanges> past) {
        LegStory story = find(leg);
        if (story != null) {
            return story;
        }
        LegChanges changes = past.get();
        story = play(LegStory.EMPTY, changes.early());
        if (changes.funds() != null) {
            story = story.pending(changes.funds().earned())
                    .released(changes.funds().isPending() ? 0 : bps, 0);
        }
        return play(story, changes.late()).havingDrawn(drawnFor(leg));
    }

    private static LegStory play(LegStory first, List<Entry> entries) {
        LegStory story = first;
        for (Entry entry : entries) {
            story = story.after(entry, 0, 0);
        }
        return story;
    }

    void save(LegId leg, LegStory story) {
        history.append(Stored.LEG_STORY, keyOf("^story:", leg), story);
    }

    long drawnFor(LegId leg) {
        ShardHistory.Item item = history.find(keyOf("^drawn:", leg));
        return item == null ? 0 : item.value().number();
    }

    void countDrawn(LegId leg, long more) {
        if (more != 0) {
            long total = drawnFor(leg) + more;
            history.append(Stored.RESERVE_DRAWN, keyOf("^drawn:", leg), out -> out.number(total));
        }
    }

    private static String keyOf(String prefix, LegId leg) {
        return prefix + Saga.key(leg.checkout(), leg.seller());
    }
}
