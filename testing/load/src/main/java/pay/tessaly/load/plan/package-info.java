/** The checkouts of a run, drawn from the seed before the first is sent. */
@NullMarked
package pay.tessaly.load.plan;

import org.jspecify.annotations.NullMarked;
