package pay.tessaly.cluster.statemachine;

import java.util.List;
import java.util.function.Predicate;

/**
 * Whether a shard is known to have all that it ever confirmed. After a majority of its replicas have started together, no peer can
 * say so, since all those disks may be old copies. The leader's role must then compare the shard with a record outside the cluster.
 */
public interface Continuity {
    /** @param upToMs the shard has all that this outside record had at that time, by the steady clock */
    record Match(String name, long upToMs) {}

    boolean isAssured();

    /** Whether the outside record has shown that the shard went back. */
    boolean isBroken();

    /** Whether that is so of any shard on this node. What that one owed to this one is then lost too. */
    boolean isAnyBroken();

    /** For a broken shard, a time of day before all that it has lost. */
    long lostSinceMs();

    /** Whether the shard is broken, but what it has lost under this id comes out the same if it is done again. */
    boolean mayRepeat(String id);

    /** Whether the shard is still in doubt, but only by outside records that can't concern this id. */
    boolean isCleared(String id);

    /** Names those ids, which it knows by {@link #hasMatched}. */
    void clear(Predicate<String> ids);

    /** Names the ids whose work does no harm if a broken shard does it again. */
    void allowRepeats(Predicate<String> ids);

    /** Whether the comparison has only just begun, so that callers can sit it out. */
    boolean isImminent();

    /** Whether what is new in the outside record must be compared. That goes on for a while, since the record may lag. */
    boolean isWatched();

    /** This shard's leader reads an outside record for other shards, whose comparisons may end later than its own. */
    void onReadingForOthers();

    /** @param records every outside record, always in the same order. The shard is assured once it matches them all */
    void onCompared(List<Match> records);

    /** Whether the shard is still in doubt, but has all that the outside record at this place in the list shows. */
    boolean hasMatched(int record);

    /** The names of the outside records for which a shard in doubt is waiting. */
    List<String> awaited();

    /** @param evidence says what the outside record has, and the shard lacks */
    void refute(String evidence);
}
