/** Checks the history, the gateway's record and the ledger against each other. */
@NullMarked
package pay.tessaly.load.audit;

import org.jspecify.annotations.NullMarked;
