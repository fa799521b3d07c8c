/** Plays a workload, node faults included, on a fresh local cluster, and measures what it costs. */
@NullMarked
package pay.tessaly.cli.bench;

import org.jspecify.annotations.NullMarked;
