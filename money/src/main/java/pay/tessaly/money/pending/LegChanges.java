package pay.tessaly.money.pending;

import java.util.List;
import org.jspecify.annotations.Nullable;
import pay.tessaly.money.journal.Entry;

/**
 * The entries beside a leg's sale that changed what it earns, oldest first.
 *
 * @param funds null if it has none, and may be null if they were released unchanged
 * @param early those that the funds count
 */
public record LegChanges(@Nullable Funds funds, List<Entry> early, List<Entry> late) {}
