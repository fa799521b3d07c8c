/** What clients sent and were told, kept compactly for the audit. */
@NullMarked
package pay.tessaly.load.history;

import org.jspecify.annotations.NullMarked;
