/** Replication, storage and placement of shards. It knows nothing of payments. */
@NullMarked
package pay.tessaly.cluster;

import org.jspecify.annotations.NullMarked;
