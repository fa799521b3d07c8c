/** The finance team's commands. */
@NullMarked
package pay.tessaly.cli.finance;

import org.jspecify.annotations.NullMarked;
