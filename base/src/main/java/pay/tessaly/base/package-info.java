/** Types shared by the money rules and the cluster. No I/O, clock, threads or randomness. */
@NullMarked
package pay.tessaly.base;

import org.jspecify.annotations.NullMarked;
