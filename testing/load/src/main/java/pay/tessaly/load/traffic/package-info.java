/** The clients: they play a plan against the nodes and write the history. */
@NullMarked
package pay.tessaly.load.traffic;

import org.jspecify.annotations.NullMarked;
