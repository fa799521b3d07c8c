/** A run's limits and figures, for people and as JSON. */
@NullMarked
package pay.tessaly.load.report;

import org.jspecify.annotations.NullMarked;
