/** Decides whether a node has time for new work, from how long that work would wait. */
@NullMarked
package pay.tessaly.engine.admission;

import org.jspecify.annotations.NullMarked;
