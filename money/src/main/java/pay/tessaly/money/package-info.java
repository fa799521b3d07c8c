/** The money rules: sagas, ledger and outbox. No I/O, clock, threads or randomness. */
@NullMarked
package pay.tessaly.money;

import org.jspecify.annotations.NullMarked;
