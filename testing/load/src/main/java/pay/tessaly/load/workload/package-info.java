/** Workload files: their fields, and how they are read. */
@NullMarked
package pay.tessaly.load.workload;

import org.jspecify.annotations.NullMarked;
