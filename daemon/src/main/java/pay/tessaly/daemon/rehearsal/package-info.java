/** Warms a node up with a sale on a scratch cluster inside its process. */
@NullMarked
package pay.tessaly.daemon.rehearsal;

import org.jspecify.annotations.NullMarked;
