/** The Java client. Start at {@link pay.tessaly.client.Tessaly}. */
@NullMarked
package pay.tessaly.client;

import org.jspecify.annotations.NullMarked;
