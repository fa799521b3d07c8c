/** A gateway that is full, slow or flaky, and work that competes for it. */
@NullMarked
package pay.tessaly.simulation.admission;

import org.jspecify.annotations.NullMarked;
